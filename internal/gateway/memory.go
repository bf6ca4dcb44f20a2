package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/budget"
	"github.com/branchyard/branchyard/internal/base/cgroup"
)

// Memory
//
// What a call makes the gateway hold is counted against its tenant until the answer has been written. What the gateway
// fetches, it first waits to have room for. What comes unasked, from a client or at the end of a wait, it drops if there
// is no room. The call is then `unavailable`, which says nothing of its effect and has the client repeat it.
//
// Each use has a pool of its own, and a call waits only in one of which it holds nothing, so no calls wait in a circle.

type use int

const (
	forCopies     use = iota // other gateways' requests, which count as requests too
	forLastCopies            // those that do not fit there, from a gateway that is going
	forRequests              // from their first byte until they are answered
	forStreams               // the latest message from a client that sends many. Requests last too long to share with these
	forTransfers             // transferBytes each
	forReads                 // of up to batchBytes
	forLargeReads            // all others
	forAnswers               // that no read has made room for
	forWaiters               // the requests of streams whose runs are in the durable queue
	uses
)

const (
	// uncountedBytes is less than a call costs anyway. The quotas bound the number of calls.
	uncountedBytes = 4 << 10
	// transferBytes is about what a transfer holds while it streams.
	transferBytes  = 16 << 20
	memoryPatience = 10 * time.Second
)

type pools [uses]*budget.Pool

// newPools leaves room for the copies that decoding, encoding and compressing make.
func newPools(memory int64) *pools {
	return &pools{
		forCopies: budget.New(memory / 8), forLastCopies: budget.New(memory / 8), forRequests: budget.New(memory / 8),
		forStreams: budget.New(memory / 16), forTransfers: budget.New(memory / 4),
		forReads: budget.New(memory / 32), forLargeReads: budget.New(memory / 16), forAnswers: budget.New(memory / 32),
		forWaiters: budget.New(memory / 16),
	}
}

var processPools = sync.OnceValue(func() *pools { return newPools(cgroup.MemoryLimit()) })

// An account is what one call holds. A nil one is the gateway's own work, and counts nothing.
type account struct {
	pools  *pools
	tenant string
	// wholeCall adds up what this account and those of the call's other parts hold.
	wholeCall *[uses]atomic.Int64

	mutex sync.Mutex
	held  [uses]int64
}

type accountKey struct{}

func withAccount(ctx context.Context, p *pools, tenant string) (context.Context, *account) {
	a := &account{pools: p, tenant: tenant, wholeCall: new([uses]atomic.Int64)}
	return context.WithValue(ctx, accountKey{}, a), a
}

func accountOf(ctx context.Context) *account {
	a, _ := ctx.Value(accountKey{}).(*account)
	return a
}

// another returns an empty account for a part of the call.
func (a *account) another() *account {
	if a == nil {
		return nil
	}
	return &account{pools: a.pools, tenant: a.tenant, wholeCall: a.wholeCall}
}

// set needs the mutex.
func (a *account) set(u use, bytes int64) {
	a.wholeCall[u].Add(bytes - a.held[u])
	a.held[u] = bytes
}

// noRoom has no Retry-After, which tells a client that this try took no effect.
func (a *account) noRoom() error {
	return unavailable("this gateway has no more memory for the calls of %q: make fewer large ones at once", a.tenant)
}

// hold makes what the call holds for a use exactly so many bytes, or fails at once.
func (a *account) hold(u use, bytes int64) error {
	if a == nil {
		return nil
	} else if bytes <= uncountedBytes {
		bytes = 0
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if more := bytes - a.held[u]; more < 0 {
		a.pools[u].Give(a.tenant, -more)
	} else if more > 0 && !a.pools[u].TryTake(a.tenant, more) {
		// Asked for as a whole it may be the tenant's only one, which can be larger.
		a.pools[u].Give(a.tenant, a.held[u])
		if a.set(u, 0); !a.pools[u].TryTake(a.tenant, bytes) {
			return a.noRoom()
		}
	}
	a.set(u, bytes)
	return nil
}

// release gives back what the call holds for a use, and for all the later ones.
func (a *account) release(first use) {
	for u := first; u < uses; u++ {
		_ = a.hold(u, 0) // less cannot fail
	}
}

// shortages counts how often the tenant's calls have lacked room in the pools that this call's answer is in.
// holds is false if it is in none.
func (a *account) shortages() (count uint64, holds bool) {
	for u := forReads; u < uses; u++ {
		if a.wholeCall[u].Load() > 0 {
			count, holds = count+a.pools[u].Shortages(a.tenant), true
		}
	}
	return count, holds
}

// holdAnswer counts an answer that is ready, in place of the reads that made it.
func (a *account) holdAnswer(size int) error {
	if a == nil {
		return nil
	}
	bytes := int64(size)
	for _, u := range []use{forLargeReads, forReads} {
		a.mutex.Lock()
		kept := min(bytes, a.held[u])
		a.mutex.Unlock()
		_ = a.hold(u, kept) // less cannot fail
		bytes -= kept
	}
	return a.hold(forAnswers, bytes)
}

// makeRoom waits until a call may read so many bytes, in place of any that it has read before.
func makeRoom(ctx context.Context, size uint64) error {
	a, u, bytes := accountOf(ctx), forReads, int64(size)
	if a == nil || bytes <= uncountedBytes {
		return nil
	} else if bytes > batchBytes {
		u = forLargeReads
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if bytes <= a.held[u] {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, memoryPatience)
	defer cancel()
	a.pools[u].Give(a.tenant, a.held[u])
	if a.set(u, 0); !a.pools[u].Take(ctx, a.tenant, bytes) {
		return a.noRoom()
	}
	a.set(u, bytes)
	return nil
}

// roomForPage is called before a page of a list is read, and as it grows. Most are small, so only then does one need room for the most.
func roomForPage(ctx context.Context, size int, most uint64) error {
	if size < batchBytes {
		return makeRoom(ctx, batchBytes)
	}
	return makeRoom(ctx, most)
}
