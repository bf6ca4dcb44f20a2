package e2e

import (
	"path/filepath"
	"testing"
)

func TestDownLeavesNoScratchFilesOfLiveRuns(t *testing.T) {
	c := up(t, oneOfEach...)
	saved := c.withRole("worker")[0].Dir + "/sandbox/scratch/*/token"
	c.ok("branch", "open", "--id", "live")
	c.ok("branch", "exec", "live", "--", "sh", "-c", "echo secret >~/token")
	if found := succeeds(filepath.Glob(saved))(t); len(found) != 1 {
		t.Fatalf("the run's file is at %q", found)
	}
	c.ok("down")
	if left := succeeds(filepath.Glob(saved))(t); len(left) > 0 {
		t.Errorf("%q is left", left)
	}
}
