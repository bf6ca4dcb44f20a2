package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const copyCheckPeriod = time.Second

// A keptRequest lets a run start again once its caller has gone.
type keptRequest struct {
	request *pb.Execute
	// needsCopy says that this gateway could be lost together with the run's worker, as far as it knows.
	needsCopy bool
	copyAt    atomic.Uint64 // the incarnation of another gateway that has the request, or 0
}

// failTogether reports whether the loss of one zone or machine would take both nodes.
func failTogether(a, b *pb.Node) bool {
	if a.Zone != "" && b.Zone != "" {
		return a.Zone == b.Zone
	}
	return pb.Machine(a.Address) == pb.Machine(b.Address)
}

func (g *gateway) self() *pb.Node {
	return &pb.Node{Address: g.node.Settings.Address, Zone: g.node.Settings.Zone}
}

// safeKeepers returns the gateways that would outlive this one's zone or machine, in random order.
func (g *gateway) safeKeepers() (keepers []*pb.Node) {
	self := g.self()
	for _, node := range g.link.Config().GetNodes() {
		if node.Role == identity.Gateway && !node.Lost && !failTogether(node, self) {
			keepers = slices.Insert(keepers, rand.IntN(len(keepers)+1), node)
		}
	}
	return keepers
}

// giveCopy gives a request to the first of the keepers that takes it, and returns them without those that did not.
func (g *gateway) giveCopy(kept *keptRequest, keepers []*pb.Node) []*pb.Node {
	request := dispatch.Kept(kept.request)
	request.AlsoKeptBy = g.link.Heard().Incarnation
	for len(keepers) > 0 && g.give(keepers[0], request) != nil {
		keepers = keepers[1:]
	}
	if len(keepers) > 0 {
		kept.copyAt.Store(keepers[0].Incarnation)
	}
	return keepers
}

// replaceLostCopies gives out each request whose second copy was never made, or went with its gateway.
func (g *gateway) replaceLostCopies(stop context.Context) {
	for sleep.For(stop, copyCheckPeriod) {
		live := g.safeKeepers()
		willing := live
		for _, value := range g.standingBy.Range {
			if len(willing) == 0 {
				break
			}
			kept := value.(*keptRequest)
			hasCopy := func(keeper *pb.Node) bool { return keeper.Incarnation == kept.copyAt.Load() }
			if kept.needsCopy && !slices.ContainsFunc(live, hasCopy) {
				willing = g.giveCopy(kept, willing)
			}
		}
	}
}
