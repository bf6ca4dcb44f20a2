package ledger

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestNoNodeRegistersWithARetiredCertificate(t *testing.T) {
	c := newCluster(t, Options{})
	for _, beat := range c.beats {
		beat.Node.Generation = 1
		c.beat(beat).ok()
	}
	c.configure(&pb.Configure{Trust: &api.TrustChange{OldestGeneration: 1}}).ok()
	late := &pb.Node{Name: "late", Role: roleWorker, Incarnation: 77, Release: upgrade.This}
	c.beat(&pb.Heartbeat{Node: late, First: true}).is(pb.Response_INVALID)
	late.Generation = 1
	c.beat(&pb.Heartbeat{Node: late, First: true}).ok()
}
