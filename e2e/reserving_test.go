package e2e

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// A run that is stopped early has not shown whether it writes what it lost. If it held that file
// exclusively just in case, the readers of a popular file would form a line that never shortens.
func TestRunsThatLoseAFileWhichTheyOnlyReadShareIt(t *testing.T) {
	c := up(t, "--workers", "1")
	c.sh("touch popular1 popular2 popular3 popular4")
	runs := []string{"first", "second"}
	for _, id := range runs {
		// A fourth attempt is not stopped, so it ends by itself once it has lost.
		c.ok("run", "--detach", "--id", id, "--", "sh", "-c", `cat popular1 popular2 popular3 popular4; echo "attempt $BRANCHYARD_ATTEMPT"
			until [ "$BRANCHYARD_ATTEMPT" = 4 ] && [ -e /cache/lost ]; do sleep 0.1; done`)
		defer c.try("kill", id)
	}
	// Losing four times makes both reserve, and neither ends, so both fifth attempts start only if they share the files.
	for attempt := 1; attempt <= 5; attempt++ {
		for _, id := range runs {
			c.awaitOutput(id, fmt.Sprint("attempt ", attempt))
		}
		if attempt < 5 {
			c.sh(fmt.Sprint("echo changed >> popular", attempt))
		}
		if attempt == 4 {
			c.sh("touch /cache/lost")
		}
	}
	contains(t, c.ok("reservations"), "first", "second", "holding")
}

// Stopped early, a run that hangs would come to reserve what it reads, and block its writers until the time limit.
func TestOnABusyClusterARunThatHangsNeverReserves(t *testing.T) {
	c := up(t, "--workers", "1", "--allow-inline")
	for landed := 0; landed < 300; {
		landed += c.bench("commit-path", "--duration", "1s", "--scale", "0.01", "--concurrency", "16").Committed
	}
	c.sh("touch popular1 popular2 popular3 popular4")
	c.ok("run", "--detach", "--id", "hung", "--timeout", "15s", "--", "sh", "-c", `cat popular1 popular2 popular3 popular4; echo "attempt $BRANCHYARD_ATTEMPT"; sleep 600`)
	for attempt := 1; attempt <= 4; attempt++ {
		c.awaitOutput("hung", fmt.Sprint("attempt ", attempt))
		c.sh(fmt.Sprint("echo changed >> popular", attempt))
	}
	if receipt := c.receipt("hung"); receipt.Reason != api.ReasonTimeLimit || receipt.Attempts != 4 {
		t.Errorf("it ended for %q in attempt %d", receipt.Reason, receipt.Attempts)
	}
}
