package cli

import (
	"strconv"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
)

func newRetain() *cobra.Command {
	return &cobra.Command{
		Use:   "retain (VERSIONS | all)",
		Short: "Set how many versions stay readable",
		Long: `Set how many of the newest versions stay readable. Older snapshots are collected and cannot be brought
back. A live branch's snapshot is never collected. A new cluster retains all.`,
		Example: "  branchyard retain 10000000\n  branchyard retain all",
		Args:    cobra.ExactArgs(1),
		RunE: connected(func(c call) (err error) {
			var versions uint64
			if c.args[0] != "all" {
				if versions, err = strconv.ParseUint(c.args[0], 10, 64); err != nil || versions == 0 {
					return usageError(`%q is neither a positive number nor "all"`, c.args[0])
				}
			}
			return c.cluster.Configure(c.ctx, &api.ConfigureRequest{KeepVersions: &versions})
		}),
	}
}
