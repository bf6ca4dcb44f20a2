package gateway

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/admission"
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
	throttle             admission.Throttle
	doubts               doubts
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

// enterRun counts a run until leaveRun, or refuses it. One that has waited in the durable queue passes the throttle,
// or its tenant's new runs would overtake it for as long as they kept coming.
func (q *tenantQuotas) enterRun(now time.Time, resent, waited bool) error {
	if err := q.runs.enter(); err != nil {
		return err
	}
	switch {
	case resent:
		q.throttle.Adopt()
	case waited:
		q.throttle.Force()
	default:
		if refusal := q.throttle.Enter(now); refusal != nil {
			q.runs.leave()
			return refused{refusal}
		}
	}
	return nil
}

func (q *tenantQuotas) leaveRun() {
	q.runs.leave()
	q.throttle.Leave()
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
