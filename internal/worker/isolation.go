package worker

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/folder"
	"github.com/branchyard/branchyard/internal/link"
	"github.com/branchyard/branchyard/internal/pb"
)

// A worker gets no new runs while no gateway can reach both it and a leader. Its backlog belongs to the tenants that ask for most, who
// would have the worker to themselves for as long as that lasts. So it starts none of the backlog until it hears
// a gateway again. Runs that have started go on.

const (
	probeEvery    = 100 * time.Millisecond
	isolatedAfter = 500 * time.Millisecond
	// After longestIsolation the backlog starts anyway, since every run is owed a receipt.
	longestIsolation = time.Minute
	// After a restart a flood's requests are there at once, while others must first hear that their runs were lost.
	// So nothing starts for gatherFor after the worker has rejoined, which it is given rejoinFor to do.
	gatherFor, rejoinFor = 500 * time.Millisecond, 3 * time.Second
)

type isolation struct {
	gateway  int          // the one to ask
	unheard  atomic.Int64 // probes sent since the last answer
	isolated bool
	// How much longer a restarted worker waits.
	gathering time.Duration
}

// probeGateways is called each probeEvery. While anything waits, it asks a gateway for a sign of life, and the next if that fails.
func (w *worker) probeGateways() {
	i := &w.isolation
	var gateways []string
	if w.hasBacklog() || w.admission.Saturated() {
		for _, node := range w.link.Config().Nodes {
			if node.Role == folder.Gateway {
				gateways = append(gateways, node.Address)
			}
		}
	}
	var silence time.Duration
	if len(gateways) == 0 {
		i.unheard.Store(0)
	} else {
		silence = time.Duration(i.unheard.Add(1)-1) * probeEvery
		if silence > 0 {
			i.gateway++
		}
		w.probe(gateways[i.gateway%len(gateways)], func() { i.unheard.Store(0) })
		if w.sandboxes.contested() {
			address := w.stranding.ask(gateways)
			w.probe(address, func() { w.stranding.heard(address) })
		}
	}
	w.isolate(i.gathers(w.link.Config().Epoch > 0) || silence >= isolatedAfter && silence < longestIsolation)
	w.sandboxes.await(w.stranding.tick(i.isolated))
}

// probe calls heard if a gateway reaches a leader.
func (w *worker) probe(gateway string, heard func()) {
	link.Sequence.Go(w.node.Peers.To(gateway), &pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}}, func(response *pb.Response, err error) {
		if err == nil && response.Status != pb.Response_NOT_LEADER {
			heard()
		}
	})
}

// gathers passes one probeEvery, and reports whether a restarted worker still waits.
func (i *isolation) gathers(rejoined bool) bool {
	if i.gathering = max(i.gathering-probeEvery, 0); rejoined {
		i.gathering = min(i.gathering, gatherFor)
	}
	return i.gathering > 0
}

// gather is called before a restarted worker listens.
func (w *worker) gather() {
	w.isolation.gathering = rejoinFor
	w.isolate(true)
}

func (w *worker) isolate(isolated bool) {
	if isolated != w.isolation.isolated && !w.node.Settings.FIFO {
		w.isolation.isolated = isolated
		w.admission.Hold(isolated)
		w.sandboxes.hold(isolated)
		w.inline.hold(isolated)
	}
}

// inOutage reports whether runs cannot arrive, or some cannot stage their bodies, whichever tenant they belong to.
func (w *worker) inOutage() bool {
	if w.isolation.isolated {
		return true
	}
	config := w.link.Config()
	var silent []string
	for _, node := range config.Nodes {
		if node.Role == folder.Store && w.node.Peers.To(node.Address).Silence() >= isolatedAfter {
			silent = append(silent, node.Name)
		}
	}
	return len(silent) > 0 && slices.ContainsFunc(config.Shards, func(shard *pb.Shard) bool {
		heard := slices.DeleteFunc(slices.Clone(shard.Replicas), func(name string) bool { return slices.Contains(silent, name) })
		return 2*len(heard) <= len(shard.Replicas)
	})
}

func (w *worker) hasBacklog() bool {
	unadmitted, _ := w.admission.Load()
	_, forSandboxes := w.sandboxes.counts()
	_, forInline := w.inline.counts()
	return unadmitted+forSandboxes+forInline > 0
}
