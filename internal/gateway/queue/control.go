package queue

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
)

// An order is a request to pause, resume, cancel, retry or remove.
type order struct {
	*api.ControlCampaignRequest
	byTenant bool
}

// checkOrder refuses a paused tenant's own order. Any change is a version, and `retain` counts those.
// It may still cancel, which it cannot repeat while it can queue and retry nothing.
func (t *scheduler) checkOrder(o order) error {
	if !o.byTenant || o.Action == api.ControlCampaignRequest_ACTION_CANCEL {
		return nil
	}
	return t.checkNotPaused()
}

func (t *scheduler) checkNotPaused() error {
	if tenant, _ := t.cluster.Tenant(t.tenant); tenant.GetPaused() {
		return Refused{TenantPaused(t.tenant)}
	}
	return nil
}

// TenantPaused is the refusal of a change to a paused tenant's queue.
func TenantPaused(tenant string) *api.Refusal {
	detail := "tenant " + tenant + " is paused until the operator resumes it"
	return &api.Refusal{Quota: api.QuotaPaused, RetryAfterMs: 10_000, Detail: detail}
}

func (t *scheduler) control(ctx context.Context, o order) (*api.Campaign, error) {
	status, err := t.controlOnce(ctx, o)
	for errors.Is(err, schedule.ErrEnding) && t.runtime.Sleep(ctx, schedule.TickInterval) {
		status, err = t.controlOnce(ctx, o)
	}
	cancels := o.Action == api.ControlCampaignRequest_ACTION_CANCEL
	switch {
	case errors.Is(err, schedule.ErrEnding):
		return nil, failure(connect.CodeUnavailable, "%w", err)
	case err != nil || !cancels && o.Action != api.ControlCampaignRequest_ACTION_PAUSE:
		return status, err
	}
	if err := t.withdraw(ctx); err != nil {
		return nil, err
	}
	t.mutex.Lock()
	waiting := slices.Collect(maps.Keys(t.waiting))
	t.mutex.Unlock()
	t.confirm(waiting)
	if newer, err := t.get(ctx, o.Name, cancels, cancelWait); err == nil {
		return newer, nil
	}
	return status, nil
}

func (t *scheduler) controlOnce(ctx context.Context, o order) (status *api.Campaign, err error) {
	release, err := t.edit(ctx, o.Name)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := t.passCall(ctx, o.Name, o.FencePosition, true); err != nil {
		return nil, err
	}
	if _, o.FencePosition, err = t.cluster.Head(ctx); err != nil { // in case it has to wait and come again
		return nil, err
	}
	if o.Action == api.ControlCampaignRequest_ACTION_REMOVE {
		return t.removeCampaign(ctx, o)
	}
	c, err := t.fetch(ctx, o.Name)
	if err != nil {
		return nil, err
	} else if c == nil {
		return nil, t.noSuchCampaign(o.Name)
	}
	defer t.dropUnlisted(c)
	if o.Action == api.ControlCampaignRequest_ACTION_RETRY {
		err = t.retry(ctx, c, o)
	} else {
		err = t.apply(o, nil, c)
	}
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.status(c), nil
}

// retry queues a campaign's failed runs again, under ids that are free. The caller has its editLock.
func (t *scheduler) retry(ctx context.Context, c *campaign, o order) error {
	runs, _ := c.Len()
	release, err := t.claim(ctx, runs, c.FirstID)
	if err != nil {
		return err
	}
	defer release()
	t.mutex.Lock()
	reopens := t.openCampaign(c.Name()) != c && c.IsChangedBy(o.ControlCampaignRequest)
	t.mutex.Unlock()
	if reopens {
		release, err := t.reserveMemory(c, 0)
		if err != nil {
			return err
		}
		defer release()
	}
	defer t.halt(c)() // or more runs might always have failed meanwhile
	tries := schedule.Tries{}
	for {
		err := t.apply(o, tries, c)
		unnamed, more := errors.AsType[schedule.UnnamedError](err)
		if !more {
			return err
		}
		if err := t.chooseTries(ctx, c, unnamed, tries); err != nil {
			return err
		}
	}
}

// halt hands out none of some campaigns' runs to start until resume is called.
func (t *scheduler) halt(campaigns ...*campaign) (resume func()) {
	count := func(step int) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, c := range campaigns {
			c.halts += step
		}
		t.dispatch()
	}
	count(1)
	return func() { count(-1) }
}

// apply changes campaigns in memory, and lets them act on that once it is stored, all in one commit. The caller has their
// editLocks. Only a retry can fail in memory, so that takes one campaign.
func (t *scheduler) apply(o order, tries schedule.Tries, campaigns ...*campaign) error {
	changes, err := t.applyInMemory(o, tries, campaigns)
	if err != nil || len(changes) == 0 {
		return err
	}
	if err := t.store(false, nil, changes...); err != nil {
		t.stop() // what is in memory cannot be undone
		return err
	}
	t.mutex.Lock()
	for _, change := range changes {
		c := change.campaign
		if c.frozen = false; change.header.Status.State != api.CampaignDone {
			if o.Action == api.ControlCampaignRequest_ACTION_CANCEL {
				c.cancel()
				c.ctx, c.cancel = context.WithCancel(t.ctx)
			}
			t.enlist(c)
		}
	}
	t.dispatch()
	t.mutex.Unlock()
	if o.Action == api.ControlCampaignRequest_ACTION_RETRY {
		t.publish(campaigns[0].place)
	}
	return nil
}

func (t *scheduler) applyInMemory(o order, tries schedule.Tries, campaigns []*campaign) (changes []change, err error) {
	refusal := t.checkOrder(o)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range campaigns {
		if !c.IsChangedBy(o.ControlCampaignRequest) {
			continue
		}
		if err = refusal; err == nil && o.Action == api.ControlCampaignRequest_ACTION_RETRY {
			err = cmp.Or(t.cluster.Admit(t.tenant), t.checkRoom(c, c.Failed(), 0))
		}
		if err == nil {
			err = c.Control(o.ControlCampaignRequest, tries)
		}
		if err != nil {
			return nil, err
		}
		c.frozen = true
		changes = append(changes, t.changes(c))
	}
	return changes, nil
}

func (t *scheduler) removeCampaign(ctx context.Context, o order) (*api.Campaign, error) {
	status, err := t.get(ctx, o.Name, false, 0)
	if err = cmp.Or(err, t.checkOrder(o)); err != nil {
		return nil, err
	}
	t.mutex.Lock()
	c := t.openCampaign(o.Name)
	ending := c != nil && c.Unended() > 0
	t.mutex.Unlock()
	switch {
	case status.State != api.CampaignDone:
		return nil, failure(connect.CodeInvalidArgument, "the campaign %q is not done: cancel it first", o.Name)
	case ending:
		return nil, schedule.ErrEnding
	}
	return status, t.erase(ctx, Place{t.tenant, o.Name})
}

// cancelAll cancels each open campaign, single runs included. It does not wait for those that are live.
func (t *scheduler) cancelAll(ctx context.Context, byTenant bool) error {
	if err := t.addGathered(); err != nil {
		return err
	}
	t.mutex.Lock()
	open := slices.Clone(t.open)
	t.mutex.Unlock()
	defer t.halt(open...)()
	for i, c := range open {
		if i > 0 && isSingles(c.place.Campaign) { // they come first, and share a lock
			continue
		}
		release, err := t.edit(ctx, c.place.Campaign)
		if err != nil {
			return err
		}
		defer release()
	}
	o := order{&api.ControlCampaignRequest{Action: api.ControlCampaignRequest_ACTION_CANCEL}, byTenant}
	if err := t.apply(o, nil, open...); err != nil {
		return err
	}
	return t.withdraw(ctx)
}
