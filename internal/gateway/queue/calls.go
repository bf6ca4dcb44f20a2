package queue

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// The longest that a call waits: for a campaign to be done, for a run to end, and for cancelled runs to.
const statusWait, runWait, cancelWait = 500 * time.Millisecond, 10 * time.Second, 5 * time.Second

func (t *scheduler) answer(ctx context.Context, call *pb.QueueCall) (reply *pb.QueueReply, err error) {
	reply = &pb.QueueReply{}
	var status *api.Campaign
	switch kind := call.Call.(type) {
	case *pb.QueueCall_Add:
		err = t.add(kind.Add, call.Unhurried)
	case *pb.QueueCall_Start:
		reply.Started, err = t.start(ctx, kind.Start)
	case *pb.QueueCall_Get:
		status, err = t.get(ctx, kind.Get.Name, kind.Get.Wait, statusWait)
	case *pb.QueueCall_Control:
		status, err = t.control(ctx, order{kind.Control.CloneVT(), call.ByTenant})
	case *pb.QueueCall_Find:
		if kind.Find.Follow != nil {
			reply.Followed = t.follow(kind.Find.Follow)
		} else {
			reply.Runs, err = t.find(ctx, kind.Find)
		}
	case *pb.QueueCall_List:
		reply.Campaigns = t.statuses()
		reply.Runs, err = t.listRuns(int(kind.List.Runs))
	case *pb.QueueCall_CancelAll:
		err = t.cancelAll(ctx, call.ByTenant)
	default:
		err = failure(connect.CodeUnavailable, "the gateway that schedules the queue is too old for this call")
	}
	if status != nil {
		reply.Campaigns = []*api.Campaign{status}
	}
	return reply, err
}

func (t *scheduler) noSuchCampaign(name string) error {
	return failure(connect.CodeNotFound, "the tenant %q has no campaign %q", t.tenant, name)
}

func (t *scheduler) get(ctx context.Context, name string, wait bool, longest time.Duration) (*api.Campaign, error) {
	t.mutex.Lock()
	c := t.openCampaign(name)
	if c == nil {
		t.mutex.Unlock()
		return t.getDone(ctx, name)
	}
	if wait && !c.Done() {
		if c.done == nil {
			c.done = make(chan struct{})
		}
		done := c.done
		t.mutex.Unlock()
		t.runtime.ReceiveWithin(ctx, done, longest)
		t.mutex.Lock()
	}
	defer t.mutex.Unlock()
	return t.status(c), nil
}

func (t *scheduler) getDone(ctx context.Context, name string) (*api.Campaign, error) {
	place := Place{t.tenant, name}
	// It may just have been opened.
	entries, err := getNewest(ctx, t.cluster, t.tenant, place.doneKey(), place.openKey())
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Kind == pb.Entry_VALUE {
			var header pb.CampaignHeader
			err := decode(entry, &header)
			return header.Status, err
		}
	}
	return nil, t.noSuchCampaign(name)
}

func (t *scheduler) statuses() (list []*api.Campaign) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range t.open {
		if !isSingles(c.Name()) {
			list = append(list, t.status(c))
		}
	}
	return list
}

// find returns a run unless it has ended. One that is to get its receipt without starting gets it now.
func (t *scheduler) find(ctx context.Context, request *pb.FindQueued) ([]*api.LiveRun, error) {
	c, run, pending := t.pending(request.Campaign, request.Run)
	if !pending {
		return nil, nil
	}
	ending := t.endingOf(c, run)
	if ending == nil && request.Kill {
		ending = &api.Receipt{
			Outcome: api.Killed,
			Reason:  api.ReasonKill,
			Detail:  "It was killed on request, before it started.",
		}
	}
	if ending != nil {
		receipt, err := t.end(ctx, c, run, ending)
		if err != nil {
			return nil, err
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.settle(c, run, receipt)
		t.dispatch()
		return nil, nil
	}
	if request.Wait {
		t.runtime.ReceiveWithin(ctx, t.watch(c, run), runWait)
		if !t.isPending(c, run) {
			return nil, nil
		}
	}
	described, err := t.describe(c, run)
	return []*api.LiveRun{described}, err
}

func (t *scheduler) follow(round *pb.Follow) *pb.Followed {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.followers.Answer(t.runtime.Now(), round, func(id string) bool {
		_, _, pending := t.pendingIn(t.campaignsWith(t.tenant, id), id)
		return pending
	})
}

// watch returns a channel that is closed once a run has ended.
func (t *scheduler) watch(c *campaign, run schedule.Run) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, pending := c.Find(run.ID); !pending {
		ended := make(chan struct{})
		close(ended)
		return ended
	}
	if c.watchers[run.Number] == nil {
		c.watchers[run.Number] = make(chan struct{})
	}
	return c.watchers[run.Number]
}

func (t *scheduler) describe(c *campaign, run schedule.Run) (*api.LiveRun, error) {
	spec, err := t.spec(c, run)
	if err != nil {
		return nil, err
	}
	tenant, _ := t.cluster.Tenant(t.tenant)
	described := &api.LiveRun{Id: run.ID, Tenant: t.tenant, Summary: summary.Of(spec, tenant), State: api.StateQueued, DryRun: new(spec.DryRun)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	described.AcceptedUnixNs = c.QueuedAt(run)
	return described, nil
}

// listRuns returns the first of the runs that wait: single ones, and then each campaign's.
func (t *scheduler) listRuns(limit int) (list []*api.LiveRun, err error) {
	type listed struct {
		campaign *campaign
		run      schedule.Run
	}
	var runs []listed
	t.mutex.Lock()
	for _, c := range t.open {
		for run := range c.Waiting() {
			if len(runs) == limit {
				break
			}
			runs = append(runs, listed{c, run})
		}
	}
	t.mutex.Unlock()
	for _, l := range runs {
		described, err := t.describe(l.campaign, l.run)
		if err == nil {
			list = append(list, described)
		} else if !errors.Is(err, errMissing) {
			return nil, err
		}
	}
	return list, nil
}
