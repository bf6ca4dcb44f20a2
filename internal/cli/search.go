package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"path"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
)

func newSearch() *cobra.Command {
	var query agent.Query
	var fixed, fold bool
	var context int
	command := &cobra.Command{
		Use:   "search [PATTERN [DIRECTORY]]",
		Short: "Search a run's branch, and depend only on the result",
		Long: `Search a run's branch for the lines that match an RE2 pattern. With no pattern, or an empty one, list its files.
The run conflicts only with commits that change the result. Paths start at the root of the workspace.
It exits 1 if it finds nothing, and 2 if it could not search. From outside a run, use: branchyard run --dry-run -- branchyard search PATTERN`,
		Example: "  branchyard search -l 'func Parse' --glob '*.go'",
		Args:    cobra.MaximumNArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			args = append(args, "", "")
			if pattern := args[0]; pattern != "" {
				if fixed {
					pattern = regexp.QuoteMeta(pattern)
				}
				if fold {
					pattern = "(?i)" + pattern
				}
				query.Patterns = []string{pattern}
			}
			query.Path, query.Before, query.After = strings.TrimPrefix(path.Clean("/"+args[1]), "/"), context, context
			branch, err := agent.Connect()
			if err != nil {
				return exitError{exitUsage, err}
			}
			defer branch.Close()
			hits, err := branch.Search(query)
			if err != nil {
				return exitError{exitUsage, err}
			}
			return printHits(command, hits, query.Counts)
		},
	}
	flags := command.Flags()
	flags.StringArrayVarP(&query.Globs, "glob", "g", nil, "search only the files that match, or with ! those that do not")
	flags.BoolVarP(&fixed, "fixed-strings", "F", false, "take the pattern as it is")
	flags.BoolVarP(&fold, "ignore-case", "i", false, "match letters in either case")
	flags.BoolVarP(&query.Files, "files-with-matches", "l", false, "print only the paths")
	flags.BoolVarP(&query.Counts, "count", "c", false, "print how many lines match in each file")
	flags.IntVarP(&context, "context", "C", 0, "print this many lines around each match")
	flags.BoolVar(&query.Hidden, "hidden", false, "also search names that start with a dot")
	flags.BoolVar(&query.NoIgnore, "no-ignore", false, "also search what .gitignore, .ignore and .rgignore files leave out")
	command.MarkFlagsMutuallyExclusive("files-with-matches", "count")
	return command
}

func printHits(command *cobra.Command, hits []agent.Hit, counts bool) error {
	out := bufio.NewWriter(command.OutOrStdout())
	var undecided error
	for _, hit := range hits {
		name := api.QuotePath(hit.Path)
		switch {
		case hit.Kind == agent.HitUndecided:
			undecided = errors.Join(undecided, fmt.Errorf("%s is too large to search: read it instead", name))
		case counts:
			fmt.Fprintf(out, "%s:%d\n", name, hit.Count)
		case len(hit.Lines) == 0:
			fmt.Fprintln(out, name)
		}
		for _, line := range hit.Lines {
			separator := '-'
			if line.Match {
				separator = ':'
			}
			fmt.Fprintf(out, "%s%c%d%[2]c%[4]s\n", name, separator, line.Number, bytes.TrimSuffix(line.Text, []byte{'\n'}))
		}
	}
	if len(hits) == 0 {
		return exitError{code: exitFailed}
	}
	if err := errors.Join(out.Flush(), undecided); err != nil {
		return exitError{exitUsage, err}
	}
	return nil
}
