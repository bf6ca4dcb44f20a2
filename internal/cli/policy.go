package cli

import (
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/policy"
)

func newPolicy() *cobra.Command {
	return family("policy", "Declare which files merge, and how",
		&cobra.Command{
			Use:     "set FILE",
			Short:   `Replace the merge policy with a TOML file, or "-" for standard input`,
			Example: "  branchyard policy suggest > policy.toml\n  branchyard policy set policy.toml",
			Args:    cobra.ExactArgs(1),
			RunE:    connected(setPolicy),
		},
		&cobra.Command{
			Use:     "show",
			Short:   "Print the merge policy",
			Example: "  branchyard policy show",
			Args:    cobra.NoArgs,
			RunE: connected(func(c call) error {
				current, err := c.cluster.Policy(c.ctx)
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
			RunE:    connected(suggestPolicy),
		},
	)
}

func setPolicy(c call) (err error) {
	var text []byte
	if c.args[0] == "-" {
		text, err = io.ReadAll(c.InOrStdin())
	} else {
		text, err = os.ReadFile(c.args[0])
	}
	if err != nil {
		return err
	}
	if _, err := policy.Parse(string(text)); err != nil {
		return fmt.Errorf("%s: %w", c.args[0], err)
	}
	receipt, err := c.cluster.SetPolicy(c.ctx, string(text))
	if err != nil {
		return err
	}
	return conclude(c, receipt)
}

func suggestPolicy(c call) error {
	var paths []string
	version, err := c.cluster.Walk(c.ctx, &api.ExportRequest{EntriesOnly: true}, func(path string, _ *api.File) error {
		paths = append(paths, path)
		return nil
	})
	if err != nil {
		return err
	}
	slices.Sort(paths)
	return printPolicy(c, &api.Policy{Text: policy.Starter(paths), Version: version})
}

func printPolicy(c call, p *api.Policy) error {
	if wantsJSON(c.Command) {
		return printJSON(c.Command, p)
	}
	_, err := io.WriteString(c.OutOrStdout(), p.Text)
	return err
}
