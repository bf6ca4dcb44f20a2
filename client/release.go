package client

import (
	"context"

	"github.com/branchyard/branchyard/api"
)

// Gateways of 0.4 and later refuse a field that they do not know. Earlier ones ignore it, and would land what a check
// should have stopped. Only requests that they could misread pay for asking, and only once for each client.

// refuseOldCluster fails at a gateway from before 0.4, which lacks the calls for images.
func (c *Client) refuseOldCluster(ctx context.Context) error {
	if c.recent.Load() {
		return nil
	}
	_, err := c.Images(ctx)
	c.recent.Store(err == nil)
	return err
}

// oldClusterMisreads reports whether such a cluster would ignore some part of a run.
func oldClusterMisreads(spec *api.RunSpec) bool {
	return spec.FromSnapshot != "" || spec.Resume || spec.Mend || spec.AutoApply != nil || spec.Image != "" ||
		spec.MemoryBytes > 0 || spec.ScratchBytes > 0 || spec.MaxProcesses > 0 ||
		spec.Apply != nil && (len(spec.RepairCommand) > 0 || len(spec.Apply.Imported) > 0)
}
