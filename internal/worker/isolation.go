package worker

import (
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/folder"
	"github.com/branchyard/branchyard/internal/link"
	"github.com/branchyard/branchyard/internal/pb"
)

// A worker that no gateway can reach gets no new runs. Its backlog belongs to the tenants that ask for most, who
// would have the worker to themselves for as long as that lasts. So it starts none of the backlog until it hears
// a gateway again. Runs that have started go on.

const (
	probeEvery    = 100 * time.Millisecond
	isolatedAfter = 500 * time.Millisecond
	// After longestIsolation the backlog starts anyway, since every run is owed a receipt.
	longestIsolation = time.Minute
)

type isolation struct {
	gateway  int          // the one to ask
	unheard  atomic.Int64 // probes sent since the last answer
	isolated bool
}

// probeGateways is called each probeEvery. While anything waits, it asks a gateway for a sign of life, and the next if that fails.
func (w *worker) probeGateways() {
	i := &w.isolation
	var gateways []string
	if w.hasBacklog() {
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
		gateway := w.node.Peers.To(gateways[i.gateway%len(gateways)])
		link.Sequence.Go(gateway, &pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}}, func(_ *pb.Response, err error) {
			if err == nil {
				i.unheard.Store(0)
			}
		})
	}
	if isolated := silence >= isolatedAfter && silence < longestIsolation && !w.node.Settings.FIFO; isolated != i.isolated {
		i.isolated = isolated
		w.admission.Hold(isolated)
		w.sandboxes.hold(isolated)
		w.inline.hold(isolated)
	}
}

func (w *worker) hasBacklog() bool {
	unadmitted, _ := w.admission.Load()
	_, forSandboxes := w.sandboxes.counts()
	_, forInline := w.inline.counts()
	return unadmitted+forSandboxes+forInline > 0
}
