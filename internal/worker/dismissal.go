package worker

import (
	"context"
	"sync"

	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A dismissal is the leader as one run sees it. The leader may kill a holder for another tenant's share, but has neither
// its log nor its figures. So once the run is such a holder, its worker keeps a call open, and ends the run when asked.
type dismissal struct {
	lifecycle.Sequencer
	// direct is the leader without the run's meter.
	direct lifecycle.Sequencer
	run    *liveRun

	listening sync.Once
	stop      context.CancelFunc
}

func (d *dismissal) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	response, err := d.Sequencer.Call(ctx, request)
	if start := response.GetStart(); start.GetToken() || start.GetReserving() && len(d.run.spec.Reserve) > 0 {
		d.listening.Do(func() {
			var listens context.Context
			listens, d.stop = context.WithCancel(context.WithoutCancel(ctx))
			go d.listen(listens)
		})
	}
	return response, err
}

func (d *dismissal) listen(ctx context.Context) {
	get := &pb.GetRun{Run: d.run.spec.Id, Wait: true, Dismissible: true}
	for {
		response, err := d.direct.Call(ctx, &pb.Request{Tenant: d.run.spec.Tenant, Call: &pb.Request_GetRun{GetRun: get}})
		if response.GetStatus() == pb.Response_FORBIDDEN {
			lifecycle.Dismiss(d.run.Run, response.Error)
		}
		if err != nil || response.Status != pb.Response_WAITING {
			return
		}
	}
}

// end is called once the run has ended.
func (d *dismissal) end() {
	if d.listening.Do(func() {}); d.stop != nil {
		d.stop()
	}
}
