package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestEveryNodeDiesAndOneLosesItsDisk(t *testing.T) {
	t.Parallel()
	for _, sequencers := range []string{"3", "5"} {
		for _, disk := range []string{"old", "empty"} {
			t.Run(sequencers+" sequencers, "+disk+" disk", func(t *testing.T) {
				c := up(t, "--sequencers", sequencers)
				w := newWitness(c)
				for _, victim := range []nodeStatus{c.leader(), c.withRole("store")[0]} {
					old := t.TempDir()
					if disk == "old" {
						c.ok("node", "stop", "--kill", victim.Name)
						c.must(os.CopyFS(old, os.DirFS(victim.Dir)))
						c.ok("node", "start", victim.Name)
					}
					// With as many of its kind down as may be, the victim is in every quorum from here on.
					peers := slices.DeleteFunc(c.withRole(victim.Role), func(n nodeStatus) bool { return n.Name == victim.Name })
					c.kill(peers[:len(peers)/2]...)
					w.awaitCommits()
					c.kill(slices.DeleteFunc(c.nodes(), func(n nodeStatus) bool { return n.PID == 0 })...)
					c.must(errors.Join(os.RemoveAll(victim.Dir), os.CopyFS(victim.Dir, os.DirFS(old))))
					c.ok("up")
					w.awaitCommits()
				}
				w.judge(true)
			})
		}
	}
}

func TestASpareTakesOverFromADeadStore(t *testing.T) {
	c := up(t, "--stores", "4")
	w := newWitness(c)
	stores := c.withRole("store")
	c.kill(stores[0])
	eventually(t, "every shard has three other replicas", func() bool {
		type replica struct{ Node, State string }
		type shard struct{ Replicas []replica }
		return !slices.ContainsFunc(decode[struct{ Shards []shard }](t, c.ok("status", "--json")).Shards, func(s shard) bool {
			return len(s.Replicas) != 3 || slices.ContainsFunc(s.Replicas, func(r replica) bool { return r.Node == stores[0].Name || r.State != "serving" })
		})
	})
	// The cluster can bear another loss, and the first store's return with shards that are no longer its own.
	c.kill(stores[1])
	c.must(os.RemoveAll(stores[1].Dir))
	w.awaitCommits()
	c.ok("up")
	w.judge(false)
}

func TestAWorkerThatWakesAfterItsLeaseCommitsNothing(t *testing.T) {
	c := up(t, "--workers", "1")
	w, held, worker := newWitness(c), newGate(), c.withRole("worker")[0]
	c.ok("run", "--detach", "--id", "late", "--", "sh", "-c", "echo x > late; "+held.script())
	held.await(t)
	c.signal(syscall.SIGSTOP, worker)
	held.open(t) // so the agent has exited 0 by the time that the worker wakes
	receipt := c.receipt("late")
	c.signal(syscall.SIGCONT, worker)
	w.judge(true)
	if again := c.receipt("late"); receipt.Reason != api.ReasonWorkerLost || !again.EqualVT(receipt) {
		t.Errorf("the receipt was %v, and is now %v", receipt, again)
	}
	c.prints("left/\nright/\n", "ls")
}

func TestUpAfterOtherProgramsTookEveryPort(t *testing.T) {
	c := up(t)
	c.put("early", "kept\n")
	c.ok("down")
	settings, err := os.ReadFile(filepath.Join(c.dir, "cluster.json"))
	c.must(err)
	members := decode[struct {
		Members []struct {
			Address     string
			HTTPAddress string `json:"http_address"`
		}
	}](t, string(settings)).Members
	if len(members) != 10 {
		t.Fatalf("the members are %v", members)
	}
	for _, member := range members {
		for _, address := range []string{member.Address, member.HTTPAddress} {
			// It accepts connections and says nothing. If listening fails, another test has the port, which does as well.
			if squatter, err := net.Listen("tcp", address); err == nil {
				t.Cleanup(func() { squatter.Close() })
			}
		}
	}
	c.ok("up")
	c.prints("kept\n", "cat", "early")
	w := newWitness(c)
	c.kill(c.leader())
	w.awaitCommits()
	c.ok("up")
	w.judge(false)
}

// A commit is held at a step by pausing the nodes that the next step needs.
func TestAWideCommitIsWholeWhoeverDiesAtAnyStep(t *testing.T) {
	t.Parallel()
	const files = 800
	// stagedBy returns once a store has synced some bodies since release was called.
	stagedBy := func(c *cluster, store nodeStatus, release func()) {
		before := c.stagedBytes(store)
		release()
		eventually(c.t, store.Name+" stages the commit", func() bool { return c.stagedBytes(store) > before })
	}
	// A step lets the agent exit, and returns the nodes that it has left paused.
	steps := map[string]func(c *cluster, id string, exit func()) []nodeStatus{
		"running": nil,
		"staged on one store": func(c *cluster, _ string, exit func()) []nodeStatus {
			stores := c.withRole("store")
			c.signal(syscall.SIGSTOP, stores[1:]...)
			stagedBy(c, stores[0], exit)
			return stores[1:]
		},
		"staged and not logged": func(c *cluster, _ string, exit func()) []nodeStatus {
			stores, followers := c.withRole("store"), c.followers()
			before := c.stagedBytes(stores[1])
			c.signal(syscall.SIGSTOP, stores[1:]...)
			stagedBy(c, stores[0], exit)
			c.signal(syscall.SIGSTOP, followers...)
			c.signal(syscall.SIGCONT, stores[1:]...)
			eventually(c.t, "a majority stages the commit", func() bool { return c.stagedBytes(stores[1]) > before })
			return followers
		},
		"logged and not applied everywhere": func(c *cluster, id string, exit func()) []nodeStatus {
			store := c.withRole("store")[2:]
			c.signal(syscall.SIGSTOP, store...)
			exit()
			c.ok("receipt", id, "--wait")
			return store
		},
	}
	for name, step := range steps {
		t.Run(name, func(t *testing.T) {
			c := up(t, "--workers", "1")
			current := 0
			for round, role := range []string{"worker", "leader", "follower", "store", "gateway", "all"} {
				round++
				id, held := fmt.Sprint("wide-", round), newGate()
				// Each file changes too much to travel in the log.
				script := fmt.Sprintf(`[ -d w0 ] || mkdir $(seq -f w%%g 0 39); for i in $(seq %d); do echo %d $i %s > w$((i%%40))/$i; done; %s`,
					files, round, strings.Repeat(fmt.Sprint(round), 1000), held.script())
				// A restart would write the same files, and so hide any that the lost attempt left.
				c.ok("run", "--detach", "--max-attempts", "1", "--id", id, "--", "sh", "-ec", script)
				held.await(t)
				victims := map[string][]nodeStatus{
					"leader": {c.leader()}, "follower": c.followers()[:1], "store": c.withRole("store")[:1], "gateway": c.withRole("gateway"), "worker": c.withRole("worker"), "all": c.nodes(),
				}[role]
				var paused []nodeStatus
				if step != nil {
					paused = step(c, id, func() { held.open(t) })
				}
				c.kill(victims...)
				c.signal(syscall.SIGCONT, slices.DeleteFunc(paused, func(n nodeStatus) bool {
					return slices.ContainsFunc(victims, func(victim nodeStatus) bool { return victim.Name == n.Name })
				})...)
				workerDied := role == "worker" || role == "all"
				if step == nil && !workerDied {
					held.open(t)
				}
				c.ok("up")
				if receipt := c.receipt(id); receipt.Outcome == api.Committed {
					current = round
				} else if !workerDied || receipt.Reason != api.ReasonWorkerLost || name == "logged and not applied everywhere" {
					t.Fatalf("after the death of the %s: %v", role, receipt)
				}
				want := map[bool]string{true: fmt.Sprintf("%d %d\n", files, current)}[current > 0]
				c.prints(want, "run", "--", "sh", "-c", `cat w*/* 2>/dev/null | awk '{count[$1]++} END {for (round in count) print count[round], round}'`)
			}
			c.ok("verify")
		})
	}
}
