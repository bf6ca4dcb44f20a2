package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/access"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/sleep"
	"github.com/branchyard/branchyard/internal/wire"
	"github.com/branchyard/branchyard/internal/workerapi"
)

const (
	// shortOutput is the most stored output that comes with a result.
	shortOutput = 64 << 10
	retryDelay  = 20 * time.Millisecond
	// maxPlacements bounds how often one request is sent to a worker.
	maxPlacements = 20
)

// An execution takes one request for a run to its answer.
//
// The gateway decides nothing here. It looks the id up in the stores, and hands the run to a worker with the
// log index at which the id had no receipt. The sequencer accepts the run only if that is still so and no node
// has it, which makes it safe to send again, from any gateway to any worker, whenever an answer goes missing.
type execution struct {
	gateway *gateway
	caller  *caller
	request pb.Execute
	quotas  *tenantQuotas
	// Set if the gateway refused the request itself.
	doubt *doubt
	// A worker fell silent, and may yet accept the run. A later refusal would prove nothing.
	uncertain bool
	// The result has all of the run's output.
	wholeOutput bool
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
	if err := checkSpec(spec, g.node.Settings.AllowInline); err != nil {
		return nil, err
	}
	quotas := g.quotas.of(tenant.Name)
	// An agent is never trusted with the operator's rights, and naming a tenant takes on its limits.
	operator := who.operator && len(spec.Command) == 0 && len(spec.InlineScript) == 0 && (spec.Tenant == "" || spec.Revert != nil)
	refusal := cmp.Or(checkTimeout(spec, tenant), checkLanding(who, spec, access.Rules{Tenant: tenant, Operator: operator}), who.refusal)
	if refusal == nil {
		refusal = quotas.runs.enter(time.Now())
	}
	if refusal != nil {
		named := &api.RunSpec{Id: spec.Id, Tenant: tenant.Name} // the rest may be large
		return &execution{gateway: g, caller: who, doubt: g.doubt(tenant.Name, spec.Id, refusal), request: pb.Execute{Spec: named, Detach: request.Detach}}, nil
	}
	spec.Tenant = tenant.Name
	return &execution{gateway: g, caller: who, quotas: quotas, request: pb.Execute{Spec: spec, Detach: request.Detach, Operator: operator}}, nil
}

func (e *execution) run(ctx context.Context) (*api.RunResult, error) {
	metrics := e.gateway.metrics
	metrics.waiting.Inc()
	result, err := e.answer(ctx)
	metrics.waiting.Dec()

	label := "detached"
	switch _, isRefusal := errors.AsType[refused](err); {
	case isRefusal && e.uncertain:
		label, err = "error", unavailable("a worker fell silent after it was given run %s", e.request.Spec.Id)
	case isRefusal:
		label = "refused"
	case err != nil:
		label = "error"
	case result.Receipt != nil:
		label = result.Receipt.Outcome
		if result.CommitUs > 0 {
			metrics.commitSeconds.Observe(float64(result.CommitUs) / 1e6)
		}
	}
	metrics.runs.WithLabelValues(e.request.Spec.Tenant, label).Inc()
	return result, err
}

func (e *execution) answer(ctx context.Context) (*api.RunResult, error) {
	spec := e.request.Spec
	if e.doubt == nil {
		result, err := e.resolve(ctx)
		e.quotas.runs.leave()
		if _, isRefusal := errors.AsType[refused](err); !isRefusal {
			return result, err
		}
		e.doubt = e.gateway.doubt(spec.Tenant, spec.Id, err)
	}
	end, err := e.gateway.settle(ctx, e.caller, e.doubt, !e.request.Detach)
	switch {
	case err != nil:
		return nil, err
	case end == nil:
		return &api.RunResult{Id: spec.Id}, nil
	}
	return e.resultOfEnd(ctx, end)
}

func (e *execution) resolve(ctx context.Context) (*api.RunResult, error) {
	g, spec := e.gateway, e.request.Spec
	var index uint64
	for range maxPlacements {
		end, absentAt, err := g.storedEnd(spec.Tenant, spec.Id, index)
		if err != nil {
			return nil, err
		}
		if end != nil {
			return e.resultOfEnd(ctx, end)
		}
		e.request.AbsentAtIndex = absentAt
		executed, err := e.send(ctx)
		if err != nil {
			return nil, err
		}
		switch executed.GetStatus() {
		case pb.Response_OK:
			return &api.RunResult{Id: spec.Id}, nil
		case pb.Response_ENDED:
			if executed.Receipt != nil && executed.Receipt.Tenant == spec.Tenant {
				e.wholeOutput = executed.Output != nil
				return &api.RunResult{Id: spec.Id, Receipt: executed.Receipt, CommitUs: executed.CommitUs, Output: publicFrames(executed.Output.GetFrames())}, nil
			}
		case pb.Response_REFUSED:
			refusal := refusalOf(executed.Refusal)
			if refusal.Quota == api.QuotaShare || refusal.Quota == api.QuotaSandboxes {
				e.quotas.runs.tighten(time.Now(), refusal.Refusal)
			}
			return nil, refusal
		case pb.Response_INVALID:
			return nil, invalid("%s", executed.Error)
		case pb.Response_FENCED:
			e.uncertain = true
		}
		live, position, err := g.liveRun(ctx, spec.Tenant, spec.Id, false)
		if err == nil && live != nil {
			if !e.caller.owns(live.Tenant) {
				return nil, idTaken(spec.Id)
			}
			if e.request.Detach {
				return &api.RunResult{Id: spec.Id}, nil
			}
			_, position, err = g.liveRun(ctx, spec.Tenant, spec.Id, true)
		}
		if err != nil {
			return nil, err
		}
		index = position
	}
	return nil, unavailable("no worker took run %s", spec.Id)
}

// send gives the run to one worker. If that worker falls silent, the answer is FENCED.
func (e *execution) send(ctx context.Context) (*pb.Executed, error) {
	g, tenant := e.gateway, e.request.Spec.Tenant
	sandbox := access.Rules{Tenant: e.caller.roster.tenants[tenant], Operator: e.request.Operator}.NeedsSandbox(e.request.Spec)
	target := g.placer.place(time.Now(), tenant, sandbox)
	for soon := g.contact.soon(); target == nil; target = g.placer.place(time.Now(), tenant, sandbox) {
		if !sleep.For(ctx, retryDelay) || soon.Err() != nil {
			return nil, unavailable("no worker is up")
		}
	}
	executed, err := workerapi.Execute.Call(ctx, target.client, &e.request)
	g.placer.release(time.Now(), target, tenant, executed.GetBehind())
	if _, remote := errors.AsType[wire.RemoteError](err); remote || errors.Is(err, wire.ErrUnreachable) {
		executed, err = &pb.Executed{Status: pb.Response_FENCED}, nil
	}
	if executed.GetStatus() == pb.Response_FENCED {
		g.placer.rest(time.Now(), target)
	}
	if executed.GetRefusal().GetQuota() == api.QuotaWorkerDisk && g.placer.restIfSpare(time.Now(), target) && ctx.Err() == nil {
		return e.send(ctx)
	}
	return executed, err
}

func (e *execution) resultOfEnd(ctx context.Context, end *pb.End) (*api.RunResult, error) {
	if !e.caller.owns(end.Receipt.Tenant) {
		return nil, idTaken(end.Receipt.Id)
	}
	result := &api.RunResult{Id: end.Receipt.Id, Receipt: end.Receipt}
	if end.Output.GetSize() > shortOutput {
		return result, nil
	}
	frames, err := e.gateway.storedOutput(ctx, end)
	result.Output, e.wholeOutput = frames, true
	return result, err
}

func idTaken(id string) error {
	return failure(connect.CodeAlreadyExists, "the id %q belongs to another tenant's run", id)
}

// storedEnd returns a run's end from a store that has applied index, or else an index at which it had none.
func (g *gateway) storedEnd(tenant, id string, index uint64) (*pb.End, uint64, error) {
	end, at, err := g.stores.Receipt(g.contact.soon(), tenant, id, index)
	if err != nil {
		return nil, 0, unavailable("%s cannot reach the stores that hold run %s: %v", g.node.Name, id, err)
	}
	return end, at, nil
}

// liveRun returns a run if it is live, or else an index at which the stores have its receipt, if it has one.
func (g *gateway) liveRun(ctx context.Context, tenant, id string, waitForEnd bool) (*api.LiveRun, uint64, error) {
	for {
		response, err := g.ask(ctx, &pb.Request{Tenant: tenant, Call: &pb.Request_GetRun{GetRun: &pb.GetRun{Run: id, Wait: waitForEnd}}})
		switch {
		case err != nil:
			return nil, 0, err
		case response.Status == pb.Response_ENDED:
			return nil, response.Index, nil
		case !waitForEnd && len(response.Runs) > 0:
			return response.Runs[0], 0, nil
		}
	}
}

func (g *gateway) Run(ctx context.Context, request *api.RunRequest) (*api.RunResult, error) {
	e, err := g.admit(callerOf(ctx), request)
	if err != nil {
		return nil, err
	}
	return e.run(ctx)
}
