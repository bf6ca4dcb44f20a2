package operate

import (
	"strconv"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cli"
)

func newRetain() *cobra.Command {
	return &cobra.Command{
		Use:   "retain (VERSIONS | all)",
		Short: "Set how many versions stay readable",
		Long: `Set how many of the newest versions stay readable. Older snapshots are collected and cannot be brought
back. A live branch's snapshot is never collected. A new cluster retains all.`,
		Example: "  branchyard retain 10000000\n  branchyard retain all",
		Args:    cobra.ExactArgs(1),
		RunE: cli.Connected(func(c cli.Call) (err error) {
			var versions uint64
			if c.Operands[0] != "all" {
				if versions, err = strconv.ParseUint(c.Operands[0], 10, 64); err != nil || versions == 0 {
					return cli.UsageError(`%q is neither a positive number nor "all"`, c.Operands[0])
				}
			}
			return c.Cluster.Configure(c.Context(), &api.ConfigureRequest{KeepVersions: &versions})
		}),
	}
}
