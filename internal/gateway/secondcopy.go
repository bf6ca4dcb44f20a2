package gateway

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Second copies
//
// A request whose caller has gone is at two gateways, as far apart as the cluster has any. So it outlives any one
// process, machine or zone, wherever its run is by then. Each of the two replaces the other when that one goes.

const copyCheckPeriod = time.Second

// A keptRequest lets a run start again once its caller has gone.
type keptRequest struct {
	request  *pb.Execute
	placedOn string        // the address of the worker that was given it, if that is known
	copyAt   atomic.Uint64 // the incarnation of another gateway that has the request, or 0
	// copyBytes is what it has of copyPool, if it came from another gateway.
	copyBytes int64
	copyPool  use
}

// A safety is how well a copy at one gateway guards against the loss of another. Higher is better.
type safety int

const (
	unreliable safety = iota
	otherProcess
	otherMachine
	otherZone
)

func safetyOf(keeper, self *pb.Node) safety {
	switch {
	case !takesWork(keeper):
		return unreliable
	case keeper.Zone != self.Zone && keeper.Zone != "" && self.Zone != "":
		return otherZone
	case pb.Machine(keeper.Address) != pb.Machine(self.Address):
		return otherMachine
	}
	return otherProcess
}

// A keeper is another gateway.
type keeper struct {
	*pb.Node
	safety safety
}

// rankKeepers returns the other gateways, safest first, and otherwise in random order.
func rankKeepers(nodes []*pb.Node, self *pb.Node) (keepers []keeper) {
	for _, node := range nodes {
		if node.Role == identity.Gateway && node.Name != self.Name {
			keepers = slices.Insert(keepers, rand.IntN(len(keepers)+1), keeper{node, safetyOf(node, self)})
		}
	}
	slices.SortStableFunc(keepers, func(a, b keeper) int { return cmp.Compare(b.safety, a.safety) })
	return keepers
}

func (g *gateway) keepers() []keeper {
	settings := &g.node.Settings
	return rankKeepers(g.link.Config().GetNodes(), &pb.Node{Name: settings.Name, Address: settings.Address, Zone: settings.Zone})
}

// saferThan returns those of some ranked keepers that are better than the one with this incarnation, and reliable.
func saferThan(incarnation uint64, keepers []keeper) []keeper {
	present := unreliable
	if i := slices.IndexFunc(keepers, func(k keeper) bool { return k.Incarnation == incarnation }); i >= 0 {
		present = keepers[i].safety
	}
	if i := slices.IndexFunc(keepers, func(k keeper) bool { return k.safety <= present }); i >= 0 {
		return keepers[:i]
	}
	return keepers
}

var errNoKeeper = errors.New("no other gateway took the request")

// giveCopy gives a request to the first of the keepers that takes it. alsoKeptBy is zero if this gateway is going.
// It passes over those that have failed to take one, and been silent since. If any lacked room, that is the error.
func (g *gateway) giveCopy(kept *keptRequest, keepers []keeper, alsoKeptBy uint64) error {
	failed := errNoKeeper
	for _, to := range keepers {
		client := g.node.Peers.To(to.Address)
		if client.Health.Suspected() && client.Silent() {
			continue
		}
		request := dispatch.Kept(kept.request)
		request.AlsoKeptBy, request.PlacedOn = alsoKeptBy, kept.placedOn
		if _, err := handOver.Call(g.lifetime, client, request); err != nil {
			client.Health.Failed(time.Now())
			if errors.Is(err, errNoRoomForCopy) {
				failed = errNoRoomForCopy
			}
			continue
		}
		client.Health.Recovered()
		kept.copyAt.Store(to.Incarnation)
		return nil
	}
	return failed
}

// tendCopies gives out each request whose second copy was never made, is going with its gateway, or could be safer.
// Once the gateway is drained, it hands them all over.
func (g *gateway) tendCopies() {
	for sleep.For(g.lifetime, copyCheckPeriod) {
		keepers := g.keepers()
		untaken := map[string]int{} // by tenant, a size that nobody took. A full keeper is not sent them all each time
		for _, value := range g.standingBy.Range {
			kept := value.(*keptRequest)
			safer := saferThan(kept.copyAt.Load(), keepers)
			if len(safer) == 0 {
				continue
			}
			owner, size := kept.request.Owner(), kept.request.SizeVT()
			if failed, found := untaken[owner]; (!found || size <= failed/2) && g.giveCopy(kept, safer, g.link.Heard().Incarnation) != nil {
				untaken[owner] = size
			}
		}
		if g.self.Load().GetDraining() && !g.handedOver.Load() {
			g.handedOver.Store(g.handOverAll(saferThan(0, keepers)) == nil)
		}
	}
}

// handOverBeforeExit waits for as long as other gateways lack room for a request. That ends with its run at the latest.
// It does not wait for gateways that are down or stopping, since the whole cluster may be.
func (g *gateway) handOverBeforeExit() {
	for tries := 0; errors.Is(g.handOverAll(g.keepers()), errNoRoomForCopy); tries++ {
		if tries == 0 {
			g.node.Log.Warn("waiting to stop until the runs end whose requests no other gateway has memory for")
		}
		time.Sleep(copyCheckPeriod)
	}
}

// handOverAll passes on every request, so that an orderly exit costs no run its restart. It fails unless all were taken.
// That includes those whose callers still wait, since not every caller sends again.
func (g *gateway) handOverAll(keepers []keeper) error {
	for _, to := range keepers {
		g.node.Peers.To(to.Address).Health.Recovered() // it may only just have come back
	}
	var failures []error
	for e, request := range g.attached.Range {
		kept := &keptRequest{request: dispatch.Kept(request.(*pb.Execute))}
		if worker := e.(*execution).executing.Load(); worker != nil {
			kept.placedOn = worker.Address()
		}
		if kept.request.Digest = dispatch.Digest(kept.request); kept.request.Digest != 0 {
			failures = append(failures, g.giveCopy(kept, keepers, 0))
		}
	}
	for _, kept := range g.standingBy.Range {
		failures = append(failures, g.giveCopy(kept.(*keptRequest), keepers, 0))
	}
	return errors.Join(failures...)
}
