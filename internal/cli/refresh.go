package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
)

const refreshHelp = ` It prints nothing if none did.

That counts as reading them again, so show the output to whatever decides the next step. The branch keeps its processes,
scratch files and edits. An edit that another run's change displaces is dropped and printed, which counts as one abort.
Every path is named, and diffs are left out once they come to --size. With --last, it prints an earlier result again.`

// What to use in place of each command, outside a run.
const (
	refreshOutside = "`branchyard branch refresh ID` refreshes an open branch"
	submitOutside  = "`branchyard branch commit ID` lands an open branch"
)

type refreshFlags struct {
	last bool
	size int
}

func addRefreshFlags(command *cobra.Command) *refreshFlags {
	flags := &refreshFlags{}
	command.Flags().BoolVar(&flags.last, "last", false,
		"do not move: print the last result that was not empty, or all of its part about each PATH")
	command.Flags().IntVar(&flags.size, "size", agent.SummarySize, "about how many bytes to print; 0 for everything")
	return flags
}

func (f *refreshFlags) check(paths []string) error {
	if len(paths) > 0 && !f.last {
		return UsageError("a refresh covers all that the branch has read: paths go only with --last")
	}
	if f.size < 0 {
		return UsageError("--size is a number of bytes, 0 or more")
	}
	return nil
}

func newRefresh() *cobra.Command {
	command := &cobra.Command{
		Use:   "refresh [PATH...]",
		Short: "Move this run's branch to the head, and print what changed among its reads",
		Long: "Move this run's branch to the head, and print what changed among its reads." + refreshHelp +
			"\nCall it first, and then between turns: an agent that has called it is not stopped early.",
		Example: "  branchyard refresh\n  branchyard refresh --last src/parser.go",
	}
	flags := addRefreshFlags(command)
	hook := command.Flags().Bool("hook", false, "act as a hook of Claude Code or Codex, so that the model is told")
	// These two are for client.Branch.RefreshTo, which acknowledges once the output has reached it.
	relayed := command.Flags().Bool("relayed", false, "print the flag that acknowledges the result to standard error")
	serial := command.Flags().Uint64("acknowledge", 0, "acknowledge a result that was relayed")
	command.Flag("relayed").Hidden, command.Flag("acknowledge").Hidden = true, true
	command.MarkFlagsMutuallyExclusive("hook", "last")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if err := flags.check(paths); err != nil {
			return err
		}
		return withOwnBranch(command, refreshOutside, func(branch *agent.Client) error {
			show := func(stale []agent.Stale) error { return reportRefreshed(command, stale, flags.size) }
			switch {
			case *hook:
				return refreshAsHook(command, branch, flags.size)
			case flags.last:
				return reportLast(command, branch, paths, flags.size)
			case *serial > 0:
				return branch.Acknowledge(*serial)
			case *relayed:
				return relayRefresh(command, branch, show)
			}
			return passOn(branch, branch.DeliverRefresh, show)
		})
	}
	return command
}

// passOn acknowledges the result of a call only once show has written it.
func passOn(branch *agent.Client, call func() (agent.Delivery, error), show func([]agent.Stale) error) error {
	delivery, err := call()
	if err != nil {
		return err
	}
	if err := show(delivery.Stale); err != nil || len(delivery.Stale) == 0 {
		return err
	}
	_ = branch.Acknowledge(delivery.Serial) // at worst it comes again
	return nil
}

func relayRefresh(command *cobra.Command, branch *agent.Client, show func([]agent.Stale) error) error {
	delivery, err := branch.DeliverRefresh()
	if err != nil {
		return err
	}
	if err := show(delivery.Stale); err != nil || len(delivery.Stale) == 0 {
		return err
	}
	_, err = fmt.Fprintf(command.ErrOrStderr(), "--acknowledge=%d\n", delivery.Serial)
	return err
}

func reportLast(command *cobra.Command, branch *agent.Client, paths []string, size int) error {
	stale, err := branch.LastRefresh()
	if err != nil {
		return err
	}
	if len(paths) == 0 {
		return reportRefreshed(command, stale, size)
	}
	if stale, err = selectStale(stale, paths); err != nil {
		return err
	}
	return reportRefreshed(command, stale, 0)
}

func newSubmit() *cobra.Command {
	return &cobra.Command{
		Use:   "submit",
		Short: "Commit this run's work, or refresh if the commit is turned back",
		Long: `Commit this run's work, as exiting 0 would. If it lands, the sandbox ends. If the commit is turned back,
this does what refresh does and exits 6, so that the agent can go on with its memory intact.`,
		Example: `  until news=$(branchyard submit); do ./agent --continue "$news"; done`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			turnedBack := false
			err := withOwnBranch(command, submitOutside, func(branch *agent.Client) error {
				return passOn(branch, branch.DeliverSubmitOrRefresh, func(stale []agent.Stale) error {
					if turnedBack = len(stale) > 0; !turnedBack {
						return nil
					}
					return reportRefreshed(command, stale, agent.SummarySize)
				})
			})
			if err == nil && turnedBack {
				return exitError{code: exitStale}
			}
			return err
		},
	}
}

// withOwnBranch connects to the branch of the run that the command is in. The hint is for those who are in none.
func withOwnBranch(command *cobra.Command, hint string, use func(*agent.Client) error) error {
	branch, err := agent.Connect()
	if errors.Is(err, agent.ErrOutsideRun) {
		return UsageError("%s works only inside a run. %s", command.Name(), hint)
	} else if err != nil {
		return err
	}
	defer branch.Close()
	// Nothing else interrupts a call that waits.
	defer context.AfterFunc(command.Context(), func() { os.Exit(exitFailed) })()
	return use(branch)
}

func selectStale(stale []agent.Stale, paths []string) (selected []agent.Stale, err error) {
	for _, path := range paths {
		others := func(item agent.Stale) bool { return item.Path != path && agent.QuoteName(item.Path) != path }
		found := slices.DeleteFunc(slices.Clone(stale), others)
		if len(found) == 0 {
			return nil, fmt.Errorf("the last refresh did not name %q", path)
		}
		selected = append(selected, found...)
	}
	return selected, nil
}

func reportRefreshed(command *cobra.Command, stale []agent.Stale, size int) error {
	summary := agent.Summarize(stale, size)
	if !WantsJSON(command) { // not through Report, which would turn a diff's tabs into columns
		_, err := fmt.Fprint(command.OutOrStdout(), summary)
		return err
	}
	text := func(bytes string) string { return strings.ToValidUTF8(bytes, "\uFFFD") }
	refreshed := &api.Refreshed{Summary: text(summary)}
	for _, item := range stale {
		refreshed.Stale = append(refreshed.Stale, &api.StalePath{
			Path: api.QuotePath(item.Path), Version: item.Version, Run: item.Run,
			Diff: text(item.Diff), Dropped: item.Dropped, OwnDiff: text(item.OwnDiff),
		})
	}
	return PrintJSON(command, refreshed)
}
