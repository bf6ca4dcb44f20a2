package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func newVerify() *cobra.Command {
	return &cobra.Command{
		Use:   "verify",
		Short: "Replay the history and compare every replica",
		Long: `Check the hash chain, validate each commit's recorded reads again, replay the history and compare the
result with what every replica holds, while the cluster serves. Exits 1 and names the first difference.`,
		Example: "  branchyard verify",
		Args:    cobra.NoArgs,
		RunE: connected(func(c call) error {
			result, err := c.cluster.Verify(c.ctx)
			if err != nil {
				return err
			}
			if err := report(c.Command, result, func(out io.Writer) {
				for _, note := range result.Notes {
					row(out, note)
				}
				if result.Ok {
					fmt.Fprintf(out, "ok: %s replay to what %s hold at version %d\n", count(result.Commits, "commit"), count(result.Replicas, "replica"), result.Version)
				}
			}); err != nil || result.Ok {
				return err
			}
			return errors.New(inert(result.Problem))
		}),
	}
}
