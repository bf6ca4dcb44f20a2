package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// A witness keeps runs coming while nodes fail, and afterwards holds the cluster to every answer that it gave.
// Each run writes a file of its own in two folders, and adds 1 to a counter.
type witness struct {
	c         *cluster
	sent      atomic.Int64
	newest    atomic.Int64 // the number of the newest run to have committed
	stopping  atomic.Bool
	clients   sync.WaitGroup
	mutex     sync.Mutex
	exitCodes map[string]int // by run
}

func newWitness(c *cluster) *witness {
	w := &witness{c: c, exitCodes: map[string]int{}}
	for range 3 {
		w.clients.Go(func() {
			for !w.stopping.Load() {
				number := w.sent.Add(1)
				id := fmt.Sprint("run-", number)
				script := "mkdir -p left right; yes $0 | head -c 20000 > left/$0; echo $0 > right/$0; branchyard counter add witnessed 1"
				code := c.try("run", "--id", id, "--", "sh", "-ec", script, id).code
				w.mutex.Lock()
				if w.exitCodes[id] = code; code == 0 {
					w.newest.Store(max(w.newest.Load(), number))
				}
				w.mutex.Unlock()
			}
		})
	}
	c.t.Cleanup(func() { w.stopping.Store(true) })
	w.awaitCommits()
	return w
}

// awaitCommits waits until runs that are sent from now on commit.
func (w *witness) awaitCommits() {
	w.c.t.Helper()
	after := w.sent.Load() + 6
	eventually(w.c.t, "runs commit", func() bool { return w.newest.Load() > after })
}

// judge ends the load and checks the workspace. Only if workers failed may a run have been killed.
func (w *witness) judge(workersFailed bool) {
	c := w.c
	c.t.Helper()
	w.awaitCommits()
	w.stopping.Store(true)
	w.clients.Wait()
	c.awaitWhole()
	var landed []string
	for id, code := range w.exitCodes {
		if code != 0 && code != 3 && code != 4 {
			// The client was not told, or the run aborted.
			if got := c.try("receipt", id, "--wait", "--json"); got.stdout != "" && got.code != 2 {
				code = map[string]int{api.Committed: 0, api.Aborted: 1, api.Killed: 3}[cmp.Or(decode[*api.Receipt](c.t, got.stdout).Outcome, api.Aborted)]
				if code == 1 {
					c.t.Errorf("%s: %s", id, got.stdout)
				}
			}
		}
		if code == 0 {
			landed = append(landed, id)
		} else if code == 3 && !workersFailed {
			c.t.Errorf("%s was killed, though no worker failed: %v", id, c.receipt(id))
		}
	}
	slices.Sort(landed)
	c.prints(strings.Join(landed, "\n")+"\n", "ls", "left")
	c.prints(strings.Join(landed, "\n")+"\n", "ls", "right")
	c.prints(fmt.Sprintln(len(landed)), "counter", "get", "witnessed")
	c.ok("verify")
}

// awaitWhole waits until every node is up.
func (c *cluster) awaitWhole() {
	c.t.Helper()
	c.awaitNodes("every node is up", func(nodes []nodeStatus) bool {
		return !slices.ContainsFunc(nodes, func(n nodeStatus) bool { return n.State != "up" })
	})
}

func (c *cluster) awaitNodes(what string, holds func([]nodeStatus) bool) {
	c.t.Helper()
	eventually(c.t, what, func() bool {
		got := c.try("status", "--json")
		return got.code == 0 && holds(decode[struct{ Nodes []nodeStatus }](c.t, got.stdout).Nodes)
	})
}

func (c *cluster) withRole(role string) []nodeStatus {
	c.t.Helper()
	return slices.DeleteFunc(c.nodes(), func(n nodeStatus) bool { return n.Role != role })
}

func (c *cluster) followers() []nodeStatus {
	c.t.Helper()
	leader := c.leader()
	return slices.DeleteFunc(c.withRole("sequencer"), func(n nodeStatus) bool { return n.Name == leader.Name })
}

func (c *cluster) signal(signal syscall.Signal, nodes ...nodeStatus) {
	c.t.Helper()
	for _, node := range nodes {
		if node.PID <= 0 {
			c.t.Fatalf("%s is not running", node.Name)
		}
		c.must(syscall.Kill(node.PID, signal))
	}
}

// kill ends nodes at one moment, and returns once they are gone.
func (c *cluster) kill(nodes ...nodeStatus) {
	c.t.Helper()
	c.signal(syscall.SIGKILL, nodes...)
	for _, node := range nodes {
		c.ok("node", "stop", "--kill", node.Name)
	}
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// A gate holds an agent, which runs its script, until the test opens it.
type gate string

var gates atomic.Int64

func newGate() gate { return gate(fmt.Sprintf("600.%07d%04d", os.Getpid(), gates.Add(1))) }

func (g gate) script() string { return "sleep " + string(g) + " || true" }

// await returns the id of the agent's sleeping process.
func (g gate) await(t *testing.T) (pid int) {
	t.Helper()
	eventually(t, "the agent reaches its gate", func() bool {
		paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		for _, path := range paths {
			if line, _ := os.ReadFile(path); bytes.Equal(line, []byte("sleep\x00"+g+"\x00")) {
				pid, _ = strconv.Atoi(filepath.Base(filepath.Dir(path)))
			}
		}
		return pid > 0
	})
	return pid
}

func (g gate) open(t *testing.T) {
	t.Helper()
	if err := syscall.Kill(g.await(t), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
}

// stagedBytes returns how much a store has staged since it started.
func (c *cluster) stagedBytes(node nodeStatus) float64 {
	c.t.Helper()
	return c.metric(node, "branchyard_store_staged_bytes_total")
}

func (c *cluster) metric(node nodeStatus, name string) (value float64) {
	c.t.Helper()
	response, err := http.Get("http://" + node.HTTPAddress + "/metrics")
	c.must(err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	c.must(err)
	_, rest, _ := strings.Cut(string(page), "\n"+name+" ")
	_, err = fmt.Sscan(rest, &value)
	c.must(err)
	return value
}
