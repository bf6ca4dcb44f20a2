package ledger

import (
	"cmp"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// dismissalGrace is how long a worker has to end a run that it was asked to. Another tenant waits meanwhile.
const dismissalGrace = time.Second

// dismiss kills a holder for another tenant's share. It is repeated at each step for as long as that tenant waits.
// Only the worker has the run's log and figures, so it is asked first if it listens. The run keeps what it holds, and
// may still commit, until it has its receipt.
func (rm *runManager) dismiss(r *run, detail string) {
	nowMs := uint32(rm.clock.Milliseconds()) | 1
	r.dismissedMs = cmp.Or(r.dismissedMs, nowMs)
	if !r.dismissible || time.Duration(nowMs-r.dismissedMs)*time.Millisecond >= dismissalGrace {
		rm.killRun(r, api.ReasonFairness, detail)
		return
	}
	for _, c := range r.watchers {
		if c.reply != nil && c.request.GetGetRun().GetDismissible() {
			rm.answer(c, &pb.Response{Status: pb.Response_FORBIDDEN, Error: detail})
		}
	}
}
