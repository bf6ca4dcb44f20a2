package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/agent/snapshot"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const snapshotHelp = `
Start other runs there with run --from or branch open --from. Of this run and all of those, at most one lands.
Processes are not saved, nor are scratch files unless --keep names them.

The sandbox's other processes are paused while those are saved, with any symbolic links on the way to them. Hard links
in the workspace become separate files, and sockets are left out. If a secret is in git's messages or settings, git's
commits, index and stash are left out.

In a run from the snapshot, the changed files have just been written, in their old order. So have the kept files that
were newer than the branch's first write. Older ones keep their times. If any has moved, the program starts in the next
second.`

func addKeepFlag(command *cobra.Command) *[]string {
	return command.Flags().StringArray("keep", nil,
		"also save this folder: one in /tmp or $HOME, or one that .gitignore ignores (repeatable)")
}

func reportSnapshot(command *cobra.Command, id string) error {
	return Report(command, map[string]any{"id": id}, func(out io.Writer) { Row(out, id) })
}

func newSnapshot() *cobra.Command {
	command := &cobra.Command{
		Use:     "snapshot",
		Short:   "Save this run's effects and reads, and print an id",
		Long:    "Save this run's effects and reads, and print an id." + snapshotHelp,
		Example: "  branchyard snapshot --keep ~/.claude",
		Args:    cobra.NoArgs,
	}
	keep := addKeepFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return withOwnBranch(command, "`branchyard branch snapshot ID` saves an open branch", func(b *agent.Client) error {
			id, err := snapshot.Take(b, *keep...)
			if err != nil {
				return err
			}
			return reportSnapshot(command, id)
		})
	}
	return command
}

func newBranchSnapshot() *cobra.Command {
	command := &cobra.Command{
		Use:     "snapshot ID",
		Short:   "Save an open branch's effects and reads, and print an id",
		Long:    "Save an open branch's effects and reads, and print an id." + snapshotHelp,
		Example: `  branchyard branch open --from "$(branchyard branch snapshot fix-42)"`,
		Args:    cobra.ExactArgs(1),
	}
	keep := addKeepFlag(command)
	command.RunE = Connected(func(c Call) error {
		id, err := branchOf(c).Snapshot(c.Context(), *keep...)
		if err != nil {
			return err
		}
		return reportSnapshot(c.Command, id)
	})
	return command
}

func newBranchExtend() *cobra.Command {
	return &cobra.Command{
		Use:     "extend ID DURATION",
		Short:   "Give an open branch more time",
		Long:    "Add to an open branch's time limit, and print the new one. It may not pass the tenant's --max-timeout.",
		Example: "  branchyard branch extend fix-42 30m",
		Args:    cobra.ExactArgs(2),
		RunE: Connected(func(c Call) error {
			more, err := time.ParseDuration(c.Operands[1])
			if err != nil || more < time.Millisecond || more > limits.MaxTimeout {
				return UsageError("%q is not a duration from 1ms to %v, such as 30m", c.Operands[1], limits.MaxTimeout)
			}
			limit, err := branchOf(c).Extend(c.Context(), more)
			if err != nil {
				return err
			}
			return Report(c.Command, map[string]any{"id": c.Operands[0], "timeout_ms": limit.Milliseconds()},
				func(out io.Writer) { fmt.Fprintln(out, "its time limit is now", limit) })
		}),
	}
}

// newScratch returns the commands with which a worker has a sandbox save and restore its own folders.
func newScratch() *cobra.Command {
	command := &cobra.Command{Use: "scratch", Hidden: true}
	pack := &cobra.Command{Use: "pack", Hidden: true, Args: cobra.NoArgs}
	whole := pack.Flags().Bool("whole", true, "include /dev/shm, /tmp and ~/.cache")
	check := pack.Flags().Bool("check", false, "only find out whether they can be packed")
	pack.RunE = func(command *cobra.Command, _ []string) error { return packScratch(command, *whole, *check) }
	command.AddCommand(pack,
		&cobra.Command{Use: "restore [COMMAND [ARG...]]", Hidden: true, DisableFlagParsing: true, RunE: restoreScratch})
	return command
}

func packScratch(command *cobra.Command, whole, check bool) error {
	var except []string
	if !whole {
		except = []string{snapshot.SharedMemory, "/tmp", "/home/agent/.cache"}
	}
	return withOwnBranch(command, "", func(*agent.Client) error {
		if check {
			return snapshot.Check(snapshot.ScratchFolders, except...)
		}
		out := bufio.NewWriterSize(os.Stdout, 64<<10)
		return errors.Join(snapshot.Pack(out, snapshot.ScratchFolders, except...), out.Flush())
	})
}

// restoreScratch unpacks the folders of the run's snapshot, and then becomes the command, if there is one.
func restoreScratch(command *cobra.Command, argv []string) error {
	err := withOwnBranch(command, "", func(branch *agent.Client) error {
		archive := branch.OpenScratch()
		if err := snapshot.Unpack(archive, "/"); err != nil {
			return err
		}
		_, err := io.Copy(io.Discard, archive) // only its end says that whoever packed it met no error
		return err
	})
	if err != nil {
		return fmt.Errorf("restoring the snapshot's folders: %w", err)
	}
	if len(argv) == 0 {
		return nil
	}
	program, err := exec.LookPath(argv[0])
	if err == nil || errors.Is(err, exec.ErrDot) { // the run's own PATH asks for that
		err = syscall.Exec(program, argv, os.Environ())
	}
	const notFound = 127
	return exitError{notFound, fmt.Errorf("cannot start %.200q: %w", argv[0], err)}
}
