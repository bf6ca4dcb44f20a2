package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/gateway/queue"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// Runs in the durable queue
//
// Package queue has the mechanism. This file takes calls to the gateway that schedules a tenant's queue, and lets the
// calls about one run find it there. A run only moves from the queue to the leader and then to the stores.

var (
	queueCall = rpc.Method[pb.QueueCall, pb.QueueReply]{
		ID:   80,
		Name: "gateway.queue",
		From: []string{identity.Gateway},
	}
	queueChanged = rpc.Method[pb.QueueChanged, pb.QueueChanged]{
		ID:   81,
		Name: "gateway.queue_changed",
		From: []string{identity.Gateway},
	}
)

// maxListedQueued bounds a listing of the runs in one tenant's queue, each of which may take a read.
const maxListedQueued = 1000

// serveQueue schedules this gateway's tenants until stop ends.
func (g *gateway) serveQueue(stop context.Context) {
	g.queue = queue.New(stop, tasks.Runtime{}, queuePorts{g}, cgroup.MemoryLimit())
	// Neither ends with the request that began it, since all the others would then wait for a new one.
	g.queueReads.call = func() (struct{}, error) { return struct{}{}, g.queue.Sync(g.lifetime, 0) }
	g.toldAll.call = func() (bool, error) { return g.wasToldAll(g.lifetime) }
	queueCall.Handle(g.node.Server, func(ctx context.Context, call *pb.QueueCall) (*pb.QueueReply, error) {
		err := g.awaitConfig(call.ConfigEpoch)
		var reply *pb.QueueReply
		if err == nil {
			reply, err = g.queue.Call(ctx, call)
		}
		if err != nil {
			return &pb.QueueReply{Failure: resultOfError(0, "", fromQueue(err))}, nil
		}
		return reply, nil
	})
	queueChanged.Handle(g.node.Server, func(ctx context.Context, changed *pb.QueueChanged) (*pb.QueueChanged, error) {
		return changed, g.queue.Announced(ctx, queue.Place{Tenant: changed.Tenant, Campaign: changed.Campaign})
	})
	serveKillTransit(g)
	go g.queue.Serve()
}

// fromQueue gives an error of package queue its public meaning. Whatever does not blame the request is passing.
func fromQueue(err error) error {
	if refusal, ok := errors.AsType[queue.Refused](err); ok {
		return refused{refusal.Refusal}
	}
	if _, known := errors.AsType[*connect.Error](err); known || err == nil || errors.Is(err, limits.ErrExceeded) {
		return err
	}
	return unavailable("the queue cannot be read or written: %v", err)
}

// growsWithCampaign reports whether a call may take minutes: it reads a file, or waits for cancelled runs' receipts.
func growsWithCampaign(call *pb.QueueCall) bool {
	action := call.GetControl().GetAction()
	return call.GetStart() != nil ||
		action == api.ControlCampaignRequest_ACTION_RETRY || action == api.ControlCampaignRequest_ACTION_REMOVE
}

// askScheduler passes on a call that has been authorized.
func (g *gateway) askScheduler(ctx context.Context, tenant string, call *pb.QueueCall) (*pb.QueueReply, error) {
	if !growsWithCampaign(call) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, readPatience)
		defer cancel()
	}
	r := g.currentRoster()
	scheduler := r.schedulerOf(tenant)
	if scheduler == nil {
		return nil, unavailable("no gateway that can schedule a queue is up")
	}
	call.Tenant, call.ConfigEpoch = tenant, r.config.Epoch
	reply, err := queueCall.Call(ctx, g.node.Peers.To(scheduler.Address), call)
	switch failed := reply.GetFailure(); {
	case err != nil:
		return nil, unavailable(
			"%s schedules the queue of tenant %s, and does not answer: %v",
			scheduler.Name,
			tenant,
			err,
		)
	case failed.GetRefusal() != nil:
		return nil, refused{failed.Refusal}
	case failed != nil:
		return nil, failure(connect.Code(failed.ErrorCode), "%s", failed.Error)
	}
	return reply, nil
}

// checkQueueing says why a caller may not queue runs like spec for a tenant now, if so.
func (g *gateway) checkQueueing(who *caller, tenant *api.Tenant, spec *api.RunSpec) error {
	if err := checkImage(who, spec, tenant); err != nil {
		return err
	}
	if err := cmp.Or(checkLimits(spec, tenant), checkLanding(who, spec, access.Rules{Tenant: tenant})); err != nil {
		return err
	}
	if spec.AutoApply != nil && !tenant.AllowApply {
		return invalid(
			"tenant %s may not apply; the operator can allow it with `branchyard tenant set %[1]s --allow-apply`",
			tenant.Name,
		)
	}
	return g.checkMayQueue(tenant)
}

func (g *gateway) checkMayQueue(tenant *api.Tenant) error {
	if tenant.GetPaused() {
		return refused{queue.TenantPaused(tenant.Name)}
	}
	for _, use := range g.link.Use() {
		if use.Tenant == tenant.GetName() && tenant.MaxBytes > 0 && use.Bytes >= tenant.MaxBytes {
			detail := "tenant " + tenant.Name + " has added as many bytes as it may"
			return refused{&api.Refusal{Quota: "bytes", RetryAfterMs: 60_000, Detail: detail}}
		}
	}
	return nil
}

func canQueue(spec *api.RunSpec) bool { return len(spec.Command) > 0 || len(spec.InlineScript) > 0 }

func (g *gateway) QueueRun(ctx context.Context, spec *api.RunSpec) (*api.RunResult, error) {
	who := callerOf(ctx)
	name, err := g.tenantOf(who, spec)
	if err != nil {
		return nil, err
	}
	tenant, err := who.actAs(name)
	if err != nil {
		return nil, err
	}
	if spec.Id, err = runID(spec.Id); err != nil {
		return nil, err
	}
	if err := checkSpec(spec, who.roster.config, g.node.Settings.AllowInline); err != nil {
		return nil, err
	} else if !canQueue(spec) {
		return nil, invalid("only a run with a command can be queued")
	}
	kind := summary.KindOfSpec(spec).For(spec.Tenant)
	end, live, owner, err := g.AnyRun(ctx, tenant.Name, spec.Id)
	switch {
	case err != nil:
		return nil, err
	case owner != "" && !who.owns(owner):
		return g.queueTaken(ctx, who, kind, spec.Id)
	case owner != "":
		return &api.RunResult{Id: spec.Id, Receipt: end.GetReceipt()}, who.asking(kind).Repeats(spec.Id, end.GetReceipt(), live)
	}
	if err = cmp.Or(g.checkQueueing(who, tenant, spec), who.refusal); err == nil {
		_, err = g.askScheduler(ctx, tenant.Name, &pb.QueueCall{Call: &pb.QueueCall_Add{Add: spec}})
	} else if _, lookup := g.findRepeated(ctx, who, kind, spec.Id); connect.CodeOf(lookup) != connect.CodeNotFound {
		err = lookup // an id that has been accepted is never refused
	}
	return &api.RunResult{Id: spec.Id}, err
}

// queueTaken refuses an id that another tenant's run has, unless the caller's own run was queued under it too.
func (g *gateway) queueTaken(ctx context.Context, who *caller, kind summary.Kind, id string) (*api.RunResult, error) {
	end, err := g.findRepeated(ctx, who, kind, id)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, dispatch.TakenError(id)
	}
	return &api.RunResult{Id: id, Receipt: end.GetReceipt()}, err
}

// joinTaken is queueTaken for a request that may wait for its receipt.
func (e *execution) joinTaken(ctx context.Context) (*api.RunResult, error) {
	result, err := e.gateway.queueTaken(ctx, e.caller, e.Kind, e.Request.Spec.Id)
	switch {
	case err != nil:
		return nil, err
	case result.Receipt != nil:
		return result, nil
	}
	return e.awaitQueued(ctx)
}

// findTaken returns the end of a tenant's queued run whose id another tenant took, or nil.
func (g *gateway) findTaken(ctx context.Context, tenant, id string) (*pb.End, error) {
	end, _, owner, err := g.AnyRun(ctx, tenant, queue.Alias(tenant, id))
	if end == nil || owner != tenant {
		return nil, err
	}
	end = end.CloneVT()
	end.Receipt.Id = id
	return end, err
}

// findQueued asks about a run that the directory lists. It returns nil if the run is not queued, or no longer.
func (g *gateway) findQueued(ctx context.Context, place queue.Place, find *pb.FindQueued) (*api.LiveRun, error) {
	find.Campaign = place.Campaign
	for {
		reply, err := g.askScheduler(ctx, place.Tenant, &pb.QueueCall{Call: &pb.QueueCall_Find{Find: find}})
		switch {
		case len(reply.GetRuns()) == 0:
			return nil, err
		case !find.Wait:
			return reply.Runs[0], nil
		}
	}
}

// placeOf returns the campaign that may have a run of the caller's, as of the call.
func (g *gateway) placeOf(ctx context.Context, who *caller, id string) (queue.Place, bool, error) {
	if place, listed := g.queue.Lookup(who.tenant, id); listed && who.owns(place.Tenant) {
		return place, true, nil
	}
	err := g.queue.Sync(ctx, who.position.Head)
	place, listed := g.queue.Lookup(who.tenant, id)
	return place, listed && who.owns(place.Tenant), fromQueue(err)
}

// findAnywhere is findRun, but it also finds a run in the durable queue.
func (g *gateway) findAnywhere(ctx context.Context, who *caller, id string) (*pb.End, *api.LiveRun, error) {
	end, live, err := g.findRun(ctx, who, id)
	if connect.CodeOf(err) != connect.CodeNotFound {
		return end, live, err
	}
	place, listed, err := g.placeOf(ctx, who, id)
	if err == nil && listed {
		live, err = g.findQueued(ctx, place, &pb.FindQueued{Run: id})
	}
	if err != nil || live != nil {
		return nil, live, err
	}
	return g.findRun(ctx, who, id) // it may have left the queue meanwhile
}

// findRepeated is findAnywhere for the run that a request of some kind repeats. The end is nil while that is live.
func (g *gateway) findRepeated(ctx context.Context, who *caller, kind summary.Kind, id string) (*pb.End, error) {
	end, live, err := g.findAnywhere(ctx, who, id)
	if err != nil {
		return nil, err
	}
	return end, who.asking(kind).Repeats(id, end.GetReceipt(), live)
}

// awaitAnywhere is AwaitEnd for a run that findAnywhere found.
func (g *gateway) awaitAnywhere(ctx context.Context, who *caller, live *api.LiveRun) (*pb.End, error) {
	if live.State != api.StateQueued {
		return g.AwaitEnd(ctx, live)
	}
	if place, listed := g.queue.Lookup(live.Tenant, live.Id); listed {
		if _, err := g.findQueued(ctx, place, &pb.FindQueued{Run: live.Id, Wait: true}); err != nil {
			return nil, err
		}
	}
	end, live, err := g.findRun(ctx, who, live.Id)
	if live != nil {
		return g.AwaitEnd(ctx, live)
	}
	return end, err
}

// killDurable gives a run in the durable queue its receipt, if it is there.
func (g *gateway) killDurable(ctx context.Context, who *caller, fence *pb.Fence, id string) error {
	place, listed, err := g.placeOf(ctx, who, id)
	if err != nil || !listed {
		return err
	}
	if err := g.checkFence(ctx, fence); err != nil {
		return err
	}
	_, err = g.findQueued(ctx, place, &pb.FindQueued{Run: id, Kill: true})
	return err
}

// cancelDurable cancels all that a tenant has in the durable queue.
func (g *gateway) cancelDurable(ctx context.Context, who *caller, fence *pb.Fence, tenant string) error {
	syncing, cancel := context.WithTimeout(ctx, stopPatience) // live runs are killed even while the stores are down
	defer cancel()
	err := g.queue.Sync(syncing, who.position.Head)
	if !slices.Contains(g.queue.Tenants(), tenant) {
		return fromQueue(err)
	}
	if err := g.checkFence(ctx, fence); err != nil {
		return err
	}
	_, err = g.askScheduler(ctx, tenant, &pb.QueueCall{ByTenant: !who.operator, Call: &pb.QueueCall_CancelAll{CancelAll: &api.Empty{}}})
	return err
}

// askSchedulers returns the open campaigns and the first waiting runs of a tenant, or of all. It leaves out a tenant
// whose scheduler is silent, and runs past maxListedQueued. The answer is then not whole.
func (g *gateway) askSchedulers(ctx context.Context, tenant string, runs uint32) (all *pb.QueueReply, whole bool) {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	tenants := slices.DeleteFunc(g.queue.Tenants(), func(name string) bool { return tenant != "" && name != tenant })
	replies := make(chan *pb.QueueReply, len(tenants))
	for _, name := range tenants {
		go func() {
			list := &pb.ListQueued{Runs: min(runs, maxListedQueued)}
			reply, _ := g.askScheduler(ctx, name, &pb.QueueCall{Call: &pb.QueueCall_List{List: list}})
			replies <- reply
		}()
	}
	all, whole = &pb.QueueReply{}, true
	for range tenants {
		reply := <-replies
		all.Campaigns, all.Runs = append(all.Campaigns, reply.GetCampaigns()...), append(all.Runs, reply.GetRuns()...)
		whole = whole && reply != nil && (runs <= maxListedQueued || len(reply.Runs) < maxListedQueued)
	}
	return all, whole
}

// lookUpQueued asks nobody if the gateway has just read the queue, since it is told of additions.
func (g *gateway) lookUpQueued(ctx context.Context, tenant, id string) (queue.Place, bool, error) {
	if err := g.refreshQueue(ctx); err != nil {
		return queue.Place{}, false, fromQueue(err)
	}
	place, listed := g.queue.Lookup(tenant, id)
	return place, listed, nil
}

// joinQueued answers a request whose id is in the durable queue, and otherwise returns nil and no error.
func (e *execution) joinQueued(ctx context.Context) (*api.RunResult, error) {
	g, id := e.gateway, e.Request.Spec.Id
	if e.queued != nil {
		return nil, nil
	}
	place, listed, err := g.lookUpQueued(ctx, e.Request.Spec.Tenant, id)
	if !listed {
		return nil, err
	}
	if _, _, owner, err := g.AnyRun(ctx, e.Request.Spec.Tenant, id); err != nil || owner != "" {
		return nil, err
	}
	live, err := g.findQueued(ctx, place, &pb.FindQueued{Run: id})
	if live == nil {
		return nil, err
	}
	if err := e.caller.asking(e.Kind).Repeats(id, nil, live); err != nil {
		return nil, err
	}
	return e.awaitQueued(ctx)
}

func (e *execution) awaitQueued(ctx context.Context) (*api.RunResult, error) {
	id := e.Request.Spec.Id
	if e.Request.Detach {
		return &api.RunResult{Id: id}, nil
	}
	queued := &api.LiveRun{Id: id, Tenant: e.Request.Spec.Tenant, State: api.StateQueued}
	end, err := e.gateway.awaitAnywhere(ctx, e.caller, queued)
	if err != nil {
		return nil, afterAcceptance(err)
	}
	if err := e.caller.asking(e.Kind).Repeats(id, end.Receipt, nil); err != nil { // another got in as this was being queued
		return nil, err
	}
	return e.resultOfEnd(ctx, end)
}

// queueInstead stores a run that the workers had no room for, if its caller asked for that. Otherwise it returns the
// error.
func (e *execution) queueInstead(ctx context.Context, failed error) (*api.RunResult, error) {
	refusal, _ := errors.AsType[refused](failed)
	spec := e.overflow
	g, tenant := e.gateway, e.caller.roster.tenants[e.Request.Spec.Tenant]
	if spec != nil && refusal.Refusal != nil && e.transit.Killed() { // or its client would send it again
		receipt, err := endInTransit(ctx, g, e.transit)
		return &api.RunResult{Id: spec.Id, Receipt: receipt}, err
	} else if spec == nil || !api.WorkersAreBusy(refusal.GetQuota()) || e.parks && !hasRoomToWait(tenant.Name, spec) {
		return nil, failed
	}
	if err := g.checkQueueing(e.caller, tenant, spec); err != nil {
		return nil, err
	}
	if _, err := g.askScheduler(ctx, tenant.Name, &pb.QueueCall{Call: &pb.QueueCall_Add{Add: spec}, Unhurried: e.parks}); err != nil {
		return nil, err
	}
	if g.transit.Leave(e.transit); e.transit.Killed() { // it has its receipt, and need not wait for its turn to say so
		_, _ = g.findQueued(ctx, queue.Place{Tenant: tenant.Name}, &pb.FindQueued{Run: spec.Id, Kill: true})
	}
	if e.parks {
		return nil, errStored
	}
	return e.awaitQueued(ctx)
}

// checkNotQueued keeps the id of a queued run from one that the gateway executes itself.
func (g *gateway) checkNotQueued(ctx context.Context, id string) error {
	place, listed, err := g.lookUpQueued(ctx, "", id)
	if !listed {
		return err
	}
	live, err := g.findQueued(ctx, place, &pb.FindQueued{Run: id})
	if live != nil {
		return failure(connect.CodeAlreadyExists, "the id %q belongs to a queued run", id)
	}
	return err
}
