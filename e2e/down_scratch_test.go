package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

// hasVolumes reports whether a loop device shows a file that is, or was, in a folder.
func hasVolumes(dir string) bool {
	devices, _ := filepath.Glob("/sys/block/loop*/loop/backing_file")
	return slices.ContainsFunc(devices, func(device string) bool {
		file, _ := os.ReadFile(device)
		return strings.HasPrefix(string(file), dir+"/")
	})
}

func TestAKilledWorkerLeavesNoScratchFiles(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	c := up(t, oneOfEach...)
	worker := c.withRole("worker")[0]
	c.ok("branch", "open", "--id", "live")
	c.ok("branch", "exec", "live", "--", "sh", "-c", "echo secret >~/token; sync ~/token")
	if !hasVolumes(worker.Dir) {
		t.Fatal("the run's file is not on its worker's disk")
	}
	c.kill(worker)
	eventually(t, "the volumes to be freed", func() bool { return !hasVolumes(worker.Dir) })
	if left := succeeds(filepath.Glob(worker.Dir + "/sandbox/volume-*"))(t); len(left) > 0 {
		t.Errorf("%q is left", left)
	}
}
