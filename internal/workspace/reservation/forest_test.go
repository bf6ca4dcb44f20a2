package reservation

import (
	"math/rand/v2"
	"testing"
)

func TestTheForestAgreesWithFollowingParents(t *testing.T) {
	random, nodes := rand.New(rand.NewPCG(1, 0)), make([]forestNode, 60)
	parents := map[*forestNode]*forestNode{}
	for range 100_000 {
		child, parent := &nodes[random.IntN(len(nodes))], &nodes[random.IntN(len(nodes))]
		child.cut()
		delete(parents, child)
		root := parent
		for parents[root] != nil {
			root = parents[root]
		}
		if parent.root() != root {
			t.Fatal("it found another root")
		}
		if root != child {
			child.link(parent)
			parents[child] = parent
		}
	}
}
