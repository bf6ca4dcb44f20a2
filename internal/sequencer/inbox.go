package sequencer

import (
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/base/batching"
	"github.com/branchyard/branchyard/internal/base/budget"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// maxWaitingCalls is reached only if the core is stuck. Its callers are then sent to look for another leader.
const maxWaitingCalls = 1 << 20

const (
	// A call is taken to hold callBytes, and decodedPerByte times its encoded size.
	callBytes, decodedPerByte = 1 << 10, 3
	// Calls above largeCall share other memory than the rest, so that they keep no small one out.
	largeCall = 64 << 10
	// refusalDelay paces a caller whose call has no room, since it sends that again at once.
	refusalDelay = 100 * time.Millisecond
)

// callMemory bounds what calls hold, wherever they wait, from their arrival until they are answered. Their callers may be long gone.
type callMemory struct{ small, large *budget.Pool }

func newCallMemory(memory int64) callMemory {
	return callMemory{budget.New(memory / 4), budget.New(memory / 4)}
}

type handler = func(*pb.Request, func(*pb.Response, error))

// bound returns handle, made to turn away the calls that their tenant has no room for.
func (m callMemory) bound(handle handler) handler {
	return func(request *pb.Request, reply func(*pb.Response, error)) {
		pool, tenant, bytes := m.small, request.Tenant, int64(callBytes+decodedPerByte*request.SizeVT())
		if bytes > largeCall && request.GetHeartbeat() == nil {
			pool = m.large
		}
		if !pool.TryTake(tenant, bytes) {
			time.AfterFunc(refusalDelay, func() { reply(&pb.Response{Status: pb.Response_NOT_LEADER}, nil) })
			return
		}
		handle(request, func(response *pb.Response, err error) {
			pool.Give(tenant, bytes)
			reply(response, err)
		})
	}
}

// fullBatch calls share the cost of a log entry well enough, and wait for no more.
const fullBatch = 64

// An inbox holds the calls that the core has not taken. It is safe for concurrent use.
//
// A log entry costs every voter a sync and every store a pull, however few calls it holds. So a call with slack is
// deferred until that long after the last calls that were logged. On an idle cluster, that time has passed already.
type inbox struct {
	mutex     sync.Mutex
	immediate []ledger.Call
	deferred  []ledger.Call
	slack     time.Duration // the least of the deferred calls'
	logs      bool          // one of them is likely to be logged
	loggedAt  time.Time     // when such a call was last taken
}

// isLogged reports whether a call is one of those that make nearly all log entries.
func isLogged(request *pb.Request) bool {
	switch request.Call.(type) {
	case *pb.Request_Accept, *pb.Request_Submit, *pb.Request_Retry, *pb.Request_Finish:
		return true
	}
	return false
}

// add reports whether there was room for a call, and whether it is due before all the others.
func (b *inbox) add(request *pb.Request, call ledger.Call) (added, soonest bool) {
	slack := min(time.Duration(request.SlackUs)*time.Microsecond, batching.MaxSlack)
	logged := isLogged(request)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.immediate)+len(b.deferred) >= maxWaitingCalls {
		return false, false
	}
	if slack == 0 && !logged {
		b.immediate = append(b.immediate, call)
		return true, len(b.immediate) == 1
	}
	if len(b.deferred)+1 >= fullBatch {
		slack = 0
	}
	soonest = len(b.deferred) == 0 || slack < b.slack
	if soonest {
		b.slack = slack
	}
	b.deferred = append(b.deferred, call)
	b.logs = b.logs || logged
	return true, soonest
}

// take appends the calls that are due. The deferred ones go together, as soon as any must.
func (b *inbox) take(now time.Time, calls []ledger.Call) []ledger.Call {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.deferredFor(now) <= 0 {
		calls = move(calls, &b.deferred)
		if b.logs {
			b.logs, b.loggedAt = false, now
		}
	}
	return move(calls, &b.immediate)
}

// dueIn returns how long it is until take would return a call. It reports false if there are none.
func (b *inbox) dueIn(now time.Time) (time.Duration, bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.immediate) > 0 {
		return 0, true
	}
	return max(b.deferredFor(now), 0), len(b.deferred) > 0
}

func (b *inbox) deferredFor(now time.Time) time.Duration { return b.loggedAt.Add(b.slack).Sub(now) }

func move(to []ledger.Call, from *[]ledger.Call) []ledger.Call {
	to = append(to, *from...)
	clear(*from)
	*from = (*from)[:0]
	return to
}
