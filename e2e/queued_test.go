package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// A backlog is one tenant's runs on a worker with one sandbox. The first holds that, so the others wait until it ends.
type backlog struct {
	*cluster
	results map[string]chan result
}

func newBacklog(t *testing.T) *backlog {
	c := up(t, "--workers", "1", "--slots", "1")
	c.ok("tenant", "set", "red")
	b := &backlog{c, map[string]chan result{}}
	t.Cleanup(func() { c.try("kill", "--tenant", "red") })
	b.submit("holder", "echo ready; exec sleep 600")
	c.awaitOutput("holder", "ready")
	for i := range 3 {
		b.submit(fmt.Sprint("waiter-", i), "exec sleep 600")
	}
	if runs := b.runs(); len(runs.Live) != 1 || len(runs.Queued) != 3 {
		t.Fatalf("three runs should wait behind one: %v", runs)
	}
	return b
}

// submit returns once `runs` lists the run.
func (b *backlog) submit(id, script string) {
	done := make(chan result, 1)
	b.results[id] = done
	go func() { done <- b.try("run", "--json", "--tenant", "red", "--id", id, "--", "sh", "-c", script) }()
	eventually(b.t, id+" is listed", func() bool {
		runs := b.runs()
		return slices.ContainsFunc(slices.Concat(runs.Queued, runs.Live), func(run *api.LiveRun) bool { return run.Id == id })
	})
}

func (b *backlog) runs() *api.RunList {
	return decode[*api.RunList](b.t, b.ok("runs", "--live", "--json", "-n", "1000"))
}

func (b *backlog) wasKilled(id string) {
	b.t.Helper()
	ended(b.t, decode[*api.Receipt](b.t, (<-b.results[id]).stdout), api.Killed, api.ReasonKill)
}

func TestKillReachesRunsThatWaitForTheirTurn(t *testing.T) {
	b := newBacklog(t)
	b.ok("tenant", "set", "blue")
	blue := b.as("blue")
	b.submit("one", "touch one")
	contains(t, b.ok("runs", "--tenant", "red"), "queued", "touch one")
	blue.prints("ID  TENANT  STATE  ATTEMPTS  AGE  COMMAND\n", "runs")
	blue.exits(1, "kill", "one")

	ended(t, decode[*api.Receipt](t, b.ok("kill", "one", "--json")), api.Killed, api.ReasonKill)
	b.wasKilled("one")
	delete(b.results, "one")
	// The receipt is durable, so a client that sends the run again does not start it.
	ended(t, b.run("touch one", "--tenant", "red", "--id", "one"), api.Killed, api.ReasonKill)

	// A pause must not turn the receipts into refusals, which invite their callers to try again.
	b.submit("two", "touch two")
	b.ok("tenant", "pause", "red")
	b.ok("kill", "--tenant", "red")
	b.ok("tenant", "resume", "red")
	for id := range b.results {
		b.wasKilled(id)
	}
	if runs := b.runs(); len(runs.Queued)+len(runs.Live) > 0 {
		t.Fatalf("after the kill there are still %v", runs)
	}
	b.sh("touch after", "--tenant", "red")
	b.prints("after\n", "ls")
	b.ok("verify")
}

// Runs that wait for cores get an extra turn now and then, so only a receipt tells that its run still waited.
func TestKillReachesRunsThatWaitForCores(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("node", "stop", "worker-1")
	oneCore := *c
	oneCore.env = append(slices.Clone(c.env), "GOMAXPROCS=1")
	oneCore.ok("node", "start", "worker-1")
	c.ok("tenant", "set", "red")
	t.Cleanup(func() { c.try("kill", "--tenant", "red") })
	b, sent := &backlog{c, map[string]chan result{}}, 0
	for _, wholeTenant := range []bool{false, true} {
		eventually(t, "a run is killed while it waits", func() bool {
			sent++
			id := fmt.Sprint("busy-", sent)
			if b.submit(id, "exec nice -n 19 sh -c 'while :; do :; done'"); len(b.runs().Queued) == 0 {
				return false
			}
			if wholeTenant {
				b.ok("kill", "--tenant", "red")
			} else {
				b.ok("kill", id)
			}
			for other := range b.results {
				if wholeTenant || other == id {
					b.wasKilled(other)
					delete(b.results, other)
				}
			}
			return b.receipt(id).NeverStarted
		})
	}
	if runs := b.runs(); len(runs.Queued)+len(runs.Live) > 0 {
		t.Fatalf("after the kill there are still %v", runs)
	}
	b.sh("touch after", "--tenant", "red")
}

func TestARunThatWaitedDoesNotStartWhileItsTenantIsPaused(t *testing.T) {
	b := newBacklog(t)
	b.submit("late", "touch late")
	b.ok("tenant", "pause", "red")
	runs := b.runs()
	for _, run := range slices.Concat(runs.Queued, runs.Live) {
		if run.Id != "late" {
			b.ok("kill", run.Id)
		}
	}
	contains(t, (<-b.results["late"]).stdout, `"outcome":"refused"`, `"quota":"paused"`)
	b.exits(1, "receipt", "late")
	b.prints("", "ls")
}
