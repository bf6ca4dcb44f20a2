package sandbox

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

func TestFallocate(t *testing.T) {
	hosttest.NeedMount(t)
	if !confine.CanHoldCalls() {
		t.Skip("something else already listens to this process's seccomp filter")
	}
	runner := newRunner(t, Options{})
	command := shell(`for f in /tmp/f /cache/f f; do
		echo text >$f; fallocate -l 2 $f; fallocate -n -l 2M $f; wc -c <$f; fallocate -o 1000 -l 1M $f; wc -c <$f; tr -d '\0' <$f
		done | xargs`)
	command.Branch = branchtest.New(t, nil).Branch(branch.Options{})
	expect(t, runner, command, "5 1049576 text 5 1049576 text 5 1049576 text")
	if content, err := command.Branch.ReadFile("f"); err != nil || len(content) != 1049576 {
		t.Errorf("the branch has %d bytes (%v)", len(content), err)
	}
	pace := runner.pace("test")
	pace.admit(0, func() error {
		if pace.next.IsZero() {
			t.Error("the allocations were not paced")
		}
		return nil
	})
	refused(t, runner, shell(`fallocate -n -l 1025M /cache/f`), "support")
}

func TestAllocationsAreNoFasterThanWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pace allocationPace
		start := time.Now()
		for range 5 {
			pace.admit(allocationPerSecond, func() error { return os.ErrNotExist })
			pace.admit(allocationPerSecond/2, func() error { return nil })
		}
		if took := time.Since(start); took != 2*time.Second {
			t.Errorf("the last of five allocations of half a second came after %v", took)
		}
	})
}
