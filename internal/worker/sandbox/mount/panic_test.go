package mount_test

import (
	"context"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

type panickingJudge struct{ branch.Judge }

func (panickingJudge) Reserve(context.Context, *pb.Footprint, uint64, []keys.Key) (uint64, []*pb.Stale, error) {
	panic("a planted bug")
}

func TestARunCannotCommitAfterARequestPanicked(t *testing.T) {
	w := branchtest.New(t, sample)
	b := w.Branch(branch.Options{Guard: branch.Guard{Judge: panickingJudge{w}, Reserving: true}})
	if got := run(t, b, `test -e a || echo absent`); got != "absent" {
		t.Fatalf("it printed %q", got)
	}
	if _, err := b.Seal(); err == nil || !strings.Contains(err.Error(), "a planted bug") {
		t.Errorf("sealing gave %v", err)
	}
}

// panickingStores have nothing cached, so the mount fetches from them in the background.
type panickingStores struct{ *branchtest.Workspace }

func (w panickingStores) At(version uint64) branch.Snapshot {
	return panickingSnapshot{w.Workspace.At(version)}
}

type panickingSnapshot struct{ branch.Snapshot }

func (panickingSnapshot) Lookup(context.Context, []string, bool) ([]*pb.Entry, error) {
	panic("a planted bug")
}

func (panickingSnapshot) List(context.Context, string, bool) ([]*pb.Entry, error) {
	panic("a planted bug")
}

func TestAFetchThatPanicsFailsOnlyItsBranch(t *testing.T) {
	for _, script := range []string{"test -e d/b || true", "ls || true"} {
		w := branchtest.New(t, sample)
		b := branch.New(t.Context(), panickingStores{w}, branch.Options{Version: w.Head()})
		t.Cleanup(b.Close)
		run(t, b, script)
		if _, err := b.Seal(); err == nil || !strings.Contains(err.Error(), "a planted bug") {
			t.Errorf("after %q, sealing gave %v", script, err)
		}
	}
}
