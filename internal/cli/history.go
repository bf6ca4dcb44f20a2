package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
)

// changesShown bounds the changes that are listed as text under one commit.
const changesShown = 20

func newLog() *cobra.Command {
	var limit uint
	var tenant string
	var from since
	command := &cobra.Command{
		Use:     "log [PATH]",
		Short:   "List commits, newest first",
		Long:    "List commits, newest first.\n\n" + aboutSince + "With a path, only that path's stamps count.",
		Example: "  branchyard log --tenant red --since 30m\n  branchyard log src/parser.go -n 5 --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: Connected(func(c Call) error {
			list, err := c.Cluster.LogList(c.Context(), &api.LogRequest{
				Path: api.QuotePath(workspacePath(c.arg(0))), At: c.version("at"), Tenant: tenant, After: from.version, SinceUnixNs: from.unixNs,
			}, int(limit))
			if err != nil {
				return err
			}
			if full := limit > 0 && len(list.Commits) == int(limit); full && !c.Flags().Changed("limit") {
				defer fmt.Fprintf(c.ErrOrStderr(), "these are the newest %d; -n 0 lists all\n", limit)
			} else if !full && list.KeptFrom > 0 {
				defer Note(c.Command, "commits before version %d are no longer kept", list.KeptFrom)
			}
			return Report(c.Command, listOf(list, "commits", list.Next > 0 || list.KeptFrom > 0), func(out io.Writer) {
				for _, commit := range list.Commits {
					printCommit(out, commit)
				}
			})
		}),
	}
	command.Flags().UintVarP(&limit, "limit", "n", 100, "how many; 0 means all")
	command.Flags().StringVar(&tenant, "tenant", "", "only this tenant's commits")
	command.Flags().Var(&from, "since", "only commits after this version, or since this time")
	return atFlag(command)
}

func newWatch() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [PATH]",
		Short: "Follow commits as they land",
		Long: `Print each commit in order, with no gap or repeat, until interrupted. With --json, each is one line.
To go on later, save a commit's version and its history. A cluster that was restored refuses --after without --in-history.`,
		Example: "  branchyard watch src\n  branchyard watch --after 1200 --in-history 5e0c1f6a9b3d7c42 --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: Connected(func(c Call) error {
			err := c.Cluster.Watch(c.Context(), workspacePath(c.arg(0)), c.version("after"), func(commit *api.Commit) error {
				return Report(c.Command, commit, func(out io.Writer) { printCommit(out, commit) })
			})
			if c.Context().Err() != nil {
				err = nil // an interruption is how it ends
			}
			return err
		}),
	}
	command.Flags().Uint64("after", 0, "start after this version instead of the head")
	return command
}

func newHead() *cobra.Command {
	return &cobra.Command{
		Use:   "head",
		Short: "Print the newest version, and the id of its history",
		Long: `Print the newest version, and the id of its history. A restore begins another history, in which the same numbers
mean other commits. So save the id with a version, and give it to later commands as --in-history.`,
		Example: "  read -r version history < <(branchyard head)\n  branchyard watch --after $version --in-history $history",
		Args:    cobra.NoArgs,
		RunE: Connected(func(c Call) error {
			history, err := c.Cluster.History(c.Context())
			if err != nil {
				return err
			}
			object := map[string]any{"version": history.Version, "history": history.Id, "restored": history.Restored}
			return Report(c.Command, object, func(out io.Writer) { Row(out, history.Version, history.Id) })
		}),
	}
}

func printCommit(out io.Writer, commit *api.Commit) {
	subject, _, _ := strings.Cut(commit.Message, "\n")
	fmt.Fprintln(out, strings.TrimSpace(fmt.Sprintf("version %d  %s  %s  run %s  %s",
		commit.Version, time.Unix(0, commit.UnixNs).Format(time.DateTime), commit.Tenant, Inert(commit.Run), Inert(subject))))
	if commit.CheckedVersion > commit.Version {
		fmt.Fprintf(out, "  checked at version %d, with the rest of its batch\n", commit.CheckedVersion)
	}
	for _, change := range commit.Changes[:min(len(commit.Changes), changesShown)] {
		fmt.Fprintf(out, "  %-14s %s\n", change.Kind, Inert(change.Key))
	}
	if len(commit.Changes) > changesShown || commit.ChangesOmitted {
		fmt.Fprintf(out, "  and more: see `branchyard diff --version %d --names`\n", commit.Version)
	}
}
