package queue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// endsAtOnce bounds the runs that are getting a receipt without starting.
	endsAtOnce = 128
	// After a refusal, nothing is sent for as long as it asks, up to longestHold. Its text is shown for noteLasts.
	longestHold, noteLasts = time.Second, 3 * time.Second
	// orderWait is how long a run waits for the one before it to be sent, whose shard or worker may be silent.
	orderWait = time.Second
)

// A dispatcher is the part of a scheduler that counts runs under way.
type dispatcher struct {
	// Single runs have a window of their own, so they never wait for room behind a campaign's.
	singles, campaigns schedule.Window
	waiting            map[*flight]struct{} // sent, and not seen to be accepted
	flights, ending    int
	turn               int // among the open campaigns
	held               bool
	heldUntil          time.Time
	refusal            *api.Refusal
	refusedAt          time.Time
}

// A flight is a run that has been handed out to start.
type flight struct {
	campaign *campaign
	run      schedule.Run
	accepted bool
	result   *api.RunResult
	// sent is closed once the run is on its way to a worker, or has met a delay. ahead is that of the flight before.
	ahead, sent chan struct{}
}

func (t *scheduler) window(c *campaign) *schedule.Window {
	if isSingles(c.place.Campaign) {
		return &t.singles
	}
	return &t.campaigns
}

// dispatch starts and ends whatever may be. The caller holds the mutex.
func (t *scheduler) dispatch() {
	if t.ctx.Err() != nil {
		return
	}
	for _, c := range t.open {
		for !c.frozen && t.ending < endsAtOnce {
			run, found := c.NextEnd()
			if !found {
				break
			}
			t.ending++
			t.crew.Go(func() { t.endUnstarted(c, run) })
		}
	}
	tenant, _ := t.cluster.Tenant(t.tenant)
	if t.held || !t.caughtUp || tenant.GetPaused() {
		return
	}
	quota, base := int(cmp.Or(tenant.GetMaxLiveRuns(), limits.DefaultLiveRuns)), t.cluster.Window()
	named, _ := t.search(singlesPrefix + "\xff")
	for _, c := range t.open[:named] {
		for t.flights < quota && t.singles.HasRoom(base) {
			if !t.startOne(c) {
				break
			}
		}
	}
	// Campaigns take turns, so that a small one does not wait for a large one to end.
	campaigns := t.open[named:]
	for idle := 0; idle < len(campaigns) && t.flights < schedule.CampaignLimit(quota) && t.campaigns.HasRoom(base); idle++ {
		if t.turn++; t.startOne(campaigns[t.turn%len(campaigns)]) {
			idle = -1
		}
	}
}

func (t *scheduler) startOne(c *campaign) bool {
	if c.frozen || c.halts > 0 {
		return false
	}
	run, found := c.NextStart()
	if found {
		t.launch(&flight{campaign: c, run: run})
	}
	return found
}

func (t *scheduler) launch(f *flight) {
	f.sent = make(chan struct{})
	if t.flights++; !f.accepted {
		f.ahead, f.campaign.lastSent = f.campaign.lastSent, f.sent
		t.waiting[f] = struct{}{}
		t.window(f.campaign).Sent()
	}
	ctx, adopted := f.campaign.ctx, f.accepted
	t.crew.Go(func() {
		receipt, refusal := t.carry(ctx, f, adopted)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.flights--
		t.stopWaiting(f, receipt != nil)
		if receipt != nil {
			t.followers.Ended(t.runtime.Now(), f.run.ID, f.result)
		}
		t.settle(f.campaign, f.run, receipt)
		if refusal.GetQuota() == api.QuotaPaused { // the next tick sends all that were withdrawn, in order
			t.held = true
			t.lastCheck.outdated.Store(true)
		}
		if refusal != nil && refusal.RetryAfterMs > 0 {
			t.held, t.refusal, t.refusedAt = true, refusal, t.runtime.Now()
			t.heldUntil = t.refusedAt.Add(min(time.Duration(refusal.RetryAfterMs)*time.Millisecond, longestHold))
		}
		t.dispatch()
	})
}

func (t *scheduler) stopWaiting(f *flight, accepted bool) {
	if _, waits := t.waiting[f]; waits {
		delete(t.waiting, f)
		t.window(f.campaign).Left(accepted)
	}
}

// carry takes a run to its receipt or a refusal. It returns neither if the scheduler stops.
func (t *scheduler) carry(ctx context.Context, f *flight, resent bool) (*api.Receipt, *api.Refusal) {
	c := f.campaign
	sent := sync.OnceFunc(func() { close(f.sent) })
	defer sent()
	allowed := func() *pb.Fence {
		fence := t.awaitRecentCheck(ctx) // first, so that any pause which MayStart misses closes it
		if f.ahead != nil {
			t.runtime.ReceiveWithin(ctx, f.ahead, orderWait)
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if !c.MayStart(f.run) {
			return nil
		}
		return fence
	}
	for ; t.ctx.Err() == nil; resent = true {
		if ending := t.endingOf(c, f.run); ending != nil {
			return t.endSurely(c, f.run, ending), nil
		}
		var spec *api.RunSpec
		specs, err := t.specsOf(c, f.run)
		if err == nil && slices.Contains(specs.Landed, uint32(f.run.Offset)) {
			detail := "The work of its snapshot had landed before the cluster was restored."
			return t.endSurely(c, f.run, &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonAlreadyDone, Detail: detail}), nil
		} else if err == nil {
			spec, err = t.spec(c, f.run)
		}
		var receipt *api.Receipt
		if err == nil {
			receipt, err = t.cluster.Run(ctx, Start{
				Spec: spec, Background: !isSingles(c.place.Campaign), Resent: resent, Restored: f.run.Restored,
				Allowed: allowed, Sent: sent, Answered: func(result *api.RunResult) { f.result = result },
			})
		}
		sent()
		refused, isRefusal := errors.AsType[Refused](err)
		switch code := connect.CodeOf(err); {
		case err == nil:
			return receipt, nil
		case isRefusal:
			return nil, refused.Refusal
		case code == connect.CodeAlreadyExists:
			return t.endSurely(c, f.run, takenEnding(f.run.ID)), nil
		case code == connect.CodeInvalidArgument || code == connect.CodePermissionDenied: // its tenant's limits have changed
			detail := fmt.Sprintf("It could not start: %.*s.", limits.MessageText, errors.Unwrap(err).Error())
			return t.endSurely(
				c,
				f.run,
				&api.Receipt{Outcome: api.Aborted, Reason: api.ReasonForbidden, Detail: detail},
			), nil
		case !t.isPending(c, f.run):
			return nil, nil
		case ctx.Err() != nil && t.endingOf(c, f.run) != nil:
		default:
			t.runtime.Sleep(t.ctx, retryDelay)
		}
	}
	return nil, nil
}

func (t *scheduler) endingOf(c *campaign, run schedule.Run) *api.Receipt {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.frozen {
		return nil
	}
	return c.Ending(run)
}

func (t *scheduler) isPending(c *campaign, run schedule.Run) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, pending := c.Find(run.ID)
	return pending
}

func (t *scheduler) end(ctx context.Context, c *campaign, run schedule.Run, ending *api.Receipt) (*api.Receipt, error) {
	spec, err := t.spec(c, run)
	if err != nil {
		return nil, err
	}
	receipt, err := t.cluster.End(ctx, spec, ending)
	if connect.CodeOf(err) == connect.CodeAlreadyExists {
		return t.endTaken(ctx, spec)
	}
	return receipt, err
}

// endSurely returns nil only if the scheduler has stopped, or has learnt of the run's end otherwise.
func (t *scheduler) endSurely(c *campaign, run schedule.Run, ending *api.Receipt) *api.Receipt {
	for {
		receipt, err := t.end(t.ctx, c, run, ending)
		if err == nil || !t.isPending(c, run) || !t.runtime.Sleep(t.ctx, retryDelay) {
			return receipt
		}
	}
}

func (t *scheduler) endUnstarted(c *campaign, run schedule.Run) {
	var receipt *api.Receipt
	if ending := t.endingOf(c, run); ending != nil {
		receipt = t.endSurely(c, run, ending)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ending--
	t.settle(c, run, receipt)
	t.dispatch()
}

// settle notes a run's receipt, or with none takes the run back. The caller holds the mutex.
func (t *scheduler) settle(c *campaign, run schedule.Run, receipt *api.Receipt) {
	if receipt == nil {
		c.Return(run)
	} else {
		c.Ended(run, receipt)
		t.followers.Ended(t.runtime.Now(), run.ID, nil)
	}
	if watcher := c.watchers[run.Number]; watcher != nil && receipt != nil {
		close(watcher)
		delete(c.watchers, run.Number)
	}
	if c.done != nil && c.Done() {
		close(c.done)
		c.done = nil
	}
	if c.Unended() == 0 && !isSingles(c.place.Campaign) {
		signal(t.saveWanted)
	}
}

// keepTicking moves the windows while there are open campaigns. All tenants share the beat, so their calls travel together.
func (t *scheduler) keepTicking() {
	for t.runtime.Sleep(t.ctx, t.runtime.ToMultiple(schedule.TickInterval)) {
		waiting, idle := t.tick(t.runtime.Now())
		t.confirm(waiting)
		if idle {
			t.runtime.Receive(t.ctx, t.tickWanted)
		}
	}
}

// tick returns the runs to ask the leader about.
func (t *scheduler) tick(now time.Time) (waiting []*flight, idle bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.singles.Tick()
	t.campaigns.Tick()
	t.held = now.Before(t.heldUntil)
	waiting = slices.Collect(maps.Keys(t.waiting))
	for _, c := range t.open {
		c.Sample(now)
	}
	t.dispatch()
	return waiting, len(t.open) == 0
}

// confirm makes room in the windows for those of some runs that have been accepted.
func (t *scheduler) confirm(waiting []*flight) {
	for some := range slices.Chunk(waiting, idsPerFind) {
		ids, byID := make([]string, len(some)), make(map[string]*flight, len(some))
		for i, f := range some {
			ids[i], byID[f.run.ID] = f.run.ID, f
		}
		live, _ := t.cluster.Live(t.ctx, t.tenant, ids) // the next tick asks again
		t.mutex.Lock()
		for _, id := range live {
			f := byID[id]
			if _, waits := t.waiting[f]; waits {
				t.stopWaiting(f, true)
				f.campaign.Accepted(f.run)
			}
		}
		t.dispatch()
		t.mutex.Unlock()
	}
}

// status is a campaign's, with why its runs wait. The caller holds the mutex.
func (t *scheduler) status(c *campaign) *api.Campaign {
	c.Sample(t.runtime.Now())
	status := c.Status()
	switch tenant, _ := t.cluster.Tenant(t.tenant); {
	case status.State != api.CampaignRunning || status.Queued == 0:
	case tenant.GetPaused():
		status.Note = fmt.Sprintf("tenant %s is paused", t.tenant)
	case t.runtime.Since(t.refusedAt) < noteLasts:
		status.Note = t.refusal.Detail
	}
	return status
}
