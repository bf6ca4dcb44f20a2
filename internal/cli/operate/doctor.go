package operate

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
)

const doctorHelp = `Check this machine, as this user, for what a worker needs. Exits 1 if it could run no agent at all.

  - Without Linux 5.14, user namespaces and seccomp, runs are aborted (cannot_start).
  - Without access to /dev/fuse, only socket-only runs work.
  - Without cgroups, CPU is not shared by weight, and memory is limited only for each process.
  - Without root, loop devices, and ext4 with encryption, scratch space is in memory.
  - Without root on x86-64, BPF and BTF, each write of a check waits for the worker.
  - Without ptrace, no check can start, a typed change to an open file and a snapshot that keeps folders fail with
    EPERM, and a repair aborts a run that used the mount.

This command does not try the rest:
  - Under another seccomp listener, as with WSL's mirrored networking, fallocate fails and no sandbox is reused.
  - A worker that is not root needs /sys/fs/fuse/connections mounted, or it can hang in the kernel when killed.
  - A worker needs about eleven open files for each sandbox, and lowers --slots to fit its limit.`

func newDoctor() *cobra.Command {
	return &cobra.Command{
		Use:     "doctor",
		Short:   "Check this machine for what a worker needs",
		Long:    doctorHelp,
		Example: "  branchyard doctor",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			checks := sandbox.Doctor(command.Context())
			var verdict error
			for _, check := range checks {
				if !check.OK && check.Required {
					verdict = errors.New("this machine cannot run agents yet")
				}
			}
			return errors.Join(verdict, cli.Report(command, map[string]any{"ok": verdict == nil, "checks": checks}, func(out io.Writer) {
				for _, check := range checks {
					switch {
					case check.OK:
						cli.Row(out, "ok", check.Name)
					case check.Required:
						cli.Row(out, "MISSING", check.Name, check.Problem)
					default:
						cli.Row(out, "limited", check.Name, check.Problem)
					}
				}
			}))
		},
	}
}
