package local

import (
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// Divide deals the members of each role out to zones named "zone-1" and so on. With no zones, it clears theirs.
// The caller saves the cluster. A running node takes its new zone when it restarts.
func (c *Cluster) Divide(zones int) error {
	if stores := len(c.WithRole(identity.Store)); zones > stores {
		return fmt.Errorf("%d zones need a store each, and the cluster has %d", zones, stores)
	}
	dealt := map[string]int{}
	for i, member := range c.Members {
		c.Members[i].Zone = ""
		if zones > 0 {
			c.Members[i].Zone = fmt.Sprint("zone-", 1+dealt[member.Role]%zones)
		}
		dealt[member.Role]++
	}
	return nil
}

// emptiestZone returns the zone with the fewest members of a role, or "" if the cluster has no zones.
func (c *Cluster) emptiestZone(role string) string {
	zones, members := c.Zones(), map[string]int{}
	if len(zones) == 0 {
		return ""
	}
	for _, member := range c.WithRole(role) {
		members[member.Zone]++
	}
	return slices.MinFunc(zones, func(a, b string) int { return members[a] - members[b] })
}
