package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/local"
)

// statusTimeout is short, since status is asked most when the cluster does not answer.
const statusTimeout = 5 * time.Second

// nodeStatus adds what only the machine of a local cluster knows.
type nodeStatus struct {
	*api.NodeStatus
	pid int
	dir string
}

func newStatus() *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show the head, and the state of every node and shard",
		Long:    "Show the head, and the state of every node and shard. Exits 1 if no gateway answers.",
		Example: "  branchyard status --json",
		Args:    cobra.NoArgs,
		RunE: cli.Connected(func(c cli.Call) error {
			ctx, cancel := context.WithTimeout(c.Context(), statusTimeout)
			defer cancel()
			cluster, localErr := openLocal()
			isLocal := localErr == nil && os.Getenv("BRANCHYARD_ADDR") == ""
			status, err := &api.Status{}, errors.New("no gateway is running: start one with `branchyard up`")
			if !isLocal || slices.ContainsFunc(cluster.WithRole(identity.Gateway), func(m identity.Member) bool { return cluster.PID(m.Name) != 0 }) {
				status, err = c.Cluster.Status(ctx)
			}
			if err != nil && !isLocal {
				return err
			}
			if !isLocal && status.Note != "" {
				fmt.Fprintln(c.ErrOrStderr(), "branchyard: each sequencer says what it waits for at /healthz, on its HTTP address")
			}
			var nodes []nodeStatus
			for _, node := range status.GetNodes() {
				nodes = append(nodes, nodeStatus{NodeStatus: node})
			}
			if isLocal {
				nodes = localNodes(c.Context(), cluster, status.GetNodes())
			}
			if err != nil {
				status = &api.Status{Note: "no gateway answers"}
			}
			return errors.Join(err, reportStatus(c, status, nodes))
		}),
	}
}

// localNodes asks each process itself, which is fresher than its last heartbeat and works with no leader.
func localNodes(ctx context.Context, cluster *local.Cluster, known []*api.NodeStatus) []nodeStatus {
	nodes := make([]nodeStatus, len(cluster.Members))
	var group sync.WaitGroup
	for i, member := range cluster.Members {
		node := &api.NodeStatus{Name: member.Name, Role: member.Role, Address: member.Address, HttpAddress: member.HTTPAddress}
		if found := slices.IndexFunc(known, func(n *api.NodeStatus) bool { return n.Name == member.Name }); found >= 0 {
			node = known[found]
		}
		node.Zone = cmp.Or(node.Zone, member.Zone)
		nodes[i] = nodeStatus{node, cluster.PID(member.Name), cluster.DataDir(member.Name)}
		group.Go(func() {
			switch health, err := cluster.Health(ctx, member.Name); {
			case nodes[i].pid == 0:
				node.State, node.Leader, node.Note = "down", false, ""
			case err != nil:
				node.State, node.Leader, node.Note = "unknown", false, "its process does not answer"
			case health.Stopping:
				node.State, node.Note = "stopping", health.Note
			case health.Stall != "":
				node.State, node.Note = "stalled", health.Stall
			case !health.Ready:
				node.State, node.Note = "starting", health.Note
			case node.State != "draining":
				node.State = "up"
			}
		})
	}
	group.Wait()
	for _, node := range known {
		if pki.IsJoinedName(node.Name) {
			nodes = append(nodes, nodeStatus{NodeStatus: node})
		}
	}
	return nodes
}

func reportStatus(c cli.Call, status *api.Status, nodes []nodeStatus) error {
	object, listed := cli.Fields(status), make([]map[string]any, len(nodes))
	for i, node := range nodes {
		listed[i] = cli.Fields(node.NodeStatus)
		listed[i]["pid"], listed[i]["dir"] = node.pid, node.dir
	}
	object["nodes"] = listed
	if status.Note != "" {
		object["head"] = nil // only a leader knows it
	}
	return cli.Report(c.Command, object, func(out io.Writer) {
		if status.Note != "" {
			fmt.Fprintf(out, "head: unknown, since %s\n", status.Note)
		} else {
			fmt.Fprintf(out, "head: version %d\n", status.Head)
			printShards(out, status.Shards)
			printArchives(out, status.Archives)
		}
		if len(nodes) > 0 {
			fmt.Fprintln(out)
			cli.Row(out, "NODE", "STATE", "ZONE", "ADDRESS", "HTTP", "NOTE")
		}
		for _, node := range nodes {
			state := node.State
			if node.Leader {
				state += ", leader"
			}
			if node.DiskLow {
				state += ", disk low"
			}
			cli.Row(out, node.Name, state, cmp.Or(node.Zone, "-"), node.Address, node.HttpAddress, node.Note)
		}
		printWarnings(out, status.Warnings)
	})
}

func printShards(out io.Writer, shards []*api.ShardStatus) {
	var replicas, moving int
	var lag uint64
	unheard := map[string]bool{}
	for _, shard := range shards {
		for _, replica := range shard.Replicas {
			if replica.State == "joining" {
				moving++
				continue
			}
			replicas, lag = replicas+1, max(lag, replica.Lag)
			if replica.LagUnknown {
				unheard[replica.Node] = true
			}
		}
	}
	if len(shards) == 0 {
		return
	}
	slowest := "the slowest was " + cli.Count(lag, "version") + " behind"
	if len(unheard) > 0 {
		slowest = "the lag of " + strings.Join(slices.Sorted(maps.Keys(unheard)), ", ") + " is unknown"
	}
	fmt.Fprintf(out, "%s with %s, %d being copied; %s\n",
		cli.Count(len(shards), "shard"), cli.Count(replicas, "replica"), moving, slowest)
}
