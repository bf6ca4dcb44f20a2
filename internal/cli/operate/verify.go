package operate

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/cli"
)

func newVerify() *cobra.Command {
	return &cobra.Command{
		Use:   "verify",
		Short: "Replay the history and compare every replica",
		Long: `Check the hash chain, validate each commit's recorded reads again, replay the history and compare the
result with what every replica holds, while the cluster serves. Exits 1 and names the first difference.`,
		Example: "  branchyard verify",
		Args:    cobra.NoArgs,
		RunE: cli.Connected(func(c cli.Call) error {
			result, err := c.Cluster.Verify(c.Context())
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
}
