package branch_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// overridden is the judge of an attempt whose hold on the file "a" a commit has passed.
type overridden struct{}

func (overridden) Check(context.Context, uint64, []keys.Key) (uint64, []*pb.Stale, error) {
	return 0, nil, &branch.Conflict{Stale: []*pb.Stale{{Key: keys.File("a"), Run: "rival"}}}
}

func (o overridden) Reserve(ctx context.Context, _ *pb.Footprint, since uint64, served []keys.Key) (uint64, []*pb.Stale, error) {
	return o.Check(ctx, since, served)
}

func TestAnOverriddenHoldStopsOnlyWorkThatIsNotKept(t *testing.T) {
	for _, guard := range []branch.Guard{{}, {Reserving: true}, {StopEarly: true}, {StopEarly: true, Reserving: true}} {
		guard.Judge = overridden{}
		b := branchtest.New(t, map[string]string{"a": "1"}).Branch(branch.Options{Guard: guard})
		_ = b.ContextPut("work", []byte("done")) // Seal reports any failure
		_, _, _ = b.ContextGet("key")
		b.Check()
		if effects, err := b.Seal(); (err != nil) != guard.StopEarly || err == nil && len(effects.Mutations) != 1 {
			t.Errorf("under %+v the branch sealed with %v, %v", guard, effects, err)
		}
	}
}

func TestADoomedAttemptGoesOnThroughAStreamOfFilesAndStopsAtItsPause(t *testing.T) {
	files := map[string]string{}
	for i := range 300 {
		files[fmt.Sprint(i)] = "old"
	}
	w := branchtest.New(t, files)
	b := w.Branch(branch.Options{Guard: branch.Guard{Judge: w, StopEarly: true}})
	mustRead(t, b, "0", "old")
	land(t, w, write("0", "new"))
	for i := 1; i < len(files); i++ {
		if w.Pass(12 * time.Millisecond); i == 110 {
			w.Pass(300 * time.Millisecond) // a gap
		}
		if i%40 == 21 || i == 110 {
			b.Check()
		}
		mustRead(t, b, fmt.Sprint(i), "old")
	}
	w.Pass(5 * time.Second)
	if b.Check(); w.Failure() == nil {
		t.Error("it went on thinking")
	}
}
