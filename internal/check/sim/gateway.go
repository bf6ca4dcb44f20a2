package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/gateway/queue"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// gatewayPatience is how long a gateway waits for the rest of the cluster.
const gatewayPatience = 5 * time.Second

// gatewayNode runs package dispatch, and is its ports. It goes on with a call whose client has given up.
type gatewayNode struct {
	*world.Machine
	sim   *simulation
	link  *link
	queue *queue.Service
}

func (s *simulation) addGateway() {
	n := &gatewayNode{sim: s}
	n.Machine = s.addMachine(identity.Gateway, len(s.gateways), func() error {
		n.link = s.startLink(n.Machine, identity.Gateway, func(beat *pb.Heartbeat) {
			beat.Ready, beat.Node.Schedules = true, true
		})
		n.startQueue()
		return nil
	})
	s.gateways = append(s.gateways, n)
}

func (n *gatewayNode) soon() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	n.After(gatewayPatience, cancel)
	return ctx
}

// run answers with a receipt or a refusal. After an error the client must ask again.
func (n *gatewayNode) run(request *api.RunRequest, reply func(*api.RunResult, error)) {
	n.Spawn(func() { reply(n.resolve(forever, n, request.Spec, request.Resent)) })
}

func (n *gatewayNode) resolve(
	ctx context.Context, sender dispatch.Sender, spec *api.RunSpec, resent bool,
) (*api.RunResult, error) {
	run := &dispatch.Run{Finder: dispatch.Finder{Cluster: n}, Sender: sender, Request: pb.Execute{Spec: spec}, Resent: resent}
	answer, err := run.Resolve(ctx)
	switch executed := answer.Executed; {
	case err != nil:
		return nil, err
	case executed == nil:
		return &api.RunResult{Receipt: answer.End.Receipt}, nil
	case executed.Status == pb.Response_INVALID:
		n.sim.failf("%s is invalid: %s", spec.Id, executed.Error)
		return nil, errors.New(executed.Error)
	case executed.Status == pb.Response_ENDED:
		return &api.RunResult{Receipt: executed.Receipt}, nil
	}
	known, err := run.Recall(forever, spec.Tenant, []string{spec.Id})
	if err != nil {
		return nil, err
	} else if len(known) > 0 {
		if end, accepted, err := run.Despite(forever, spec.Tenant, spec.Id, dispatch.Asker{Owns: n.Owns, Kind: summary.KindOfSpec(spec)}, true); accepted || err != nil {
			return &api.RunResult{Receipt: end.GetReceipt()}, err
		}
	}
	refusal := answer.Executed.Refusal
	return &api.RunResult{Refusal: &api.Refusal{Quota: refusal.Quota, RetryAfterMs: refusal.RetryAfterMs}}, run.CheckRefusal()
}

// operate passes an operator's call on to the leader.
func (n *gatewayNode) operate(request *pb.Request, reply func(*pb.Response, error)) {
	n.Spawn(func() { reply(n.link.Call(n.soon(), n.sim.Bug.unfence(request))) })
}

// Owns implements dispatch.Sender. The client is the operator.
func (*gatewayNode) Owns(string) bool { return true }

// Send implements dispatch.Sender.
func (n *gatewayNode) Send(_ context.Context, request *pb.Execute) (*pb.Executed, error) {
	live := slices.DeleteFunc(slices.Clone(n.sim.workers), func(w *workerNode) bool {
		return !slices.ContainsFunc(n.link.config.Nodes, func(node *pb.Node) bool { return node.Name == w.Name && !node.Lost && !node.Excluded })
	})
	if len(live) == 0 {
		return nil, errors.New("no worker is up")
	}
	worker := world.Pick(n.sim.World, live...)
	if executed, err := callOnce(n.link, worker.Machine, request, worker.execute); err == nil {
		return executed, nil
	}
	return &pb.Executed{Status: pb.Response_FENCED}, nil
}

// Ask implements dispatch.Cluster.
func (n *gatewayNode) Ask(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	response, err := n.link.Call(n.soon(), request)
	if status := response.GetStatus(); status == pb.Response_INVALID || status == pb.Response_REFUSED {
		return nil, errors.New(response.String())
	}
	return response, err
}

// StoredEnd implements dispatch.Cluster.
func (n *gatewayNode) StoredEnd(tenant, id string, index uint64) (*pb.End, uint64, error) {
	return n.link.stores.Receipt(n.soon(), tenant, id, index)
}

// StoredEnds implements dispatch.Cluster.
func (n *gatewayNode) StoredEnds(tenant string, ids []string) ([]string, uint64, error) {
	return n.link.stores.Ended(n.soon(), tenant, ids)
}

// AwaitWorker implements dispatch.Cluster.
func (n *gatewayNode) AwaitWorker(ctx context.Context, name, id string) {
	i := slices.IndexFunc(n.sim.workers, func(w *workerNode) bool { return w.Name == name })
	lost := func(node *pb.Node) bool { return node.Name == name && node.Lost }
	for ctx.Err() == nil && i >= 0 && n.sim.workers[i].Up() && n.sim.workers[i].carrying[id] > 0 && !slices.ContainsFunc(n.link.config.Nodes, lost) {
		n.sim.Sleep(250 * time.Millisecond)
	}
}
