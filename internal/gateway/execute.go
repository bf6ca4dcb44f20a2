package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/failover"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/gateway/queue"
	"github.com/branchyard/branchyard/internal/gateway/transit"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

const (
	// shortOutput is the most stored output that comes with a result.
	shortOutput = 64 << 10
	// Received messages are gone from their mailboxes, and some callers cannot read a stream. So those come up to this size.
	shortMessages = 32 << 20
	retryDelay    = 20 * time.Millisecond
)

// An execution takes one request for a run to its answer.
type execution struct {
	gateway *gateway
	caller  *caller
	dispatch.Run
	place runPlace
	// The last that was given the run.
	worker *worker
	// The same, for other threads, while its answer is awaited.
	executing atomic.Pointer[rpc.Client]
	restarts  failover.Backoff
	// When its restart began to wait for more workers, if it does.
	crowdedSince time.Time
	// The workers that were given the run and fell silent, and so may yet accept it.
	silent []*worker
	// The workers that have turned its restart away, since it last ran out of others.
	declined []string
	// Set if the gateway refused the request itself.
	doubt *doubt
	// The result has all of the run's output.
	wholeOutput bool
	// queued is set if the run comes from the durable queue. overflow is what to put there if the workers have no room.
	queued   *queue.Start
	overflow *api.RunSpec
	// transit is set with overflow.
	transit *transit.Request
	// parks says that the caller waits for that by itself, once run has returned errStored.
	parks bool
}

// admit checks a request and counts it against its tenant. The caller must then call run. It waits if the tenant has too many refusals in doubt.
func (g *gateway) admit(who *caller, request *api.RunRequest) (*execution, error) {
	spec := request.Spec
	if spec == nil {
		return nil, invalid("the request has no spec")
	}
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
	}
	// An agent is never trusted with the operator's rights, and naming a tenant takes on its limits.
	operator := who.operator && !spec.Open && len(spec.Command) == 0 && len(spec.InlineScript) == 0 && spec.Tenant == ""
	owned := pb.Execute{Spec: &api.RunSpec{Tenant: tenant.Name, Apply: spec.Apply}, Operator: operator}
	quotas := g.quotas.of(owned.Owner())
	refusal := cmp.Or(checkLimits(spec, tenant), checkImage(who, spec, tenant),
		checkLanding(who, spec, access.Rules{Tenant: tenant, Operator: operator}), who.refusal)
	kind := summary.KindOfSpec(spec).For(spec.Tenant)
	var overflow *api.RunSpec
	if who.queuesIfBusy && canQueue(spec) && spec.SizeVT() <= limits.QueuedSpecSize {
		overflow = spec
	}
	if refusal != nil {
		named := &api.RunSpec{Id: spec.Id, Tenant: tenant.Name} // the rest may be large
		return enterTransit(&execution{
			gateway: g, caller: who, overflow: overflow, doubt: g.doubt(tenant.Name, spec.Id, refusal),
			Run: dispatch.Run{Kind: kind, Resent: request.Resent, Request: pb.Execute{Spec: named, Detach: request.Detach}},
		}), nil
	}
	spec.Tenant = tenant.Name
	e := &execution{gateway: g, caller: who, overflow: overflow, Run: dispatch.Run{Kind: kind, Resent: request.Resent, Request: pb.Execute{
		Spec: spec, Detach: request.Detach, Operator: operator, Reviewed: who.operator && spec.Apply != nil, ConfigEpoch: who.roster.config.Epoch,
		MayQueue: overflow != nil,
	}}}
	if e.place, refusal = quotas.enterRun(time.Now(), request.Resent, overflow != nil, who.isQueue); refusal != nil {
		e.doubt = g.doubt(tenant.Name, spec.Id, refusal)
	}
	return enterTransit(e), nil
}

func (e *execution) run(ctx context.Context) (*api.RunResult, error) {
	metrics := e.gateway.metrics
	metrics.waiting.Inc()
	if e.transit != nil {
		defer e.gateway.transit.Leave(e.transit)
	}
	result, err := e.answer(ctx)
	if _, taken := errors.AsType[dispatch.TakenError](err); taken && e.queued == nil {
		result, err = e.joinTaken(ctx)
	}
	metrics.waiting.Dec()

	label := "detached"
	switch refusal, isRefusal := errors.AsType[refused](err); {
	case isRefusal && e.CheckRefusal() != nil:
		label, err = "error", e.CheckRefusal()
	case isRefusal && e.Resent:
		label, err = "refused", refusedAgain{refusal}
	case isRefusal:
		label = "refused"
	case errors.Is(err, errStored): // its scheduler counts its end
		label = "queued"
	case err != nil:
		label = "error"
	case result.Receipt != nil:
		label = result.Receipt.Outcome
		if result.CommitUs > 0 {
			metrics.commitSeconds.Observe(float64(result.CommitUs) / 1e6)
		}
	}
	metrics.runs.WithLabelValues(e.Request.Spec.Tenant, label).Inc()
	return result, err
}

func (e *execution) answer(ctx context.Context) (*api.RunResult, error) {
	spec := e.Request.Spec
	if result, err := e.joinQueued(ctx); result != nil || err != nil {
		if e.doubt == nil {
			e.place.leave()
		}
		return result, err
	}
	if e.doubt == nil {
		result, err := e.resolve(ctx)
		e.place.leave()
		if _, isRefusal := errors.AsType[refused](err); !isRefusal {
			return result, err
		}
		e.doubt = e.gateway.doubt(spec.Tenant, spec.Id, err)
	}
	e.standByIfAccepted()
	end, err := e.gateway.settle(ctx, e.caller.asking(e.Kind), e.doubt, !e.Request.Detach)
	switch {
	case err != nil:
		result, err := e.queueInstead(ctx, err)
		if _, isRefusal := errors.AsType[refused](err); isRefusal && e.queued == nil {
			return e.refuseUnlessQueued(ctx, err)
		}
		return result, err
	case end == nil:
		return &api.RunResult{Id: spec.Id}, nil
	}
	return e.resultOfEnd(ctx, end)
}

func (e *execution) resolve(ctx context.Context) (*api.RunResult, error) {
	e.Finder, e.Sender = e.gateway.Finder, e
	e.gateway.attached.Store(e, dispatch.Kept(&e.Request))
	defer e.gateway.attached.Delete(e)
	answer, err := e.Resolve(ctx)
	if answer == (dispatch.Answer{}) && (err == nil || e.worker != nil || e.SeenLive) {
		e.standBy()
	}
	switch id, executed := e.Request.Spec.Id, answer.Executed; {
	case err != nil:
		return nil, err
	case answer.End != nil:
		return e.resultOfEnd(ctx, answer.End)
	case executed == nil:
		return &api.RunResult{Id: id}, nil
	case executed.Status == pb.Response_INVALID:
		return nil, invalid("%s", executed.Error)
	case executed.Status == pb.Response_REFUSED:
		refusal := refusalOf(executed.Refusal)
		if api.WorkersAreBusy(refusal.Quota) {
			e.place.throttle.Tighten(time.Now(), refusal.Refusal)
		}
		return nil, refusal
	case executed.Output == nil && len(e.Request.Spec.Effects) > 0:
		end, _, err := e.gateway.findRun(ctx, e.caller, id)
		if err != nil {
			return nil, afterAcceptance(err)
		}
		return e.resultOfEnd(ctx, end)
	default:
		e.wholeOutput = executed.Output != nil
		return &api.RunResult{Id: id, Receipt: executed.Receipt, CommitUs: executed.CommitUs, Output: publicFrames(executed.Output.GetFrames())}, nil
	}
}

// Owns implements dispatch.Sender.
func (e *execution) Owns(tenant string) bool { return e.caller.owns(tenant) }

// Send implements dispatch.Sender.
func (e *execution) Send(ctx context.Context, request *pb.Execute) (*pb.Executed, error) {
	if request.Restart {
		return e.sendRestart(ctx, request)
	}
	if e.queued != nil {
		if request.Fence = e.queued.Allowed(); request.Fence == nil {
			return nil, refused{&api.Refusal{Quota: api.QuotaPaused, Detail: "its campaign is paused"}}
		}
	}
	if e.Resent && e.worker == nil {
		if refusal := e.place.throttle.Readmit(time.Now()); refusal != nil {
			return nil, refused{refusal}
		}
	}
	if e.worker != nil && e.transit != nil && e.transit.Killed() {
		return nil, errKilledInTransit
	}
	if len(e.silent) > 0 && request.Digest != 0 {
		return e.sendAgain(ctx, request)
	}
	return e.send(ctx, request)
}

// send offers the run to a worker. If that one's disk is full, it tries the others, each at most once.
func (e *execution) send(ctx context.Context, request *pb.Execute, full ...string) (*pb.Executed, error) {
	g, tenant := e.gateway, e.Request.Spec.Tenant
	needs := needOf(request, access.Rules{Tenant: e.caller.roster.tenants[tenant], Operator: e.Request.Operator})
	place := func() *worker {
		return g.placer.placeAway(time.Now(), tenant, needs, request.LostWorker, slices.Concat(full, e.declined))
	}
	target := place()
	for soon := g.contact.soon(); target == nil; target = place() {
		if len(e.declined) > 0 {
			e.declined = nil
		} else if err := g.checkNotReplaced(); err != nil {
			return nil, err
		} else if !sleep.For(ctx, retryDelay) || soon.Err() != nil {
			return nil, unavailable("no worker is up")
		}
	}
	if request.Restart && needs != needsLittle {
		now := time.Now()
		if e.crowdedSince = cmp.Or(e.crowdedSince, now); !g.placer.enterRestart(now, target, now.Sub(e.crowdedSince) < restartPatience) {
			g.placer.release(now, target, tenant, true)
			return nil, errCrowded
		}
		e.crowdedSince = time.Time{}
		defer g.placer.leaveRestart(target)
	}
	e.worker = target
	e.executing.Store(target.client)
	sent := func() {}
	if e.queued != nil {
		sent = e.queued.Sent
	}
	executed, err := workerapi.Execute.CallInOrder(ctx, target.client, request, sent)
	e.executing.Store(nil)
	g.placer.release(time.Now(), target, tenant, executed.GetBehind())
	if _, remote := errors.AsType[rpc.RemoteError](err); remote || errors.Is(err, rpc.ErrUnreachable) {
		executed, err = &pb.Executed{Status: pb.Response_FENCED}, nil
	}
	if executed.GetStatus() == pb.Response_FENCED {
		g.placer.rest(time.Now(), target)
		if !request.Restart {
			e.silent = append(e.silent, target)
		}
	}
	if executed.GetRefusal().GetQuota() == api.QuotaWorkerDisk && ctx.Err() == nil {
		full = append(full, target.name)
		if g.placer.restIfSpare(time.Now(), target, full) {
			return e.send(ctx, request, full...)
		}
	}
	return executed, err
}

func needOf(request *pb.Execute, rules access.Rules) need {
	switch {
	case !rules.NeedsSandbox(request.Spec):
		return needsLittle
	case len(rules.Tenant.GetCheckSetup()) > 0 && !request.Detach:
		return needsSetup
	}
	return needsSandbox
}

func (e *execution) resultOfEnd(ctx context.Context, end *pb.End) (*api.RunResult, error) {
	result := &api.RunResult{Id: end.Receipt.Id, Receipt: end.Receipt, OutputLost: outputLost(end)}
	if size := end.Output.GetSize(); size > shortMessages || size > shortOutput && len(e.Request.Spec.Effects) == 0 {
		return result, nil
	}
	frames, err := e.gateway.storedOutput(ctx, end)
	result.Output, e.wholeOutput = frames, true
	return result, afterAcceptance(err)
}

func (g *gateway) Run(ctx context.Context, request *api.RunRequest) (*api.RunResult, error) {
	e, err := g.admit(callerOf(ctx), request)
	if err != nil {
		return nil, err
	}
	return e.run(ctx)
}
