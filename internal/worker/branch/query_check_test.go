package branch_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search/searchtest"
)

// interleaved is a workspace that makes another call if its branch reads content without the lock.
type interleaved struct {
	*branchtest.Workspace
	lock  sync.Mutex
	other func()
}

func (w *interleaved) NewLock() sync.Locker { return &w.lock }

func (w *interleaved) At(version uint64) branch.Snapshot {
	return interleavedSnapshot{w.Workspace.At(version), w}
}

type interleavedSnapshot struct {
	branch.Snapshot
	world *interleaved
}

func (s interleavedSnapshot) ReadRange(ctx context.Context, path string, e *pb.Entry, at int64, n int) ([]byte, error) {
	if s.world.lock.TryLock() {
		s.world.lock.Unlock()
		s.world.other()
	}
	return s.Snapshot.ReadRange(ctx, path, e, at, n)
}

// A read may first check the branch against the head. That follows its searches, and may fetch an edited file.
func TestAParallelWriteDoesNotFailAReadThatFollowsASearch(t *testing.T) {
	lines := strings.Repeat("line\n", 300)
	w := branchtest.New(t, map[string]string{"b/b": lines + "old\n"})
	w.Configure(&pb.Config{Policy: someRules})
	world, searched := &interleaved{Workspace: w, other: func() {}}, &searchtest.Versions{nil}
	addHead := func() {
		found, err := w.At(w.Head()).Lookup(t.Context(), []string{"b/b"}, true)
		must(t, err)
		searched.Add(map[string]*pb.Entry{"b/b": found[0]})
	}
	addHead()
	b := branch.New(t.Context(), world, branch.Options{Version: 1, Guard: branch.Guard{Judge: w}, Searches: searched})
	defer b.Close()
	must(t, b.EditFile("b/b", []byte(lines+"new\n")))
	_, err := b.Search(agent.Query{Path: "b", Patterns: []string{"old"}})
	must(t, err)
	land(t, w, func(rival *branch.Branch) error { return rival.EditFile("b/b", []byte("first\n"+lines+"old\n")) })
	addHead()
	w.Pass(time.Minute)

	world.other = sync.OnceFunc(func() { must(t, b.CounterAdd("n", 1)) })
	_, err = b.List("")
	must(t, err)
	world.other()
	if conflicts := w.Commit(b); conflicts != nil || w.Files()["b/b"] != "first\n"+lines+"new\n" {
		t.Errorf("the edits did not merge: it lost %q", conflicts)
	}
}
