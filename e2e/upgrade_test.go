package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// upgradeSteps returns the steps of a rolling upgrade, in the changelog's order. Each restarts one node.
func upgradeSteps(c, old *cluster) (steps []func()) {
	upgrade := func(n nodeStatus, paused ...nodeStatus) {
		steps = append(steps, func() {
			c.t.Logf("upgrading %s while %s leads", n.Name, old.leader().Name)
			c.signal(syscall.SIGSTOP, paused...)
			old.ok("node", "stop", n.Name)
			c.signal(syscall.SIGCONT, paused...)
			c.ok("node", "start", n.Name)
			old.awaitWhole()
		})
	}
	for _, n := range old.withRole("store") {
		upgrade(n)
	}
	// The leader can hand over only to the new version, which then leads an old follower.
	followers := old.followers()
	upgrade(followers[0])
	upgrade(old.leader(), followers[1])
	upgrade(followers[1])
	for _, n := range append(old.withRole("worker"), old.withRole("gateway")...) {
		upgrade(n)
	}
	return steps
}

func (c *cluster) head() uint64 {
	c.t.Helper()
	return decode[struct{ Head uint64 }](c.t, c.ok("status", "--json")).Head
}

// The release's own bench is the client and the checker, so its programs are held to the release's promises throughout.
func TestARollingUpgradePassesTheChecker(t *testing.T) {
	c, old := upRelease(t, lastRelease, "--allow-inline")
	for i, step := range upgradeSteps(c, old) {
		flags := [][]string{{"--agents", "inline"}, {"--agents", "inline", "--repair", "0.1"}, {"--rate", "20"}}[i%3]
		before, ended := old.head(), make(chan result, 1)
		go func() {
			ended <- old.try(append([]string{"bench", "scramble", "--json", "--duration", "2s", "--seed", strconv.Itoa(i + 1)}, flags...)...)
		}()
		eventually(t, "the benchmark's runs commit", func() bool { return len(ended) > 0 || old.head() > before+10 })
		step()
		got := <-ended
		if got.code != 0 {
			t.Fatalf("bench exited %d\n%.4000s\n%s", got.code, got.stdout, got.stderr)
		}
		requireEvidence(t, decode[benchReport](t, got.stdout))
	}
	c.bench("scramble", "--duration", "2s", "--rate", "20")
	c.ok("verify")
}

// Shell agents do through the mount what scripted ones do not: rewrite a little of a file, and rename a large one.
func TestARollingUpgradeFailsNoRun(t *testing.T) {
	c, old := upRelease(t, lastRelease)
	const script = `n=$(tail -n 1 page); sed -i "\$s/.*/$((n + 1))/" page; mv large/$n large/$((n + 1)); echo $n >> NEWS`
	old.setPolicy("[[merge]]\npath = \"NEWS\"\nrule = \"append\"\n")
	old.sh("seq 1000 -1 0 > page; mkdir large; seq 30000 > large/0; touch NEWS")
	large := old.ok("cat", "large/0")

	var rewrites atomic.Int64
	var stopping atomic.Bool
	var rewriters sync.WaitGroup
	stop := func() {
		stopping.Store(true)
		rewriters.Wait()
	}
	defer stop()
	for range 2 {
		rewriters.Go(func() {
			for !stopping.Load() && !t.Failed() {
				if got := old.try("run", "--", "sh", "-ec", script); got.code != 0 {
					t.Errorf("a rewrite failed: %+v", got)
				}
				rewrites.Add(1)
			}
		})
	}
	w := newWitness(old)
	for _, step := range upgradeSteps(c, old) {
		step()
		after := rewrites.Load() + 6
		w.awaitCommits()
		if eventually(t, "rewrites commit", func() bool { return t.Failed() || rewrites.Load() > after }); t.Failed() {
			return
		}
	}
	stop()
	w.judge(false)
	for id, code := range w.exitCodes {
		if code != 0 {
			t.Errorf("%s exited %d", id, code)
		}
	}

	count, news := int(rewrites.Load()), ""
	for n := range count {
		news += fmt.Sprintln(n)
	}
	c.prints(news, "cat", "NEWS")
	c.prints(fmt.Sprintln(count), "ls", "large")
	c.prints(large, "cat", fmt.Sprint("large/", count))
	c.sh(fmt.Sprintf("(seq 1000 -1 1; echo %d) | cmp - page", count))
}

func TestTheLastReleaseIsShutOutOnceEveryNodeIsUpgraded(t *testing.T) {
	c, old := upRelease(t, lastRelease, "--stores", "1", "--gateways", "1", "--workers", "2")
	restart := func(with *cluster, node string) {
		c.ok("node", "stop", node)
		with.ok("node", "start", node)
		c.awaitWhole()
	}
	for _, node := range []string{"store-1", "sequencer-1", "sequencer-2", "sequencer-3", "worker-1", "worker-2"} {
		restart(c, node)
	}
	contains(t, c.exits(1, "rotate", "certificates").stderr, "older version")
	restart(old, "worker-2") // until the last step, each can be undone
	restart(c, "worker-2")
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	old.ok("backup", before)
	c.ok("backup", before)
	restart(c, "gateway-1")
	old.sh("touch still-served")
	c.ok("backup", after)
	back := newCluster(t)
	back.program = old.program
	back.ok(append([]string{"up"}, oneOfEach...)...)
	contains(t, back.exits(1, "restore", after).stderr, "has format 3")
	back.ok("restore", before)
	back.ok("down")
	contains(t, old.exits(1, "backup", filepath.Join(t.TempDir(), "backup")).stderr, "older than the cluster")

	for _, node := range []string{"sequencer-1", "worker-2"} {
		data := filepath.Join(c.dir, "data", node)
		eventually(t, node+" marks its folder", func() bool {
			return bytes.Contains(succeeds(os.ReadFile(filepath.Join(data, "OWNER")))(t), []byte("release 0.7"))
		})
		c.ok("node", "stop", node)
		contains(t, old.exits(1, "node", "start", node).stderr, "release 0.7 or later")

		if err := os.RemoveAll(data); err != nil {
			t.Fatal(err)
		}
		late := old.command(t.Context(), "node", "start", node)
		if err := late.Start(); err != nil {
			t.Fatal(err)
		}
		eventually(t, node+" is refused with an empty folder", func() bool {
			log := succeeds(os.ReadFile(filepath.Join(c.dir, "logs", node+".log")))(t)
			return strings.Contains(c.try("status").stdout+string(log), "older version than the cluster allows")
		})
		_ = late.Process.Kill() // it would wait for the node to serve
		_ = late.Wait()
		c.sh("touch " + node)
		c.ok("node", "stop", "--kill", node)
	}
}

func TestWhatAnOldNodeWouldPassOverWaitsForTheUpgrade(t *testing.T) {
	c, _ := upRelease(t, lastRelease, oneOfEach...)
	const prelude = pythonRaises + `
from branchyard.cluster import Cluster, ClusterError
cluster, request = Cluster.from_environment(), {"tenant": {"name": "red", "requiredCheck": ["true"], "checkBatch": 4}}
`
	for _, node := range []string{"store-1", "sequencer-1", "gateway-1", "worker-1"} {
		if node == "worker-1" {
			c.python(prelude + `raises(ClusterError, cluster.call, "SetTenant", request)`)
			contains(t, c.try("retain", "--age", "30d").stderr, "until every node is upgraded")
			for _, queues := range []string{"--queue=false", "--queue"} {
				contains(t, c.try("run", queues, "--mend", "--repair", "true", "--", "true").stderr, "until every node has")
			}
		}
		c.ok("node", "stop", node)
		c.ok("node", "start", node)
	}
	c.python(prelude + `assert cluster.call("SetTenant", request)["checkBatch"] == 4`)
	eventually(t, "a run may ask to mend", func() bool { return c.try("run", "--mend", "--repair", "true", "--", "true").code == 0 })
}
