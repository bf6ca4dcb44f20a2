package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/cluster/accept"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/gateway/queue"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// queuePorts implements queue.Cluster for one life of a gateway.
type queuePorts struct {
	*gatewayNode
	dispatch.Finder
	runtime tasks.Runtime
	// tokens has those that the gateway last saw or wrote. It is for a planted bug.
	tokens map[string]*pb.Entry
}

// startQueue runs the real service of the durable queue.
func (n *gatewayNode) startQueue() {
	runtime, epoch := n.Runtime(), uint64(0)
	ports := queuePorts{n, dispatch.Finder{Cluster: n}, runtime, map[string]*pb.Entry{}}
	n.queue = queue.New(n.sim.queues.serving, runtime, ports, 8<<30)
	n.Spawn(n.queue.Serve)
	n.Every(heartbeatInterval, func() {
		if epoch != n.link.config.Epoch {
			epoch = n.link.config.Epoch
			n.queue.Changed()
		}
	})
}

// callQueue answers with a failure if the call is at fault. After an error the client must ask again.
func (n *gatewayNode) callQueue(call *pb.QueueCall, reply func(*pb.QueueReply, error)) {
	n.Spawn(func() {
		answer, err := n.queue.Call(n.soon(), call)
		if code := connect.CodeOf(err); code != connect.CodeUnknown && code != connect.CodeUnavailable {
			answer, err = &pb.QueueReply{Failure: &api.RunResult{Error: err.Error()}}, nil
		}
		reply(answer, err)
	})
}

// schedulerOf returns the name of the gateway that schedules a tenant's queue, by a configuration.
func schedulerOf(config *pb.Config, tenant string) (chosen string) {
	var highest uint64
	for _, node := range config.Nodes {
		if score := xxhash.Sum64String(node.Name + tenant); node.Schedules && !node.Lost && score >= highest {
			chosen, highest = node.Name, score
		}
	}
	return chosen
}

func (p queuePorts) Tenant(name string) (*api.Tenant, bool) {
	return p.link.tenant(name), schedulerOf(p.link.config, name) == p.Name
}

func (queuePorts) Window() int                      { return 4 }
func (queuePorts) Check(string, *api.RunSpec) error { return nil }

func (queuePorts) Admit(string) error { return nil }

func (p queuePorts) Pass(ctx context.Context, tenant string, fence *pb.Fence, closes bool) error {
	request := getHead()
	request.Tenant, request.Fence, request.GetGetHead().ClosesFence = tenant, fence, closes
	response, err := p.Ask(ctx, request)
	if err == nil && response.Status != pb.Response_OK {
		return errors.New(response.Status.String())
	}
	return err
}

// Withdraw and Announce are hints, and here they are always lost.
func (queuePorts) Withdraw(context.Context, string)      {}
func (queuePorts) Announce(context.Context, queue.Place) {}

func (p queuePorts) Head(ctx context.Context) (version, index uint64, err error) {
	response, err := p.Ask(ctx, getHead())
	return response.GetHead(), response.GetIndex(), err
}

func (p queuePorts) Get(_ context.Context, tenant string, version uint64, keys ...string) ([]*pb.Entry, error) {
	entries, err := p.link.stores.At(tenant, version).ContextEntries(p.soon(), keys)
	if err == nil {
		entries[0] = p.sim.Bug.cacheToken(p.tokens, keys[0], entries[0])
	}
	return entries, err
}

func (p queuePorts) List(
	_ context.Context, tenant string, version uint64, prefix string, values bool,
) ([]*pb.Entry, error) {
	return p.link.stores.At(tenant, version).ContextList(p.soon(), prefix, values)
}

// accept has the leader accept a run that starts no agent.
func (p queuePorts) accept(lease context.Context, tenant string, call *pb.Accept) (*pb.Response, error) {
	call.Node, call.Incarnation, call.Nonce, call.Bookkeeping = p.Name, p.link.incarnation, p.sim.Uint64(), true
	return accept.Run(lease, p.link, p.link.stores.Receipt, tenant, 0, call)
}

func (p queuePorts) Commit(tenant string, _ bool, prepare func(fork uint64) (*pb.Commit, error)) error {
	lease, call := p.link.lease, &pb.Accept{Run: "queue-" + p.runtime.Text(), TimeoutMs: 60_000}
	verdict, err := p.accept(lease, tenant, call)
	if err != nil || verdict.Status != pb.Response_OK {
		return cmp.Or(err, errors.New(verdict.GetStatus().String()))
	}
	attempt := &pb.Attempt{Run: call.Run, Serial: verdict.Start.Serial, Number: 1, Incarnation: call.Incarnation}
	speak := func(request *pb.Request) (response *pb.Response) {
		request.Tenant, request.Attempt = tenant, attempt
		for again := true; again; again = response.GetStatus() == pb.Response_WAITING {
			response, _ = p.link.Call(lease, request)
		}
		return response
	}
	commit, err := prepare(verdict.Head)
	if err == nil {
		commit.Fork = verdict.Head
		submit := &pb.Submit{Commit: commit, Receipt: &api.Receipt{Bookkeeping: true}}
		p.sim.Bug.noteTokens(p.tokens, commit)
		if speak(&pb.Request{Call: &pb.Request_Submit{Submit: submit}}).GetReceipt().GetVersion() > 0 {
			return nil
		}
	}
	receipt := &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonClosed, Bookkeeping: true}
	speak(&pb.Request{Call: &pb.Request_Finish{Finish: &pb.Finish{Receipt: receipt}}})
	return cmp.Or(err, errors.New("the write may not have landed"))
}

func (p queuePorts) Find(ctx context.Context, tenant string, ids []string) (found []queue.Found, err error) {
	known, err := p.Recall(ctx, tenant, ids)
	for _, id := range slices.Compact(slices.Sorted(slices.Values(known))) {
		end, live, owner, err := p.AnyRun(ctx, tenant, id)
		if err != nil {
			return nil, err
		}
		if owner != "" {
			kind := summary.KindOfRun(end.GetReceipt(), live)
			found = append(found, p.sim.Bug.found(queue.Found{ID: id, Owner: owner, Kind: kind, Receipt: end.GetReceipt(), Head: end.GetHead()}))
		}
		if owner != "" && end == nil {
			p.sim.Events[QueuedRunWasLive]++
		}
	}
	return found, err
}

func (p queuePorts) Live(ctx context.Context, tenant string, ids []string) ([]string, error) {
	recall := &pb.Recall{Runs: ids, AbsentAtIndex: math.MaxUint64}
	response, err := p.Ask(ctx, &pb.Request{Tenant: tenant, Call: &pb.Request_Recall{Recall: recall}})
	return response.GetKnown(), err
}

// A guardedSender asks the scheduler just before it gives a run to a worker.
type guardedSender struct {
	*gatewayNode
	start queue.Start
}

func (g guardedSender) Send(ctx context.Context, request *pb.Execute) (*pb.Executed, error) {
	if !request.Restart {
		request = request.CloneVT()
		if request.Fence = g.start.Allowed(); request.Fence == nil {
			return &pb.Executed{Status: pb.Response_REFUSED, Refusal: &pb.Refusal{}}, nil
		}
		g.start.Sent()
	}
	return g.gatewayNode.Send(ctx, request)
}

func (p queuePorts) Run(ctx context.Context, start queue.Start) (*api.Receipt, error) {
	result, err := p.resolve(ctx, guardedSender{p.gatewayNode, start}, start.Spec, start.Resent)
	if err == nil && result.Receipt == nil {
		return nil, queue.Refused{Refusal: result.Refusal}
	}
	return result.GetReceipt(), err
}

func (p queuePorts) End(ctx context.Context, spec *api.RunSpec, ending *api.Receipt) (*api.Receipt, error) {
	verdict, err := p.accept(p.link.lease, spec.Tenant, &pb.Accept{Run: spec.Id, Killed: true, Ending: ending})
	if err != nil || verdict.Receipt != nil {
		return verdict.GetReceipt(), err
	}
	end, live, _, err := p.AnyRun(ctx, spec.Tenant, spec.Id)
	if live != nil && ending.Outcome == api.Killed {
		_, err = p.Ask(ctx, &pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: spec.Id}}})
	}
	if live != nil && err == nil {
		end, err = p.AwaitEnd(ctx, live)
	}
	if end == nil {
		return nil, cmp.Or(err, fmt.Errorf("%s was not accepted", spec.Id))
	}
	return end.Receipt, nil
}
