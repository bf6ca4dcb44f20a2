package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// A run that is stopped early has not shown whether it writes what it lost. If one loss were taken to mean
// that it does, it would hold a popular file exclusively, and every other reader that reserves would queue.
func TestLosingAFileOnceDoesNotReserveItForWriting(t *testing.T) {
	c := up(t, "--workers", "1")
	c.sh("touch a b c d e f g h")
	for _, run := range []struct{ id, loses string }{{"first", "a b c d"}, {"second", "e f g h"}} {
		script := fmt.Sprintf(`cat a %s; echo "attempt $BRANCHYARD_ATTEMPT"; sleep 600`, run.loses)
		c.ok("run", "--detach", "--id", run.id, "--", "sh", "-c", script)
		defer c.try("kill", run.id)
		for i, path := range strings.Fields(run.loses) {
			c.awaitOutput(run.id, fmt.Sprint("attempt ", i+1))
			c.sh("echo changed > " + path)
		}
		c.awaitOutput(run.id, "attempt 5")
	}
	if held := c.ok("reservations"); strings.Count(held, "holding") != 2 {
		t.Fatalf("after four losses each, the reservations are:\n%s", held)
	}
}
