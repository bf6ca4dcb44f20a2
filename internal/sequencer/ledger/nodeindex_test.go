package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (t *runTable) addOn(node string, serial uint64) {
	t.add(newRun(&pb.Accepted{Serial: serial, Run: fmt.Sprint(serial), Node: node}))
}

func TestAnIndexOfNodesFollowsTheirRuns(t *testing.T) {
	table, random := newRunTable(), rand.New(rand.NewPCG(1, 2))
	someNode := func() string { return fmt.Sprint("w", random.IntN(4)) }
	for range 2000 {
		r := table.bySerial(table.nextSerial - 1 - random.Uint64N(20))
		switch choice := random.IntN(20); {
		case choice == 0:
			table.byNode = table.indexNodes(someNode(), someNode())
		case r == nil:
			table.addOn(someNode(), table.nextSerial+random.Uint64N(2))
		case choice < 8:
			r.Node = someNode()
			table.setNode(r)
		default:
			table.remove(r)
		}
		node := someNode()
		want := slices.DeleteFunc(slices.Collect(table.all()), func(r *run) bool { return r.Node != node })
		if got := table.on(node); !slices.Equal(got, want) {
			t.Fatalf("%s has %d runs, and %d were found", node, len(want), len(got))
		}
	}
}

// BenchmarkFindingAZonesRuns has 550,000 live runs among the last 7 million, as after minutes of overload.
func BenchmarkFindingAZonesRuns(b *testing.B) {
	table := newRunTable()
	var zone []string
	for i := range 333 {
		zone = append(zone, fmt.Sprint(i))
	}
	for range 550_000 {
		table.addOn(fmt.Sprint(rand.IntN(1000)), table.nextSerial+rand.Uint64N(25))
	}
	for b.Loop() {
		table.byNode = table.indexNodes(zone...)
		for _, node := range zone {
			table.on(node)
		}
	}
}
