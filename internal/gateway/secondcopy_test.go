package gateway

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestASecondCopyMovesOnlyToASaferGateway(t *testing.T) {
	nodes := []*pb.Node{
		{Name: "self", Address: "a:1", Zone: "east"},
		{Name: "process", Address: "a:2", Zone: "east"},
		{Name: "machine", Address: "b:1", Zone: "east"},
		{Name: "zone", Address: "c:1", Zone: "west"},
		{Name: "lost", Address: "c:2", Zone: "west", Lost: true},
		{Name: "drained", Address: "c:3", Zone: "west", Draining: true},
		{Name: "stopping", Address: "c:4", Zone: "west", Stopping: true},
	}
	incarnations := map[string]uint64{}
	for i, node := range nodes {
		node.Role, node.Incarnation = identity.Gateway, uint64(i+1)
		incarnations[node.Name] = node.Incarnation
	}
	const all = "zone machine process"
	for holder, want := range map[string]string{
		"nobody": all, "lost": all, "drained": all, "stopping": all, "process": "zone machine", "machine": "zone", "zone": "",
	} {
		var names []string
		for _, k := range saferThan(incarnations[holder], rankKeepers(nodes, nodes[0])) {
			names = append(names, k.Name)
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("a copy at %q is offered to %q, want %q", holder, got, want)
		}
	}
}
