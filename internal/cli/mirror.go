package cli

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/cli/mirror"
)

func newMirror() *cobra.Command {
	var options mirror.Options
	var interval time.Duration
	var once bool
	command := &cobra.Command{
		Use:   "mirror URL",
		Short: "Keep the workspace and a git host's branch equal, both ways",
		Long: `Keep the workspace, or a directory of it, and a git host's branch equal, until it is interrupted.
People's commits are imported under the tenant's required check, and runs' commits are pushed. It never forces a push.

After a conflict or a failed check it pushes nothing to the branch. It names the commits and paths, and offers the
workspace's side on another branch. Merge that into the first, and the mirror goes on.

It may be killed at any time, and started again on any machine. With --once it exits 1 unless both sides are equal.
Two may run at once. It logs in with your git settings, or with credentials in the URL, which it never stores or prints.
Versions that retain has dropped are pushed as one commit.

While it is blocked, it gives one of these reasons:
  - conflict, check_failed: the workspace's side is on the branch branchyard-BRANCH-ID. Merge that without squashing,
    mend the result, and push.
  - refused: the commit passes a limit, such as a checked import's, or may land something twice. The detail says what to
    do. The operator's import of a clone needs no check, unless it has a run's review.
  - rewritten: a forced push or a deletion dropped a person's commit. Push it back, or run the printed import to drop it
    from the workspace too.
  - lost_runs: after a restore, the branch has commits of runs that the cluster has lost. Follow the
    printed steps.
  - unrelated: the directory holds another repository. Check the URL and --prefix.`,
		Example: "  branchyard mirror git@example.com:acme/shop.git\n" +
			"  branchyard mirror https://example.com/acme/shop.git --prefix acme --tenant acme --once",
		Args: cobra.ExactArgs(1),
		RunE: Connected(func(c Call) error {
			if interval <= 0 || options.SquashAbove < 0 {
				return UsageError("--interval must be above zero, and --squash-above may not be below it")
			}
			options.URL, options.Prefix = c.Operands[0], workspacePath(options.Prefix)
			m, err := mirror.New(c.Context(), c.Cluster, options)
			switch {
			case err != nil:
				return err
			case once:
				return mirrorOnce(c, m)
			}
			var last *mirror.Report
			return m.Run(c.Context(), interval, func(report *mirror.Report, err error) {
				if isNews := last == nil || !reflect.DeepEqual(last.Blocked, report.Blocked); err == nil && isNews || hasMoved(report) {
					last, err = report, errors.Join(err, reportRound(c, report, err == nil))
				}
				if err != nil {
					Note(c.Command, "%s; trying again", Inert(strings.Join(strings.Fields(err.Error()), " ")))
				}
			})
		}),
	}
	flags := command.Flags()
	flags.StringVar(&options.Branch, "branch", "", "the host's branch (default: "+mirror.DefaultBranch+")")
	flags.StringVar(&options.Prefix, "prefix", "", "the workspace directory that is the repository's top (default: the root)")
	flags.StringVar(&options.Tenant, "tenant", "", "the tenant to import as, under its required check (default: the token's)")
	flags.BoolVar(&once, "once", false, "make one round and exit")
	flags.DurationVar(&interval, "interval", 5*time.Second, "the pause between rounds")
	flags.IntVar(&options.SquashAbove, "squash-above", 1000, "push a round's versions as one commit if there are more than this")
	flags.BoolVar(&options.NoHistory, "no-history", false, "as for import: keep the repository's old commits from runs")
	flags.StringVar(&options.Dir, "dir", "", "a folder for its own clone, which may be lost (default: in the user's cache)")
	return command
}

func hasMoved(report *mirror.Report) bool { return len(report.Imported)+report.Pushed > 0 }

func mirrorOnce(c Call, m *mirror.Mirror) error {
	report, err := m.Round(c.Context())
	if err == nil || hasMoved(report) || report.Blocked != nil {
		err = errors.Join(err, reportRound(c, report, err == nil))
	}
	if err == nil && report.Blocked != nil {
		return exitError{code: exitFailed}
	}
	return err
}

// reportRound prints what a round did, even if it did not end well.
func reportRound(c Call, report *mirror.Report, ended bool) error {
	object := struct {
		*mirror.Report
		Equal bool `json:"equal"`
	}{report, ended && report.Blocked == nil}
	return Report(c.Command, object, func(out io.Writer) {
		for _, id := range report.Imported {
			fmt.Fprintf(out, "imported the host's commits as run %s\n", id)
		}
		for _, path := range report.Skipped {
			fmt.Fprintf(out, "skipped %s: git does not allow that path, or has a submodule there\n", Inert(path))
		}
		if report.Squashed {
			fmt.Fprintln(out, "pushed the new versions as 1 commit")
		} else if report.Pushed > 0 {
			fmt.Fprintf(out, "pushed %s\n", Count(report.Pushed, "commit"))
		}
		switch {
		case report.Blocked != nil:
			printBlock(out, report.Blocked)
		case ended && report.Tip == "":
			fmt.Fprintln(out, "neither side has a file yet")
		case ended:
			fmt.Fprintf(out, "version %d and commit %.12s are equal\n", report.Version, report.Tip)
		}
	})
}

func printBlock(out io.Writer, block *mirror.Block) {
	fmt.Fprintf(out, "blocked (%s): %s\n", block.Reason, Inert(block.Detail))
	for _, path := range block.Paths {
		fmt.Fprintf(out, "  path %s\n", Inert(path))
	}
	for _, commit := range block.Commits {
		fmt.Fprintf(out, "  commit %s\n", Inert(commit))
	}
	if block.Offer != "" {
		fmt.Fprintf(out, "The workspace's side is on the host's branch %s. Merge it with a merge commit, mend the result, and push.\n", Inert(block.Offer))
	} else if len(block.Commits) > 0 {
		fmt.Fprintln(out, "Push a commit that mends it.")
	}
	if block.Reason == mirror.ReasonRefused {
		fmt.Fprintln(out, "If it is only too large to check, the operator may import a clone with the same --prefix and no --tenant.")
	}
}
