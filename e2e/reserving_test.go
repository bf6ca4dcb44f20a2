package e2e

import (
	"fmt"
	"testing"
)

// A run that is stopped early has not shown whether it writes what it lost. If it held that file
// exclusively just in case, the readers of a popular file would form a line that never shortens.
func TestRunsThatLoseAFileWhichTheyOnlyReadShareIt(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("popular", "")
	runs := []string{"first", "second"}
	for _, id := range runs {
		c.ok("run", "--detach", "--id", id, "--", "sh", "-c", `cat popular; echo "attempt $BRANCHYARD_ATTEMPT"; sleep 600`)
		defer c.try("kill", id)
	}
	// Losing it three times makes both reserve, and neither ends, so both fourth attempts start only if they share it.
	for attempt := 1; attempt <= 4; attempt++ {
		for _, id := range runs {
			c.awaitOutput(id, fmt.Sprint("attempt ", attempt))
		}
		if attempt < 4 {
			c.sh("echo changed >> popular")
		}
	}
	contains(t, c.ok("reservations"), "first", "second", "holding")
}
