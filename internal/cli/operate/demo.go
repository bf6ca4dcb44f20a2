package operate

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cli/demo"
)

func newDemo() *cobra.Command {
	return &cobra.Command{
		Use:     "demo",
		Short:   "Race agents on a temporary cluster, kill its leader, and prove the result",
		Example: "  branchyard demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !cli.WantsJSON(command) {
				_, err := demo.Run(command.Context(), command.OutOrStdout())
				return err
			}
			result, err := demo.Run(command.Context(), command.ErrOrStderr())
			if result == nil {
				return err
			}
			return errors.Join(err, cli.PrintJSON(command, result))
		},
	}
}
