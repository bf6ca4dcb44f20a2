package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// gatewayPatience is how long a gateway waits for the rest of the cluster.
const gatewayPatience = 5 * time.Second

// gatewayNode runs package dispatch, and is its ports. It goes on with a call whose client has given up.
type gatewayNode struct {
	*world.Machine
	sim  *simulation
	link *link
}

func (s *simulation) addGateway() {
	n := &gatewayNode{sim: s}
	n.Machine = s.addMachine(identity.Gateway, len(s.gateways), func() error {
		n.link = s.startLink(n.Machine, identity.Gateway, func(beat *pb.Heartbeat) { beat.Ready = true })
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
	n.Spawn(func() { reply(n.resolve(request.Spec, request.Resent)) })
}

func (n *gatewayNode) resolve(spec *api.RunSpec, resent bool) (*api.RunResult, error) {
	run := &dispatch.Run{Finder: dispatch.Finder{Cluster: n}, Sender: n, Request: pb.Execute{Spec: spec}, Resent: resent}
	answer, err := run.Resolve(forever)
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
		if end, accepted, err := run.Despite(forever, spec.Tenant, spec.Id, n.Owns, true); accepted || err != nil {
			return &api.RunResult{Receipt: end.GetReceipt()}, err
		}
	}
	refusal := answer.Executed.Refusal
	return &api.RunResult{Refusal: &api.Refusal{Quota: refusal.Quota, RetryAfterMs: refusal.RetryAfterMs}}, run.CheckRefusal()
}

// operate passes an operator's call on to the leader.
func (n *gatewayNode) operate(request *pb.Request, reply func(*pb.Response, error)) {
	n.Spawn(func() { reply(n.link.call(n.soon(), n.sim.Bug.unfence(request))) })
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
func (n *gatewayNode) Ask(_ context.Context, request *pb.Request) (*pb.Response, error) {
	response, err := n.link.call(n.soon(), request)
	if status := response.GetStatus(); status == pb.Response_INVALID || status == pb.Response_REFUSED {
		return nil, errors.New(response.String())
	}
	return response, err
}

// StoredEnd implements dispatch.Cluster.
func (n *gatewayNode) StoredEnd(_, id string, index uint64) (*pb.End, uint64, error) {
	reply, err := n.link.at(0).receipt(n.soon(), id, index)
	return reply.GetEnd(), reply.GetIndex(), err
}

// StoredEnds implements dispatch.Cluster, for ids of one shard.
func (n *gatewayNode) StoredEnds(_ string, ids []string) ([]string, uint64, error) {
	shard := storeapi.ShardOf(pb.Space_CONTEXT, ids[0], n.sim.shape.shards)
	reply, err := ask(n.soon(), n.link.at(0), shard, (*replica.Replica).Ended, &pb.EndedRequest{Runs: ids})
	return reply.GetRuns(), reply.GetIndex(), err
}

// AwaitWorker implements dispatch.Cluster.
func (n *gatewayNode) AwaitWorker(_ context.Context, name, id string) {
	i := slices.IndexFunc(n.sim.workers, func(w *workerNode) bool { return w.Name == name })
	lost := func(node *pb.Node) bool { return node.Name == name && node.Lost }
	for i >= 0 && n.sim.workers[i].Up() && n.sim.workers[i].carrying[id] > 0 && !slices.ContainsFunc(n.link.config.Nodes, lost) {
		n.sim.Sleep(250 * time.Millisecond)
	}
}
