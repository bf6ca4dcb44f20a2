package branch_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestWhatWasPrefetchedIsForgottenWhenTheSnapshotMoves(t *testing.T) {
	workspace := branchtest.New(t, map[string]string{"d/a": "old"})
	walker, rival := workspace.Branch(branch.Options{}), workspace.Branch(branch.Options{})
	branch.FS{Branch: walker}.PrefetchDir(t.Context(), "d", 10)
	for _, path := range []string{"d/a", "d/b"} {
		if err := rival.WriteFile(path, []byte("new")); err != nil {
			t.Fatal(err)
		}
	}
	if conflicts := workspace.Commit(rival); conflicts != nil {
		t.Fatal(conflicts)
	}
	walker.Restart(workspace.Head(), branch.Guard{})
	if names, err := walker.List("d"); err != nil || len(names) != 2 {
		t.Errorf("the listing is %v (%v)", names, err)
	}
	if content, err := walker.ReadFile("d/a"); err != nil || string(content) != "new" {
		t.Errorf("the file holds %q (%v)", content, err)
	}
}

// counting counts the lookups that reach a workspace's snapshots.
type counting struct {
	*branchtest.Workspace
	lookups int
	// away is a path whose lookups never end.
	away string
}

type countedSnapshot struct {
	branch.Snapshot
	world *counting
}

func (c *counting) At(version uint64) branch.Snapshot {
	return countedSnapshot{c.Workspace.At(version), c}
}

func (s countedSnapshot) Lookup(ctx context.Context, paths []string, content bool) ([]*pb.Entry, error) {
	s.world.lookups++
	if s.world.away != "" && slices.Contains(paths, s.world.away) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Snapshot.Lookup(ctx, paths, content)
}

func (s countedSnapshot) Current(ctx context.Context, space pb.Space, names []string) ([]*pb.Entry, error) {
	s.world.lookups++
	return s.Snapshot.Current(ctx, space, names)
}

func TestAListingAnswersLookupsUntilTheSnapshotMoves(t *testing.T) {
	world := &counting{Workspace: branchtest.New(t, map[string]string{"a": "old\n", "b": "old\n", "d/c": "old\n"})}
	b := branch.New(t.Context(), world, branch.Options{Version: world.Head(), Guard: branch.Guard{Judge: world}})
	defer b.Close()
	fs := branch.FS{Branch: b}
	if _, err := fs.List(""); err != nil {
		t.Fatal(err)
	}
	world.Pass(time.Second)
	for path, exists := range map[string]bool{"a": true, "d": true, "c": false} {
		if _, err := fs.Stat(path); (err == nil) != exists || world.lookups > 0 {
			t.Errorf("%s: %v, after %d lookups", path, err, world.lookups)
		}
	}
	land(t, world.Workspace, write("b", "new\n"))
	world.Pass(time.Second)
	if content, err := b.ReadFile("b"); string(content) != "new\n" || b.Version() != world.Head() {
		t.Errorf("at version %d the file holds %q (%v)", b.Version(), content, err)
	}
}
