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
