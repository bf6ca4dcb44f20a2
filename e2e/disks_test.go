package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// onSmallDisks moves the nodes of a role to a file system each, and returns the nodes.
func (c *cluster) onSmallDisks(role string) []nodeStatus {
	c.t.Helper()
	nodes := c.withRole(role)
	c.ok("down")
	for _, node := range nodes {
		saved := c.t.TempDir()
		c.must(os.CopyFS(saved, os.DirFS(node.Dir)))
		if err := syscall.Mount("tmpfs", node.Dir, "tmpfs", 0, "size=128m,mode=700"); errors.Is(err, syscall.EPERM) {
			c.t.Skip("mounting a small disk needs root")
		} else {
			c.must(err)
		}
		c.t.Cleanup(func() {
			c.try("down")
			c.must(syscall.Unmount(node.Dir, syscall.MNT_DETACH))
		})
		c.must(os.CopyFS(node.Dir, os.DirFS(saved)))
	}
	c.ok("up")
	return c.withRole(role)
}

// fill takes every free byte of the nodes' disks, and returns the function that gives them back.
func (c *cluster) fill(nodes ...nodeStatus) (free func()) {
	c.t.Helper()
	var fillers []*os.File
	for _, node := range nodes {
		filler, err := os.CreateTemp(node.Dir, "filler")
		c.must(errors.Join(err, os.Remove(filler.Name())))
		for block := make([]byte, 1<<20); err == nil; {
			_, err = filler.Write(block)
		}
		if !errors.Is(err, syscall.ENOSPC) {
			c.t.Fatal(err)
		}
		fillers = append(fillers, filler)
	}
	return func() {
		for _, filler := range fillers {
			// Closing alone frees nothing while a child that another test is starting has a copy of the descriptor.
			c.must(errors.Join(filler.Truncate(0), filler.Close()))
		}
	}
}

// awaitRefusal waits until new runs are refused for a quota.
func (c *cluster) awaitRefusal(quota string) {
	c.t.Helper()
	eventually(c.t, "runs are refused for "+quota, func() bool {
		got := c.try("run", "--detach", "--", "true")
		return got.code == 4 && strings.Contains(got.stderr, quota) && strings.Contains(got.stderr, "full")
	})
}

func (c *cluster) assertNoRestart(nodes []nodeStatus) {
	c.t.Helper()
	for i, now := range c.withRole(nodes[0].Role) {
		if now.PID != nodes[i].PID {
			c.t.Errorf("%s did not outlive its full disk", now.Name)
		}
	}
}

func TestFullDisksBringBackpressureUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	for role, quota := range map[string]string{"sequencer": "disk", "store": "disk", "worker": api.QuotaWorkerDisk} {
		t.Run(role, func(t *testing.T) {
			c := up(t)
			nodes := c.onSmallDisks(role)
			w := newWitness(c)
			freeFirst := c.fill(nodes[0])
			c.awaitNodes("status shows the full disk", func(nodes []nodeStatus) bool {
				return slices.ContainsFunc(nodes, func(n nodeStatus) bool { return n.DiskLow })
			})
			for i := range 4 {
				c.sh(fmt.Sprint("head -c 1000000 /dev/urandom > large", i))
			}
			freeRest := c.fill(nodes[1:]...)
			c.awaitRefusal(quota)
			c.ok("cat", "large0")
			freeFirst()
			freeRest()
			w.judge(false)
			c.assertNoRestart(nodes)
		})
	}
}

func TestAWorkerWhoseDiskHasJustFilledTakesNoRun(t *testing.T) {
	c := up(t, "--workers", "1")
	nodes := c.onSmallDisks("worker")
	for range 5 { // a heartbeat may come between the filling and the run
		free := c.fill(nodes...)
		contains(t, c.exits(4, "run", "--", "sh", "-ec", "head -c 1000000 /dev/urandom > large").stderr, api.QuotaWorkerDisk)
		free()
		eventually(t, "runs commit again", func() bool { return c.try("run", "--", "true").code == 0 })
	}
}

func TestDisksStayFullThroughACrash(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"sequencer", "store"} {
		t.Run(role, func(t *testing.T) {
			c := up(t)
			nodes := c.onSmallDisks(role)
			w := newWitness(c)
			c.signal(syscall.SIGSTOP, nodes...)
			free := c.fill(nodes...)
			c.signal(syscall.SIGCONT, nodes...)
			c.awaitRefusal("disk")
			c.kill(nodes...)
			freeMore := c.fill(nodes...)
			started := make(chan result)
			go func() { started <- c.try("up") }()
			for _, node := range nodes {
				eventually(t, node.Name+" says that it waits", func() bool {
					log, _ := os.ReadFile(filepath.Join(c.dir, "logs", node.Name+".log"))
					return strings.Contains(string(log[strings.LastIndex(string(log), `"starting"`):]), "waiting for room")
				})
			}
			free()
			freeMore()
			if got := <-started; got.code != 0 {
				t.Fatalf("up: %+v", got)
			}
			w.judge(false)
		})
	}
}

func TestAGatewayWithAFullDiskRefusesOnlyLargeFiles(t *testing.T) {
	c := up(t)
	nodes := c.onSmallDisks("gateway")
	w, free := newWitness(c), c.fill(nodes...)
	large := writeFiles(t, "large", strings.Repeat("0123456789", 4<<20), "small", "x")
	got := c.try("import", large)
	contains(t, got.stderr, "no space left")
	w.awaitCommits()
	c.prints("left/\nright/\n", "ls")
	free()
	c.ok("import", large)
	w.judge(false)
	c.assertNoRestart(nodes)
}

// tamperWithSyncs has the kernel answer a node's syncs as a faulty disk would, until the function that it returns is called.
func (c *cluster) tamperWithSyncs(node nodeStatus, how string) (mend func()) {
	c.t.Helper()
	if _, err := exec.LookPath("strace"); err != nil || os.Getuid() != 0 {
		c.t.Skip("a faulty disk needs strace and root")
	}
	calls := filepath.Join(c.t.TempDir(), "calls")
	tracer := exec.Command("strace", "-f", "-qq", "-o", calls, "-p", strconv.Itoa(node.PID), "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:"+how)
	c.must(tracer.Start())
	c.t.Cleanup(func() { _ = tracer.Process.Kill() })
	eventually(c.t, "a sync of "+node.Name+" goes wrong", func() bool {
		traced, _ := os.ReadFile(calls)
		return strings.Contains(string(traced), "(INJECTED)") || strings.Contains(string(traced), "(DELAYED)")
	})
	return func() {
		_ = tracer.Process.Signal(syscall.SIGTERM) // it has ended already if the node has
		_ = tracer.Wait()
	}
}

func TestFailedAndSlowSyncsCostOnlyTime(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]string{"failed": "error=EIO", "slow": "delay_enter=3s"} {
		t.Run(name, func(t *testing.T) {
			c := up(t)
			w := newWitness(c)
			// The faults overlap, as if one machine had a sequencer and a store.
			for _, sequencer := range []func() nodeStatus{c.leader, func() nodeStatus { return c.followers()[0] }} {
				mendStore, mendSequencer := c.tamperWithSyncs(c.withRole("store")[0], how), c.tamperWithSyncs(sequencer(), how)
				w.awaitCommits()
				mendStore()
				mendSequencer()
				c.ok("up")
				c.awaitWhole()
			}
			w.judge(false)
		})
	}
}
