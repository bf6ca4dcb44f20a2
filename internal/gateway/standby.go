package gateway

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// standByDelay paces a gateway that cannot reach the leader, or find a worker, for a run that may need a restart.
const standByDelay = 250 * time.Millisecond

// A standByKey names a request that the gateway keeps.
type standByKey struct {
	id     string
	digest uint64
}

// standBy keeps a request whose caller no longer waits, until its run can need no restart.
func (e *execution) standBy() {
	g, key := e.gateway, standByKey{e.Request.Spec.Id, e.Request.Digest}
	if key.digest == 0 {
		return
	} else if _, kept := g.standingBy.LoadOrStore(key, true); kept {
		return
	}
	go func() {
		defer g.standingBy.Delete(key)
		// Waiting at the worker costs one call, where the leader would have to be asked every few seconds.
		if e.worker != nil {
			if ended, _ := workerapi.Await.Call(g.lifetime, e.worker, &pb.Await{Run: key.id}); ended.GetStatus() == pb.Response_ENDED {
				return
			}
		}
		for again := true; again; again = sleep.For(g.lifetime, standByDelay) {
			if _, err := e.StandBy(g.lifetime); err == nil {
				return
			}
		}
	}()
}

// sendRestart is send for a run that has lost its worker. Its caller tries again at once, so a failure takes a while.
func (e *execution) sendRestart(ctx context.Context, request *pb.Execute) (*pb.Executed, error) {
	executed, err := e.send(ctx, request)
	if executed.GetReceipt() == nil {
		sleep.For(ctx, standByDelay)
	}
	return executed, err
}
