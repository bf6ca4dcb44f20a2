package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
)

// checkAwaitsRival is awaitRival for a check, whose cache no other run can write to.
const checkAwaitsRival = `: >"/cache/signal.$BRANCHYARD_RUN"; echo ready; until [ -s "/cache/signal.$BRANCHYARD_RUN" ]; do sleep 0.02; done`

// tellChecks lets each of a run's checks pass checkAwaitsRival, until stop is called.
func (c *cluster) tellChecks(id string) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var teller sync.WaitGroup
	for _, worker := range c.withRole("worker") {
		teller.Go(func() {
			for sleep.For(ctx, 20*time.Millisecond) {
				files, _ := filepath.Glob(filepath.Join(worker.Dir, "sandbox/checks/*/signal."+id))
				for _, file := range files {
					_ = os.Truncate(file, 1) // the check may have ended
				}
			}
		})
	}
	return func() {
		cancel()
		teller.Wait()
	}
}

// agentRuns counts how often a run's agent started, if it begins by printing "agent".
func (c *cluster) agentRuns(id string) int {
	c.t.Helper()
	return strings.Count("\n"+c.ok("logs", id), "\nagent\n")
}

func TestACheckPassesOnWhatLands(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("NEWS", "old\n", "list", "a\nb\nc\nd\ne\n", "n", "0\n", "m", "0\n", ".gitignore", "*.o\n")
	c.setPolicy(agentRules + "readers = \"tolerate\"\n")
	// The rivals are the operator's, and take no check. The script that tells a run of its rival is the tenant's.
	gate := func(check string) {
		c.ok("tenant", "set", "red", "--required-check", `[ "$BRANCHYARD_RUN" != "${BRANCHYARD_RUN#tell}" ] || { set -e; `+check+"; }")
	}
	race := func(id, script, rival string, flags ...string) *api.Receipt {
		c.ok(slices.Concat([]string{"run", "--tenant", "red", "--detach", "--id", id}, flags, []string{"--", "sh", "-ec", "echo agent; " + script})...)
		c.awaitOutput(id, "ready")
		c.sh(rival)
		c.sh(`touch "/cache/signal.`+id+`"`, "--tenant", "red", "--id", "tell-"+id)
		defer c.tellChecks(id)()
		return c.receipt(id)
	}
	wantRuns := func(receipt *api.Receipt, attempts uint32, agents, repairs int) {
		t.Helper()
		if ran := c.agentRuns(receipt.Id); receipt.Outcome != api.Committed || receipt.Attempts != attempts || ran != agents || int(receipt.Repairs) != repairs {
			t.Fatalf("the agent ran %d times, and the run ended with %v", ran, receipt)
		}
	}

	// Each edit passes by itself, and they merge, but the result does not pass.
	gate(`if grep -q A list && grep -q E list; then exit 1; fi; ` + checkAwaitsRival)
	ended(t, race("clash", "sed -i s/a/A/ list", "sed -i s/e/E/ list"), api.Aborted, api.ReasonCheckFailed)
	c.prints("a\nb\nc\nd\nE\n", "cat", "list")

	// What the first check wrote is gone, and what the second wrote lands.
	gate(`cat NEWS list n > seen; echo x >> "check$BRANCHYARD_ATTEMPT"; branchyard counter add checks 1; ` + checkAwaitsRival)
	wantRuns(race("again", "echo ours >> NEWS; sed -i s/b/B/ list; mkdir d; echo x > d/x; branchyard counter add agents 1",
		"echo rival >> NEWS; sed -i s/d/D/ list; echo 1 > n"), 2, 1, 0)
	c.prints("old\nrival\nours\na\nB\nc\nD\nE\n1\n", "cat", "seen")
	c.prints("x\n1\n1\n", "run", "--", "sh", "-ec", "cat d/x; test ! -e check1; branchyard counter get checks; branchyard counter get agents")

	// The check starts from the head, so an edit that merged while the agent worked costs no attempt.
	gate("cat NEWS > seen")
	wantRuns(race("early", "echo ours >> NEWS; "+awaitRival, "echo rival >> NEWS"), 1, 1, 0)
	c.prints(c.ok("cat", "NEWS"), "cat", "seen")

	// If the agent's reads are stale too, it runs again or is repaired.
	gate("cat n; " + checkAwaitsRival)
	wantRuns(race("both", "cp m copy", "echo 2 > n; echo 2 > m"), 2, 2, 0)
	c.prints("2\n", "cat", "copy")
	wantRuns(race("repaired", "cp m copy; echo x > other", "echo 3 > n; echo 3 > m", "--repair", "cp m copy"), 2, 1, 1)
	c.prints("3\n", "cat", "copy")
	lost := race("last", "echo work > result", "echo 4 > n", "--max-attempts", "1")
	contains(t, ended(t, lost, api.Aborted, api.ReasonConflict), `"n"`, "apply last")

	gate("test -e main.o")
	ended(t, c.run("touch main.o main.c", "--tenant", "red"), api.Aborted, api.ReasonCheckFailed)
	c.ok("verify")
}

func TestACheckThatKeepsLosingLandsWithOneRunOfTheAgent(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("NEWS", "old\n")
	c.setPolicy(agentRules)
	c.ok("tenant", "set", "red", "--required-check", "cp NEWS seen; sleep 0.3")
	c.ok("run", "--tenant", "red", "--detach", "--id", "slow", "--", "sh", "-c", "echo agent; echo ours >> NEWS")
	for i := 0; c.try("receipt", "slow").code != 0; i++ {
		c.ok("append", "NEWS", fmt.Sprint(i))
	}
	receipt := c.receipt("slow")
	if ended(t, receipt, api.Committed, ""); c.agentRuns("slow") != 1 {
		t.Fatalf("the agent ran again: %v", receipt)
	}
	c.prints(c.ok("cat", "NEWS", "--at", fmt.Sprint(receipt.Version)), "cat", "seen")
	c.ok("verify")
}

func TestAnAbortedRunKeepsItsChanges(t *testing.T) {
	c := up(t, "--workers", "1")
	c.ok("tenant", "set", "red", "--required-check", "echo litter > check.out; false")
	contains(t, ended(t, c.run("echo a > a; exit 3", "--id", "exit"), api.Aborted, api.ReasonExit), "apply exit")
	contains(t, ended(t, c.run("echo b > b", "--id", "check", "--tenant", "red"), api.Aborted, api.ReasonCheckFailed), "apply check")
	c.prints("", "ls")
	c.aborts(api.ReasonCheckFailed, "apply", "check") // the operator's apply passes the tenant's check too
	c.ok("tenant", "set", "red", "--required-check", "true")
	for id, file := range map[string]string{"exit": "a", "check": "b"} {
		contains(t, c.ok("diff", id), "+"+file)
		c.ok("apply", id)
	}
	c.prints("a\nb\n", "ls")

	if idle := c.run("exit 3"); idle.ChangesKept {
		t.Fatalf("a run that changed nothing ended with %v", idle)
	}
	c.ok("run", "--detach", "--id", "killed", "--", "sh", "-c", "echo c > c; echo ready; sleep 600")
	c.awaitOutput("killed", "ready")
	c.ok("kill", "killed")
	c.exits(1, "diff", "killed")
	c.exits(1, "apply", "killed")
}
