package mount

import (
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

// A pipe stands in for the kernel, and refuses every notification. TestOnlyAFileInUsePausesTheSandbox shows that a sound kernel is trusted.
func TestAKernelThatCannotForgetAMissIsToldOfNone(t *testing.T) {
	var ends [2]int
	if err := syscall.Pipe(ends[:]); err != nil {
		t.Fatal(err)
	}
	pauses := 0
	d, err := Open(ends[0], Options{Missing: "missing", Charge: func(time.Duration) {}, Pause: func(do func()) error { pauses++; do(); return nil }})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	d.KeepTop(ends[1])
	b := branchtest.New(t, nil).Branch(branch.Options{})
	m := d.Serve(b)
	defer m.Close()

	_, _ = m.fs.Stat("n") // so that the lookup is not postponed
	var out fuse.EntryOut
	if status := d.Lookup(nil, &fuse.InHeader{NodeId: m.nodes.root.kernelID()}, "n", &out); status != fuse.ENOENT || out.EntryValid != 0 {
		t.Errorf("the miss was answered with %v, for %d s", status, out.EntryValid)
	}
	if err := b.WriteFile("n", nil); err != nil || pauses != 1 {
		t.Errorf("a typed write took %d pauses: %v", pauses, err)
	}
}
