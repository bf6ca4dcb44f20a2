package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
)

const policyHelp = `Replace the merge policy with a TOML file, or "-" for standard input. The file has a table for each pattern:

  [[merge]]
  path = "go.mod"
  rule = "keys"
  check = "go build -o /dev/null ./..."

  - path is a pattern as in .gitattributes. With no slash it matches a file's name in any directory. The last match
    wins.
  - rule is append, lines, keys or changelog, or none to undo an earlier match.
  - format is the format for keys. By default it follows from the file's name, and is key=value for an unknown name.
  - check is a shell command that must pass before a change to the file lands. The rule append cannot have one.
  - readers is validate by default. With tolerate, a run that only read the file does not conflict with merged edits to
    it, unless it changed a manifest or lockfile of the same tool, or lands an output of make. That is right only if no
    run's output depends on those edits.`

func newPolicy() *cobra.Command {
	return Family("policy", "Declare which files merge, and how",
		&cobra.Command{
			Use:     "set FILE",
			Short:   `Replace the merge policy with a TOML file, or "-" for standard input`,
			Long:    policyHelp,
			Example: "  branchyard policy suggest > policy.toml\n  branchyard policy set policy.toml",
			Args:    cobra.ExactArgs(1),
			RunE:    Connected(setPolicy),
		},
		&cobra.Command{
			Use:     "show",
			Short:   "Print the merge policy",
			Example: "  branchyard policy show",
			Args:    cobra.NoArgs,
			RunE: Connected(func(c Call) error {
				current, err := c.Cluster.Policy(c.Context())
				if err != nil {
					return err
				}
				return printPolicy(c, current)
			}),
		},
		&cobra.Command{
			Use:     "suggest",
			Short:   "Print a starting policy for the changelogs, manifests and lockfiles in the workspace",
			Example: "  branchyard policy suggest | branchyard policy set -",
			Args:    cobra.NoArgs,
			RunE:    Connected(suggestPolicy),
		},
	)
}

func setPolicy(c Call) (err error) {
	var text []byte
	if c.Operands[0] == "-" {
		if text, err = io.ReadAll(c.InOrStdin()); err == nil && len(text) == 0 {
			return UsageError("standard input is empty, so the policy was kept. To remove every rule, give /dev/null as the file")
		}
	} else {
		text, err = os.ReadFile(c.Operands[0])
	}
	if err != nil {
		return err
	}
	parsed, err := policy.Parse(string(text))
	if err != nil {
		return fmt.Errorf("%s: %w", c.Operands[0], err)
	}
	receipt, err := c.Cluster.SetPolicy(c.Context(), string(text))
	if err != nil {
		return err
	}
	if err := conclude(c, receipt); err != nil {
		return err
	}
	warnOfUnmatched(c, parsed.Unmatched())
	return nil
}

// warnOfUnmatched names the patterns that match no file. They may be mistakes, or be meant for files to come.
func warnOfUnmatched(c Call, unmatched *policy.Unmatched) {
	const mostWarnings = 20
	errAllMatch := errors.New("every pattern matches")
	_, err := c.Cluster.Walk(c.Context(), &api.ExportRequest{EntriesOnly: true}, func(path string, _ *api.File) error {
		if !unmatched.Show(path) {
			return errAllMatch
		}
		return nil
	})
	warnings := unmatched.Warnings()
	switch {
	case err != nil && len(warnings) > 0:
		warnings = []string{"the policy is set, but its patterns could not be tried on the files: " + err.Error()}
	case len(warnings) > mostWarnings:
		warnings = append(warnings[:mostWarnings], fmt.Sprintf("nor do %d more", len(warnings)-mostWarnings))
	}
	for _, warning := range warnings {
		fmt.Fprintln(c.ErrOrStderr(), "branchyard:", Inert(warning))
	}
}

func suggestPolicy(c Call) error {
	var paths []string
	version, err := c.Cluster.Walk(c.Context(), &api.ExportRequest{EntriesOnly: true}, func(path string, _ *api.File) error {
		paths = append(paths, path)
		return nil
	})
	if err != nil {
		return err
	}
	slices.Sort(paths)
	return printPolicy(c, &api.Policy{Text: cmp.Or(policy.Starter(paths), "# No file in the workspace has a usual merge rule.\n"), Version: version})
}

func printPolicy(c Call, p *api.Policy) error {
	if WantsJSON(c.Command) {
		return PrintJSON(c.Command, p)
	}
	_, err := io.WriteString(c.OutOrStdout(), p.Text)
	return err
}
