package operate

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/sequencer"
)

func openFolder() (*identity.Cluster, error) {
	dir, err := identity.Default()
	if err != nil {
		return nil, err
	}
	return identity.Open(dir)
}

// openCalledFolder is for a command that uses both the folder and a client, which the environment names separately.
func openCalledFolder() (*identity.Cluster, error) {
	cluster, err := openFolder()
	if err != nil {
		return nil, err
	}
	authority, err := cluster.Authority()
	if err != nil {
		return nil, err
	}
	called, err := client.FromEnvironment()
	if err == nil && pki.ClusterOf(called.Token) != authority.Cluster() {
		err = cli.UsageError("the token is of another cluster than the one in %s: make BRANCHYARD_DIR and BRANCHYARD_TOKEN name the same", cluster.Dir)
	}
	return cluster, err
}

// openOperatedFolder is for a command that acts on nodes before its first call that only the operator may make.
func openOperatedFolder(c cli.Call) (*identity.Cluster, error) {
	cluster, err := openCalledFolder()
	if err != nil {
		return nil, err
	}
	caller, err := c.Cluster.Ping(c.Context())
	if err == nil && !caller.Operator {
		err = fmt.Errorf("only the operator may configure the cluster, and the token is that of the tenant %s", caller.Tenant)
	}
	return cluster, err
}

func newNodeAdd() *cobra.Command {
	return &cobra.Command{
		Use:   "add ROLE [HOST[:PORT][@ZONE]]",
		Short: "Add a sequencer, store, gateway or worker while the cluster serves",
		Long: `Add a node. A local cluster starts it at once. For a cluster from init, name its host, copy the
new file there and run "branchyard serve". A new store takes over its part of the shards by itself.
A sequencer is refused if its machine, or its zone of three or more, would then hold a majority of them.
So is the first store of a third zone, while one zone holds that majority.
In a local cluster with zones, the node goes to the zone that has the fewest of its role.`,
		Example: "  branchyard node add worker\n  branchyard node add store s4@east",
		Args:    cobra.RangeArgs(1, 2),
		RunE: cli.Connected(func(c cli.Call) error {
			cluster, err := openCalledFolder()
			if err != nil {
				return err
			}
			if !slices.Contains(identity.Roles, c.Operands[0]) {
				return cli.UsageError("%q is not a role: use one of %v", c.Operands[0], identity.Roles)
			}
			switch hasHost := len(c.Operands) == 2; {
			case cluster.Local && hasHost:
				return cli.UsageError("this cluster's nodes all run on this machine: leave out the host")
			case !cluster.Local && !hasHost:
				return cli.UsageError("name the host of the new %s", c.Operands[0])
			}
			add := addRemote
			if cluster.Local {
				add = addLocal
			}
			member, err := add(c, cluster)
			if err != nil {
				return err
			}
			return cli.Report(c.Command, member, func(out io.Writer) { cli.Row(out, member.Name, member.Address, cluster.SettingsPath(member.Name)) })
		}),
	}
}

func addRemote(c cli.Call, cluster *identity.Cluster) (member identity.Member, err error) {
	if err := cluster.Edit(func() (err error) {
		member, err = addLaterMember(cluster, c.Operands[0], c.Operands[1])
		return err
	}); err != nil {
		return member, err
	}
	warnOfVitalZone(c.ErrOrStderr(), cluster)
	if member.Role == identity.Sequencer {
		fmt.Fprintf(c.ErrOrStderr(), "waiting for %s: serve %s on its machine, without --bootstrap\n", member.Name, cluster.SettingsPath(member.Name))
	}
	return member, seat(c.Context(), cluster, member)
}

func addLaterMember(cluster *identity.Cluster, role, place string) (identity.Member, error) {
	if err := addMember(cluster, role, place); err != nil {
		return identity.Member{}, err
	}
	if err := cluster.InheritZones(); err != nil {
		return identity.Member{}, cli.UsageError("%v", err)
	}
	member := cluster.Members[len(cluster.Members)-1]
	if err := cluster.CheckPlace(member); err != nil {
		return identity.Member{}, cli.UsageError("%v", err)
	}
	return member, nil
}

func addLocal(c cli.Call, _ *identity.Cluster) (identity.Member, error) {
	cluster, err := openLocal()
	if err != nil {
		return identity.Member{}, err
	}
	var member identity.Member
	if err := cluster.Edit(func() (err error) {
		member, err = cluster.Add(c.Operands[0])
		return err
	}); err != nil {
		return member, err
	}
	ctx, cancel := context.WithTimeout(c.Context(), startTimeout)
	defer cancel()
	if _, err := cluster.Launch(member.Name); err != nil {
		return member, err
	}
	if err := seat(ctx, cluster.Cluster, member); err != nil {
		return member, err
	}
	return member, cluster.Start(ctx, member.Name)
}

// seat makes a new sequencer a voter. Every other role joins just by starting.
func seat(ctx context.Context, cluster *identity.Cluster, member identity.Member) error {
	if member.Role != identity.Sequencer {
		return nil
	}
	return withVoters(cluster, func(peers *rpc.Pool, voters []string) error {
		return sequencer.AddVoter(ctx, peers, voters, member.Name, member.Address)
	})
}

// withVoters calls use with the operator's credentials and the sequencers' addresses.
func withVoters(cluster *identity.Cluster, use func(peers *rpc.Pool, voters []string) error) error {
	credentials, err := cluster.Issue(identity.Operator, identity.Operator, "")
	if err != nil {
		return err
	}
	config, err := credentials.Mutual()
	if err != nil {
		return err
	}
	peers := rpc.NewPool(config, nil)
	defer peers.Close()
	var voters []string
	for _, voter := range cluster.WithRole(identity.Sequencer) {
		voters = append(voters, voter.Address)
	}
	return use(peers, voters)
}

func newNodeDrain() *cobra.Command {
	return &cobra.Command{
		Use:     "drain NAME",
		Short:   "Move a store's shards elsewhere, or give a worker no more runs",
		Long:    "Start moving a node's work elsewhere, and return. `node remove` drains too, and waits for it.\nA worker takes runs again once it has restarted. A store stays drained.",
		Example: "  branchyard node drain store-2",
		Args:    cobra.ExactArgs(1),
		RunE: cli.Connected(func(c cli.Call) error {
			status, err := c.Cluster.Status(c.Context())
			if err != nil {
				return err
			}
			for _, node := range status.Nodes {
				if node.Name == c.Operands[0] && node.Role != identity.Store && node.Role != identity.Worker {
					return cli.UsageError("%s is a %s, and only a store or a worker has work to move", node.Name, node.Role)
				}
			}
			return c.Cluster.Configure(c.Context(), &api.ConfigureRequest{DrainNode: c.Operands[0]})
		}),
	}
}

func newNodeRemove() *cobra.Command {
	return &cobra.Command{
		Use:     "remove NAME",
		Short:   "Drain a node and take it out of the cluster for good",
		Long:    "Drain a node, wait until nothing depends on it, and take it out of the cluster. A local node is stopped; its data folder stays.",
		Example: "  branchyard node remove store-2",
		Args:    cobra.ExactArgs(1),
		RunE:    cli.Connected(removeNode),
	}
}

func removeNode(c cli.Call) error {
	cluster, err := openOperatedFolder(c)
	if err != nil {
		return err
	}
	member, err := cluster.Member(c.Operands[0])
	if err != nil {
		return removeJoined(c, err)
	}
	if len(cluster.WithRole(member.Role)) == 1 {
		if err := checkOtherJoined(c, member); err != nil {
			return err
		}
	}
	stop := func(string) error { return nil }
	if cluster.Local {
		running, err := openLocal()
		if err != nil {
			return err
		}
		stop = running.Stop
	}
	if member.Role == identity.Sequencer {
		err = withVoters(cluster, func(peers *rpc.Pool, voters []string) error {
			return sequencer.RemoveVoter(c.Context(), peers, voters, member.Name)
		})
	} else {
		err = drain(c, member)
	}
	if err != nil {
		return err
	}
	if err := stop(member.Name); err != nil {
		return err
	}
	if err := c.Cluster.Configure(c.Context(), &api.ConfigureRequest{RemoveNode: member.Name}); err != nil {
		return err
	}
	return cluster.Edit(func() error {
		cluster.Members = slices.DeleteFunc(cluster.Members, func(m identity.Member) bool { return m.Name == member.Name })
		cluster.Retired = append(cluster.Retired, member.Name)
		warnOfVitalZone(c.ErrOrStderr(), cluster)
		return nil
	})
}

// checkOtherJoined fails unless the cluster has another node of the member's role, which its folder does not list.
func checkOtherJoined(c cli.Call, member identity.Member) error {
	status, err := c.Cluster.Status(c.Context())
	if err != nil {
		return err
	}
	for _, n := range status.Nodes {
		if n.Role == member.Role && pki.IsJoinedName(n.Name) && n.State == "up" {
			return nil
		}
	}
	return fmt.Errorf("%s is the only %s: add another first", member.Name, member.Role)
}

// removeJoined removes a worker that is not in the cluster's folder, or returns unknown.
// One that has been forgotten can still be named, since its key is still good.
func removeJoined(c cli.Call, unknown error) error {
	worker := identity.Member{Name: c.Operands[0], Role: identity.Worker}
	if !pki.IsJoinedName(worker.Name) {
		return unknown
	}
	if err := drain(c, worker); err != nil {
		return err
	}
	return c.Cluster.Configure(c.Context(), &api.ConfigureRequest{RemoveNode: worker.Name})
}

// drain returns when the member holds no shard and no run.
func drain(c cli.Call, member identity.Member) error {
	status, err := c.Cluster.Status(c.Context())
	if err != nil {
		return err
	}
	if status.Note == "" && !slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Name == member.Name }) {
		return nil // it has never joined
	}
	if err := c.Cluster.Configure(c.Context(), &api.ConfigureRequest{DrainNode: member.Name}); err != nil {
		return err
	}
	meter := cli.NewProgress()
	defer meter.End()
	for {
		shards, runs, err := burden(c, member)
		if err != nil || shards+runs == 0 {
			return err
		}
		meter.Show("draining %s: %s and %s left", member.Name, cli.Count(shards, "shard"), cli.Count(runs, "run"))
		if !sleep.For(c.Context(), 500*time.Millisecond) {
			return c.Context().Err()
		}
	}
}

// burden counts what a member still holds. It drains the member again if a restart has ended that.
func burden(c cli.Call, member identity.Member) (shards, runs int, err error) {
	status, err := c.Cluster.Status(c.Context())
	if slices.ContainsFunc(status.GetNodes(), func(n *api.NodeStatus) bool { return n.Name == member.Name && n.State == "up" }) {
		err = c.Cluster.Configure(c.Context(), &api.ConfigureRequest{DrainNode: member.Name})
	}
	if err != nil {
		return 0, 0, err
	}
	for _, shard := range status.Shards {
		if slices.ContainsFunc(shard.Replicas, func(r *api.ReplicaStatus) bool { return r.Node == member.Name }) {
			shards++
		}
	}
	// A draining node gets no new runs, so its own are among the oldest.
	live, err := c.Cluster.Runs(c.Context(), &api.ListRunsRequest{LiveOnly: true, Limit: 100_000})
	for _, run := range live.GetLive() {
		if run.Worker == member.Name {
			runs++
		}
	}
	return shards, runs, err
}
