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
	var mend bool
	command := &cobra.Command{
		Use:   "submit",
		Short: "Commit this run's work, or say what failed or changed",
		Long: `Commit this run's work, as exiting 0 would. If it lands, the sandbox ends. If the commit is turned back,
this does what refresh does and exits 6, so that the agent can go on with its memory intact.
A failed check ends the run. With --mend this prints the check's command, exit code and output instead, refreshes,
and exits 7. No write is dropped, so do not do the work again: mend it, and submit again.`,
		Example: `  until news=$(branchyard submit --mend); do ./agent --continue "$news"; done`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			turnedBack := false
			var failed *agent.FailedCheck
			err := withOwnBranch(command, submitOutside, func(branch *agent.Client) error {
				submit := func() (delivery agent.Delivery, err error) {
					if !mend {
						return branch.DeliverSubmitOrRefresh()
					}
					failed, delivery, err = branch.DeliverSubmitOrMend()
					return delivery, err
				}
				return passOn(branch, submit, func(stale []agent.Stale) error {
					if turnedBack = failed != nil || len(stale) > 0; !turnedBack {
						return nil
					}
					return reportSetback(command, failed, stale, agent.SummarySize)
				})
			})
			if err == nil && failed != nil {
				return exitError{code: exitCheckFailed}
			} else if err == nil && turnedBack {
				return exitError{code: exitStale}
			}
			return err
		},
	}
	command.Flags().BoolVar(&mend, "mend", false, "after a failed check, exit 7 instead of ending the run")
	return command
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
	return reportSetback(command, nil, stale, size)
}

// reportSetback prints a refresh, after the failed check that led to it, if one did.
func reportSetback(command *cobra.Command, failed *agent.FailedCheck, stale []agent.Stale, size int) error {
	summary := failed.Report() + agent.Summarize(stale, size)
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
	object := Fields(refreshed)
	if failed != nil {
		object["failed_check"] = Fields(&api.FailedCheck{Name: failed.Name, Command: failed.Command, ExitCode: int32(failed.ExitCode), Output: failed.Output})
	}
	return PrintJSON(command, object)
}
