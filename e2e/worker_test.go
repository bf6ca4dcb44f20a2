package e2e

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestAppendsToAChangelogMerge(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("CHANGELOG.md", "# Changes\n\n- old\n")
	c.setPolicy("[[merge]]\npath = \"CHANGELOG.md\"\nrule = \"changelog\"\n")
	receipt := c.race("ours", "branchyard append -- CHANGELOG.md '- ours'; "+awaitRival, "branchyard append -- CHANGELOG.md '- rival'")
	if receipt.Attempts != 1 || len(receipt.Merged) != 1 {
		t.Fatalf("got %v", receipt)
	}
	c.prints("# Changes\n\n- old\n- rival\n- ours\n", "cat", "CHANGELOG.md")
}

// A listing tells find which names are links, so it looks none of them up.
func TestAListingDependsOnWhichNamesAreLinks(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("d/a", "", "d/b", "")
	c.race("find", "find d -type l > links; "+awaitRival, "ln -sf a d/b")
	c.prints("d/b\n", "cat", "links")
	c.ok("verify")
}

func TestTheReceiptOfAnAgentThatSubmitsHasItsCPUTime(t *testing.T) {
	if _, err := exec.LookPath("/usr/bin/python3"); err != nil {
		t.Skip("it needs Python")
	}
	const python = `
import os, socket, time
while time.process_time() < 0.3: pass
link = socket.socket(socket.AF_UNIX)
link.connect(os.environ["BRANCHYARD_SOCKET"])
link.sendall(b"6\nsubmit")
link.recv(1)
time.sleep(600)
`
	if receipt := up(t, "--workers", "1").run(`python3 -c "$AGENT"`, "-e", "AGENT="+python); receipt.Outcome != api.Committed || receipt.CpuUs < 250_000 {
		t.Fatalf("got %v", receipt)
	}
}

func TestAWorkerThatWasGivenUpCommitsNothingOldAndServesAgain(t *testing.T) {
	c := up(t, "--workers", "1")
	c.ok("run", "--detach", "--id", "lost", "--", "sh", "-c", "echo late > late; "+awaitRival)
	c.awaitOutput("lost", "ready")
	var pid int
	for _, node := range c.nodes() {
		if node.Role == "worker" {
			pid = node.PID
		}
	}
	worker, _ := os.FindProcess(pid) // which always succeeds, and holds a pidfd
	signal := func(signal syscall.Signal) {
		if err := worker.Signal(signal); err != nil {
			t.Fatal(err)
		}
	}
	signal(syscall.SIGSTOP)
	defer func() { _ = worker.Signal(syscall.SIGCONT) }() // it has exited, unless the test failed
	ended(t, c.receipt("lost"), api.Killed, api.ReasonWorkerLost)
	signal(syscall.SIGCONT)

	eventually(t, "the worker commits a new run", func() bool { return c.try("run", "--", "sh", "-c", `touch "/cache/signal.lost"`).code == 0 })
	c.ok("node", "stop", "worker-1") // which waits for its runs
	ended(t, c.receipt("lost"), api.Killed, api.ReasonWorkerLost)
	c.exits(1, "cat", "late")
}
