package e2e

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (c *cluster) joinCommand(token string, flags ...string) []string {
	gateways := strings.Join(succeeds(identity.Open(c.dir))(c.t).Gateways(), ",")
	return append([]string{"serve", "--join", gateways, "--token", token}, flags...)
}

func (c *cluster) joinedWorkers() []nodeStatus {
	return slices.DeleteFunc(c.nodes(), func(n nodeStatus) bool { return !pki.IsJoinedName(n.Name) })
}

// join starts a worker that knows nothing of the cluster's folder, and returns once it serves.
func (c *cluster) join(token, cache string) (process *exec.Cmd, name string) {
	c.t.Helper()
	serving := func() []nodeStatus {
		return slices.DeleteFunc(c.joinedWorkers(), func(n nodeStatus) bool { return n.State != "up" })
	}
	before := serving()
	process = c.command(c.t.Context(), c.joinCommand(token)...)
	process.Env = append(slices.Clone(c.env), "BRANCHYARD_DIR=/nowhere", "XDG_CACHE_HOME="+cache)
	if err := process.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = process.Wait() }) // the test's context has killed it
	eventually(c.t, "a worker joins", func() bool {
		for _, n := range serving() {
			if !slices.ContainsFunc(before, func(old nodeStatus) bool { return old.Name == n.Name }) {
				name = n.Name
			}
		}
		return name != ""
	})
	return process, name
}

// askStore returns what a store answers to a node's credentials.
func (c *cluster) askStore(credentials pki.Credentials) error {
	peers := rpc.NewPool(succeeds(credentials.Mutual())(c.t), nil)
	defer peers.Close()
	store := succeeds(succeeds(identity.Open(c.dir))(c.t).Member("store-1"))(c.t)
	_, err := storeapi.State.Call(c.t.Context(), peers.To(store.Address), &pb.StateRequest{})
	return err
}

func (c *cluster) credentialsOf(node string) pki.Credentials {
	return succeeds(identity.ReadSettings(filepath.Join(c.dir, "nodes", node+".json")))(c.t).Credentials
}

func TestTheFirstWorkerCanBeRemovedOnceAnotherHasJoined(t *testing.T) {
	c := upSmall(t)
	contains(t, c.exits(1, "node", "remove", "worker-1").stderr, "the only worker")
	_, joined := c.join(strings.TrimSpace(c.ok("node", "token")), t.TempDir())
	c.ok("node", "remove", "worker-1")
	contains(t, c.try("node", "remove", joined).stderr, "the only worker")
	c.ok("down")
	c.ok("up")
	if got := c.run("echo hello > greeting"); got.Worker != joined || got.Version == 0 {
		t.Errorf("a run ended %v", got)
	}
}

func TestWorkersJoinWithATokenAndAreForgotten(t *testing.T) {
	c := up(t, "--workers", "1")
	token, cache := strings.TrimSpace(c.ok("node", "token")), t.TempDir()
	first, gone := c.join(token, cache)
	_, stays := c.join(token, cache)
	c.ok("node", "drain", "worker-1")
	if err := first.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	if got := c.run("echo hello > greeting"); got.Worker != stays || got.Version == 0 {
		t.Errorf("a run ended %v", got)
	}
	eventually(t, "the worker is forgotten", func() bool { return len(c.joinedWorkers()) == 1 })
	if _, again := c.join(token, cache); again != gone {
		t.Errorf("the folder of %s came back as %s", gone, again)
	}

	c.ok("node", "remove", gone)
	joiner := &cluster{t, c.dir, append(slices.Clone(c.env), "BRANCHYARD_TOKEN="+token), c.program}
	contains(t, joiner.try("ls").stderr, "not the cluster's")
	contains(t, c.try(c.joinCommand(c.read(filepath.Join(c.dir, "admin.token")), "--data", t.TempDir())...).stderr, "not a join token")
	c.ok("node", "revoke", token)
	contains(t, c.try(c.joinCommand(token, "--data", t.TempDir())...).stderr, "not a join token")
	if got := c.run("echo again > greeting"); got.Worker != stays || got.Version == 0 {
		t.Errorf("once its token was revoked, a run ended %v", got)
	}
}

func TestARemovedNodesKeyOpensNothingEvenWithNoLeader(t *testing.T) {
	c := up(t, "--sequencers", "1")
	removed := c.credentialsOf("worker-2")
	if err := c.askStore(removed); err != nil {
		t.Fatal(err)
	}
	c.ok("node", "remove", "worker-2")
	refused := func() bool {
		err := c.askStore(removed)
		return err != nil && strings.Contains(err.Error(), "worker-2 was removed")
	}
	eventually(t, "a store refuses the key", refused)

	c.ok("down")
	starting := c.command(t.Context(), "node", "start", "store-1") // it does not return without a leader
	if err := starting.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = starting.Wait() })
	eventually(t, "the store refuses it after a restart", refused)
}

func TestCredentialsRotateWhileCommitsFlow(t *testing.T) {
	c := up(t)
	oldKey, oldJoin := c.credentialsOf("worker-1"), strings.TrimSpace(c.ok("node", "token"))
	c.ok("tenant", "set", "red")
	w := newWitness(c.as("default"))
	red := c.as("red")
	oldOperator := &cluster{t, c.dir, append(slices.Clone(c.env), "BRANCHYARD_TOKEN="+c.read(filepath.Join(c.dir, "admin.token"))), c.program}

	c.ok("rotate", "token")
	contains(t, oldOperator.try("tenant", "list").stderr, "revoked")
	joined, name := c.join(oldJoin, t.TempDir())
	contains(t, c.exits(1, "rotate", "certificates").stderr, name)
	w.awaitCommits()
	c.ok("node", "remove", name)
	_ = joined.Process.Kill()
	c.ok("rotate", "certificates", "--finish")

	eventually(t, "a store refuses the old certificate", func() bool {
		err := c.askStore(oldKey)
		return err != nil && strings.Contains(err.Error(), "retired")
	})
	contains(t, c.try(c.joinCommand(oldJoin, "--data", t.TempDir())...).stderr, "not a join token")
	c.join(strings.TrimSpace(c.ok("node", "token")), t.TempDir())
	w.awaitCommits()
	red.sh("echo > red")
	c.as("red").sh("echo again > red")
	w.c = c // it verifies as the operator
	w.judge(false)
}
