package e2e

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/hosttest"
)

func TestNothingIsSavedAfterTheDiskLostATemporaryFile(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	c := up(t, oneOfEach...)
	workers := c.onSmallDisks("worker")
	// Once the disk is full, it has the kernel write its file out and forget it, as a lack of memory would.
	// The file has no name, and is soon gone, so the worker's regular check is unlikely to see it.
	const copyZeros = `python3 -c '
import os, tempfile, time
def isFull(): return os.statvfs("/cache").f_bavail < 64
os.listdir("/tmp")
print("ready", flush=True)
while not isFull(): time.sleep(0.01)
with tempfile.TemporaryFile(buffering=0) as file:
    file.write(b"x" * (2 << 20))
    try: os.fsync(file)
    except OSError: pass
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    open("copy", "wb").write(os.pread(file.fileno(), 1, 1 << 20))'; `
	ends := map[string]string{"exits": "true", "submits": "branchyard submit", "saves": "branchyard snapshot"}
	finished := make(chan result, len(ends))
	for id, end := range ends {
		go func() { finished <- c.try("run", "--id", id, "--", "sh", "-c", copyZeros+end) }()
		c.awaitOutput(id, "ready")
	}
	defer c.fill(workers...)()
	for range ends {
		if got := <-finished; got.stdout != "ready\n" {
			t.Errorf("got %+v", got)
		}
	}
	for id := range ends {
		ended(t, c.receipt(id), api.Killed, api.ReasonScratchLimit)
	}
}
