package gateway

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/gateway/queue/follow"
)

// What one tenant may have under way at one gateway.
const (
	maxCalls     = 20_000
	maxRuns      = 200_000
	maxTransfers = 32 // imports, exports of directories, diffs and replays
	// Each of these two is on top of the limits above, and past it the answer is `unavailable`, since a refusal might be untrue.
	maxExcessCalls = 2_000  // calls that are over the quota, and have to be read for the id of their run
	maxResends     = 50_000 // refused requests whose runs may have been accepted before
)

// quotas bounds what each tenant can make this gateway hold.
type quotas struct {
	tenants sync.Map // of *tenantQuotas; only names from the configuration
}

type tenantQuotas struct {
	calls                counted
	transfers            transfers
	excessCalls, resends counted
	runs                 counted
	doubts               doubts
	// Workers have less room for runs that may go to the durable queue, so those have a throttle of their own.
	throttle, queueingThrottle admission.Throttle
	follower                   follow.Follower
	following                  sync.Once
}

func (q *quotas) of(tenant string) *tenantQuotas {
	known, found := q.tenants.Load(tenant)
	if !found {
		known, _ = q.tenants.LoadOrStore(tenant, &tenantQuotas{
			calls: counted{name: "calls", limit: maxCalls}, transfers: transfers{counted{name: "transfers", limit: maxTransfers}, tenant},
			runs:        counted{name: "runs", limit: maxRuns},
			excessCalls: counted{limit: maxExcessCalls}, resends: counted{limit: maxResends},
		})
	}
	return known.(*tenantQuotas)
}

// A runPlace is one run under way.
type runPlace struct {
	runs     *counted
	throttle *admission.Throttle
}

// enterRun counts a run until its place is left, or refuses it. The durable queue sends only as many runs as workers
// need, so no throttle holds back or counts those.
func (q *tenantQuotas) enterRun(now time.Time, resent, mayQueue, fromQueue bool) (runPlace, error) {
	if err := q.runs.enter(); err != nil {
		return runPlace{}, err
	}
	place := runPlace{&q.runs, &q.throttle}
	if fromQueue {
		place.throttle = &admission.Throttle{}
	} else if mayQueue {
		place.throttle = &q.queueingThrottle
	}
	if resent {
		place.throttle.Adopt()
	} else if refusal := place.throttle.Enter(now); refusal != nil {
		q.runs.leave()
		return runPlace{}, refused{refusal}
	}
	return place, nil
}

func (p runPlace) leave() {
	p.runs.leave()
	p.throttle.Leave()
}

// counted admits a fixed number of things at once, and refuses more.
type counted struct {
	name  string
	limit int64
	used  atomic.Int64
}

func (c *counted) enter() error {
	if c.used.Add(1) > c.limit {
		c.leave()
		return tooMany(c.name, c.limit)
	}
	return nil
}

// transfers admits as many as there is memory for, up to a fixed number.
type transfers struct {
	count  counted
	tenant string
}

func (t *transfers) enter() error {
	if err := t.count.enter(); err != nil {
		return err
	} else if !processPools()[forTransfers].TryTake(t.tenant, transferBytes) {
		t.count.leave()
		return refused{&api.Refusal{Quota: "gateway_" + t.count.name, RetryAfterMs: 250, Detail: "this gateway has no memory for more of the tenant's transfers"}}
	}
	return nil
}

func (t *transfers) leave() {
	processPools()[forTransfers].Give(t.tenant, transferBytes)
	t.count.leave()
}

func tooMany(what string, limit int64) error {
	return refused{&api.Refusal{Quota: "gateway_" + what, RetryAfterMs: 250, Detail: fmt.Sprintf("a tenant may have %d %s at once at a gateway", limit, what)}}
}

func (c *counted) leave() { c.used.Add(-1) }
