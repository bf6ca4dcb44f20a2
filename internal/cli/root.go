// Package cli is the command line. Each file holds one command, or one family of them, as a thin layer
// over package client or package local.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// Main runs one command and returns its exit code.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	root := newRoot()
	root.SetArgs(args)
	started := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := command.ValidateRequiredFlags(); err != nil {
			return err
		}
		err := command.ValidateFlagGroups()
		started = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !started {
		err = usageError("%w", err)
	}
	code := exitCode(err)
	if message := err.Error(); message != "" {
		fmt.Fprintln(os.Stderr, "branchyard:", message)
	}
	if code == exitUsage {
		fmt.Fprintf(os.Stderr, "See `%s --help`.\n", command.CommandPath())
	}
	return code
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "branchyard",
		Short: "Run untrusted agents on private branches of one workspace, and land their work safely",
		Long: `Branchyard runs untrusted agents on private branches of one workspace, and commits their effects
only if what they read is still current.

BRANCHYARD_DIR names a local cluster's folder. BRANCHYARD_ADDR (gateways, separated by commas) and
BRANCHYARD_TOKEN name a remote cluster.`,
		Example:       "  branchyard up\n  branchyard run -- sh -c 'echo hello > greeting'\n  branchyard cat greeting",
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().Bool("json", false, "print JSON")
	addGroup(root, "Runs", newRun(), newApply(), newRevert(), newRuns(), newReceipt(), newLogs(), newKill(), newReservations())
	addGroup(root, "Files and history", newImport(), newExport(), newLs(), newCat(), newLog(), newDiff(), newWatch())
	addGroup(root, "Typed effects", newAppend(), newCounter(), newContext(), newMessage())
	addGroup(root, "Rules and tenants",
		newPolicy(),
		newMergeFile(),
		newTenant(),
	)
	addGroup(root, "Clusters", newDemo(), newUp(), newDown(), newStatus(), newNode(), newInit(), newServe(), newRetain(), newDoctor())
	addGroup(root, "Proof",
		newVerify(),
		newBackup(),
		newRestore(),
		newBench(),
		newChaos(),
	)
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// family returns a command that only holds others.
func family(name, short string, commands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: short, Example: commands[0].Example, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usageError("%s needs a subcommand", name) },
	}
	parent.AddCommand(commands...)
	return parent
}

// release is set by the linker in a release archive.
var release string

func version() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(release, info.Main.Version)
}
