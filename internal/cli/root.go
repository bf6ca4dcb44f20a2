// Package cli is the command line's frame, and the commands that need no more than a client. Each file holds
// one command, or one family of them, as a thin layer over package client. Package operate adds the others.
//
// These commands run before the servers' libraries are initialised, so this package must not import those.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Main runs one of root's commands and returns the code that the process must exit with.
func Main(root *cobra.Command, args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	defer guardTerminals(root)()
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
		err = UsageError("%w", err)
	}
	code := exitCode(err)
	if message := err.Error(); message != "" {
		fmt.Fprintln(root.ErrOrStderr(), "branchyard:", message)
	}
	if code == exitUsage {
		fmt.Fprintf(root.ErrOrStderr(), "See `%s --help`.\n", command.CommandPath())
	}
	return code
}

// NewRoot returns the root command, with this package's commands.
func NewRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "branchyard",
		Short: "Run untrusted agents on private branches of one workspace, and land their work safely",
		Long: `Branchyard runs untrusted agents on private branches of one workspace, and commits their effects
only if what they read is still current.

BRANCHYARD_DIR names a local cluster's folder. BRANCHYARD_ADDR (gateways, separated by commas) and
BRANCHYARD_TOKEN name a remote cluster.`,
		Example:       "  branchyard up\n  branchyard run -- sh -c 'echo hello > greeting'\n  branchyard cat greeting",
		Version:       Version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().Bool("json", false, "print JSON")
	root.PersistentFlags().String(historyFlag, "", "fail unless the cluster's history has this id, which head prints")
	AddGroup(root, "Runs", newRun(), newBranch(), newApply(), newRevert(), newCampaign(), newRuns(), newReceipt(), newLogs(), newKill(), newReservations())
	AddGroup(root, "Files and history", newImport(), newExport(), newMirror(), newLs(), newCat(), newLog(), newDiff(), newWatch(), newHead())
	AddGroup(root, "Inside a run", newRefresh(), newSnapshot(), newSubmit())
	root.AddCommand(newScratch())
	AddGroup(root, "Typed effects", newAppend(), newCounter(), newContext(), newMessage(), newSearch())
	AddGroup(root, "Rules and tenants", newPolicy(), newMergeFile(), newTenant(), newImage())
	return root
}

// AddGroup adds commands that help lists under one title.
func AddGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// Family returns a command that only holds others.
func Family(name, short string, commands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: short, Example: commands[0].Example, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return UsageError("%s needs a subcommand", name) },
	}
	parent.AddCommand(commands...)
	return parent
}

// release is a number in the changelog. Between releases it names the next one, and an archive's linker may set it.
var release = "0.7-dev"

// Version returns the release's number.
func Version() string { return release }
