package operate

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/base/disk"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cli/backup"
	"github.com/branchyard/branchyard/internal/cli/gitbridge"
	"github.com/branchyard/branchyard/internal/cluster/identity"
)

func newBackup() *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Save one consistent snapshot to a file",
		Long: `Save the files, context, counters and mailboxes at the head, with the policy, the tenants' settings,
queued runs and runs' snapshots, while the cluster serves. History, receipts, tokens and secrets are not saved.
FILE appears only when it is whole.`,
		Example: "  branchyard backup workspace.tar.zst",
		Args:    cobra.ExactArgs(1),
		RunE: cli.Connected(func(c cli.Call) error {
			path, err := replaceable(c.Operands[0])
			if err != nil {
				return err
			}
			file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600))
			if err != nil {
				return err
			}
			defer file.Cleanup() //nolint:errcheck // only a temporary file is at stake
			meter := cli.NewProgress()
			progress := func(s backup.Summary) { meter.Show("saving: %d files", s.Files) }
			summary, err := backup.Write(c.Context(), c.Cluster, file, gitbridge.RestoredNotes, progress)
			meter.End()
			if err != nil {
				return err
			}
			if err := file.CloseAtomicallyReplace(); err != nil {
				return err
			}
			if err := disk.SyncDir(vfs.Default, filepath.Dir(path)); err != nil {
				return err
			}
			return reportBackup(c, "saved", summary)
		}),
	}
}

// replaceable returns the name of the regular file that a path leads to, or the path if nothing has that name.
func replaceable(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
		return path, nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file, and a backup appears only when it is whole: save it to a file, and copy that", path)
	}
	return filepath.EvalSymlinks(path)
}

func newRestore() *cobra.Command {
	var from string
	var at uint64
	command := &cobra.Command{
		Use:   "restore {FILE | --from URL [--at VERSION]}",
		Short: "Make a new cluster from a backup or an archive",
		Long: `Load a backup into a cluster that has no commits. If BRANCHYARD_DIR holds no cluster, a local one is
started there first. Versions count from 1 again, and tenants need new tokens and secrets.
Queued runs that had not ended start at once, unless their tenant needs its secrets. Let nobody else use the
cluster until this has returned.

With --from, versions keep their numbers and runs their receipts. A local cluster is started on the restored data.
For one that init has just made, the nodes' data is written to its folder, to be copied to their machines.`,
		Example: "  BRANCHYARD_DIR=./new branchyard restore workspace.tar.zst\n  BRANCHYARD_DIR=./new branchyard restore --from s3://backups/main",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			switch archived, versioned := command.Flags().Changed("from"), command.Flags().Changed("at"); {
			case archived == (len(args) == 1) || versioned && !archived:
				return cli.UsageError("give a backup's FILE, or else an archive with --from URL and perhaps --at VERSION")
			case versioned:
				return restoreFrom(command, from, &at)
			case archived:
				return restoreFrom(command, from, nil)
			}
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			saved, err := backup.Open(file)
			if err != nil {
				return err
			}
			restore := cli.Connected(func(c cli.Call) error {
				if err := saved.Restore(c.Context(), c.Cluster); err != nil {
					return err
				}
				return reportBackup(c, "restored", saved.Summary)
			})
			if err := restore(command, args); !errors.Is(err, identity.ErrNoCluster) {
				return err
			}
			up := newUp()
			up.SetContext(command.Context())
			up.SetOut(command.ErrOrStderr())
			if err := up.RunE(up, nil); err != nil {
				return err
			}
			return restore(command, args)
		},
	}
	command.Flags().StringVar(&from, "from", "", "an archive's URL")
	command.Flags().Uint64Var(&at, "at", 0, "restore the archive only up to this version")
	return command
}

func reportBackup(c cli.Call, verb string, summary backup.Summary) error {
	return cli.Report(c.Command, summary, func(out io.Writer) {
		files, values := cli.Count(summary.Files, "file"), cli.Count(summary.Values, "other value")
		fmt.Fprintf(out, "%s version %d: %s and %s\n", verb, summary.Version, files, values)
		if summary.Snapshots > 0 {
			fmt.Fprintf(out, "%s %s\n", verb, cli.Count(summary.Snapshots, "snapshot"))
		}
		if len(summary.Queues) > 0 {
			fmt.Fprintf(out, "%s the queued runs of %s\n", verb, strings.Join(summary.Queues, ", "))
		}
		for _, note := range summary.Notes {
			fmt.Fprintln(out, note)
		}
	})
}
