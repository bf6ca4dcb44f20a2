package e2e

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
)

func TestTheDashboardShowsWhatARunWaitsFor(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("src/n", "0\n")
	// The first check keeps reading new names, so that its turn never lapses.
	c.ok("tenant", "set", "red", "--required-check", `git log >/dev/null; grep -r bad src && exit 1
		while [ "$BRANCHYARD_RUN" = first ]; do echo checking; test -e none$((n += 1)); sleep 0.2; done`)
	c.sh("touch src/first", "--tenant", "red", "--detach", "--id", "first")
	c.awaitOutput("first", "checking")
	c.sh("echo bad >src/second; branchyard submit --mend || echo fine >src/second", "--tenant", "red", "--detach", "--id", "second")
	eventually(t, "the second waits", func() bool { return strings.Contains(c.ok("runs"), "behind first") })

	b := c.dashboard()
	for _, page := range []string{"/", "/runs"} {
		b.visit(page)
		b.await("#run-second", "place 2, behind first")
	}
	b.fits("train")
	b.visit("/run?id=second")
	b.await("#about", "It waits for first to land or drop out")
	b.fits("waiter")
	c.ok("kill", "first")
	c.receipt("second")
	b.visit("/run?id=second")
	contains(t, b.text("#about"), "committed", "waiting ", "set-up ", "1 given back to mend")
	b.fits("split")
}

// Every check reads all of src, and each agent's counter conflicts with the others'.
func TestRivalsMendTheirWorkInOneTrain(t *testing.T) {
	c := up(t, twoWorkers...)
	c.put("src/old", "", "n", "0\n")
	c.ok("tenant", "set", "red", "--required-check", `! grep -r bad src && sleep 0.1`)
	const rivals, draft, mend = 4, `echo bad >src/$BRANCHYARD_RUN; `, `echo fine >src/$BRANCHYARD_RUN`
	const count = `echo $(($(cat n) + 1)) >n`
	var all sync.WaitGroup
	var queued strings.Builder
	for i := range rivals {
		fmt.Fprintf(&queued, `{"id": "queued-%d", "command": ["sh", "-c", %q]}`+"\n", i, draft)
		all.Go(func() {
			receipt := c.run(`branchyard refresh; `+draft+count+`; until news=$(branchyard submit --mend); do
				case $news in *"check "*" failed"*) `+mend+`; esac
				case $news in *"change to n was dropped"*) `+count+`; esac; done`, "--tenant", "red")
			if receipt.Outcome != api.Committed || receipt.Checks.GetHandedBack() != 1 || receipt.ConflictAborts > 5 {
				t.Errorf("got %v", receipt)
			}
		})
	}
	c.ok("campaign", "start", "mends", writeFiles(t, "runs", queued.String())+"/runs", "--tenant", "red", "--mend", "--repair", `[ -z "$BRANCHYARD_CHECK" ] || `+mend)

	b := c.open("--tenant", "red")
	b.exec(draft)
	b.failsACheck()
	from := c.workerOf(b.id)
	c.signal(syscall.SIGTERM, from)
	eventually(t, "the branch moves", func() bool { return c.workerOf(b.id).Name != from.Name })
	b.exec(mend)
	if receipt := b.commit(0, "--mend"); receipt.Checks.GetHandedBack() != 1 {
		t.Errorf("after its move, the branch has %v", receipt)
	}
	all.Wait()
	c.ok("campaign", "wait", "mends", "--tenant", "red")
	c.prints(fmt.Sprintln(rivals), "cat", "n")
	if got := c.sh("cat src/*"); got != strings.Repeat("fine\n", 2*rivals+1) {
		t.Errorf("%q landed", got)
	}
	c.ok("verify")
}

func TestAWaiterMovesWhileItsCheckedCommitIsParked(t *testing.T) {
	c := up(t, twoWorkers...)
	c.put("held", "old\n")
	c.ok("tenant", "set", "red", "--required-check", "echo checked >>log")
	c.sh("echo holding; sleep 600", "--detach", "--id", "holder", "--reserve", "held")
	c.awaitOutput("holder", "holding")
	b := c.open("--tenant", "red")
	b.exec("echo new >>held")
	committed := make(chan result)
	go func() { committed <- c.try("branch", "commit", "--mend", b.id) }()
	eventually(t, "the commit waits", func() bool { return strings.Contains(c.ok("reservations"), b.id) })
	from := c.workerOf(b.id)
	c.signal(syscall.SIGTERM, from)
	eventually(t, "the branch moves", func() bool { return c.workerOf(b.id).Name != from.Name })
	c.ok("kill", "holder")
	if got := <-committed; got.code != 0 {
		t.Errorf("got %+v", got)
	}
	c.prints("old\nnew\n", "cat", "held")
	c.prints("checked\n", "cat", "log")
}

func TestAWaiterIsKilledWhole(t *testing.T) {
	c := up(t, "--workers", "1")
	c.ok("tenant", "set", "default", "--required-check", `echo checking; [ "$BRANCHYARD_RUN" != killed ] || sleep 600; false`)
	c.sh("touch a; branchyard submit --mend", "--detach", "--id", "killed")
	c.awaitOutput("killed", "checking")
	c.ok("kill", "killed")
	if receipt := c.receipt("killed"); receipt.Reason != api.ReasonKill || receipt.ChangesKept {
		t.Errorf("got %v", receipt)
	}
	// The time limit must come while the agent mends. A slow machine may need a longer one to get that far.
	late := ""
	for limit := 8 * time.Second; late == "" || !strings.Contains(c.ok("logs", late), "mending"); limit *= 2 {
		late = fmt.Sprint("late-", limit.Seconds())
		receipt := c.run("echo whole >a; branchyard submit --mend || { echo half >a; echo mending; sleep 600; }", "--id", late, "--timeout", limit.String())
		if receipt.Reason != api.ReasonTimeLimit || limit > time.Minute {
			t.Fatalf("got %v", receipt)
		}
	}
	if receipt := c.receipt(late); receipt.Checks.GetHandedBack() != 1 {
		t.Fatalf("got %v", receipt)
	}
	contains(t, c.ok("diff", late), "+whole")
	c.exits(1, "cat", "a")
}
