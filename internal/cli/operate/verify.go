package operate

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cli"
)

func newVerify() *cobra.Command {
	var since uint64
	command := &cobra.Command{
		Use:   "verify",
		Short: "Replay the history and compare every replica",
		Long: `Check the hash chain, validate each commit's recorded reads again, replay the history and compare the
result with what every replica holds, while the cluster serves. Exits 1 and names the first difference.
With --since, prove only what came after the version at which an earlier verify was ok.`,
		Example: "  branchyard verify\n  branchyard verify --since 120000",
		Args:    cobra.NoArgs,
		RunE: cli.Connected(func(c cli.Call) error {
			verify := c.Cluster.Verify
			if c.Flags().Changed("since") {
				verify = func(ctx context.Context) (*api.VerifyReport, error) { return c.Cluster.VerifySince(ctx, since) }
			}
			result, err := verify(c.Context())
			if err != nil {
				return err
			}
			if err := cli.Report(c.Command, result, func(out io.Writer) {
				for _, note := range result.Notes {
					cli.Row(out, note)
				}
				if result.Ok {
					fmt.Fprintf(out, "ok: %s replay to what %s hold at version %d\n", cli.Count(result.Commits, "commit"), cli.Count(result.Replicas, "replica"), result.Version)
				}
			}); err != nil || result.Ok {
				return err
			}
			return errors.New(cli.Inert(result.Problem))
		}),
	}
	command.Flags().Uint64Var(&since, "since", 0, "start from this `version`, which was proved before")
	return command
}
