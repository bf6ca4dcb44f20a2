package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// statusPatience is short, since status is what an operator asks when nothing else answers.
const statusPatience = 2 * time.Second

func (g *gateway) GetStatus(ctx context.Context, _ *api.Empty) (*api.Status, error) {
	who, status := callerOf(ctx), &api.Status{}
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	inspected, err := g.inspect(ctx, "", &pb.Inspect{Nodes: who.operator})
	if err != nil {
		status.Note = g.node.Name + " cannot reach a leading sequencer"
		inspected = &pb.Response{Config: g.link.Config(), Use: g.link.Use()}
	}
	config := inspected.Config
	status.Head = inspected.Head
	describeRetention(config, status)

	use := map[string]*pb.TenantUse{}
	for _, used := range inspected.Use {
		use[used.Tenant] = used
	}
	for _, tenant := range config.GetTenants() {
		if used := use[tenant.Name]; who.owns(tenant.Name) {
			status.Tenants = append(status.Tenants, &api.TenantStatus{
				Name: tenant.Name, Weight: max(tenant.Weight, 1), Paused: tenant.Paused,
				LiveRuns: used.GetLiveRuns(), Commits: used.GetCommits(), CommitCost: used.GetCommitCost(), CpuUs: used.GetCpuUs(),
				Bytes: used.GetBytes(), Refused: used.GetRefused(), CommittedBytes: used.GetCommittedBytes(),
			})
		}
	}
	if !who.operator {
		return status, nil
	}

	status.Archives = g.Lags(ctx, inspected)
	beats := map[string]*pb.Heartbeat{}
	for _, beat := range inspected.Heartbeats {
		beats[beat.Node.GetName()] = beat
	}
	for _, n := range config.GetNodes() {
		beat := beats[n.Name]
		status.Nodes = append(status.Nodes, &api.NodeStatus{
			Name: n.Name, Role: n.Role, Address: n.Address, HttpAddress: n.HttpAddress, State: nodeState(n, beat),
			Leader: status.Note == "" && n.Address == g.link.Leader(),
			Note:   cmp.Or(n.Stall, beat.GetNote()), CpuUs: beat.GetCpuUs(), DiskLow: beat.GetDiskLow(), Zone: n.Zone, Cores: n.Cores,
		})
	}
	status.Warnings = warningsOf(config, beats)
	g.markExited(ctx, status.Nodes)
	slices.SortFunc(status.Nodes, func(a, b *api.NodeStatus) int {
		return cmp.Or(slices.Index(identity.Roles, a.Role)-slices.Index(identity.Roles, b.Role), len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name))
	})
	for number, shard := range config.GetShards() {
		status.Shards = append(status.Shards, shardStatus(uint32(number), shard, beats, inspected.Head))
	}
	return status, nil
}

// markExited corrects the state of the nodes that have died since their last heartbeat.
func (g *gateway) markExited(ctx context.Context, nodes []*api.NodeStatus) {
	var knocks sync.WaitGroup
	for _, n := range nodes {
		knocks.Go(func() {
			if n.State == "up" && n.Name != g.node.Name && g.node.Peers.To(n.Address).Gone(ctx) {
				n.State, n.Note = "unknown", "its process does not answer"
			}
		})
	}
	knocks.Wait()
}

func nodeState(n *pb.Node, beat *pb.Heartbeat) string {
	switch {
	case n.Lost:
		return "down"
	case n.Stopping || beat.GetStopping():
		return "stopping"
	case beat == nil:
		return "unknown"
	case n.Stall != "":
		return "stalled"
	case n.Draining:
		return "draining"
	case !beat.Ready:
		return "starting"
	}
	return "up"
}

func shardStatus(number uint32, shard *pb.Shard, beats map[string]*pb.Heartbeat, head uint64) *api.ShardStatus {
	status := &api.ShardStatus{Shard: number}
	add := func(state string, names []string) {
		for _, name := range names {
			replica := &api.ReplicaStatus{Node: name, State: state}
			for _, progress := range beats[name].GetShards() {
				if progress.Shard == number {
					replica.AppliedVersion = progress.AppliedVersion
				}
			}
			if replica.LagUnknown = beats[name] == nil; !replica.LagUnknown {
				replica.Lag = head - min(head, replica.AppliedVersion)
			}
			status.Replicas = append(status.Replicas, replica)
		}
	}
	add("serving", shard.Replicas)
	add("joining", shard.Joining)
	add("leaving", shard.Leaving)
	return status
}
