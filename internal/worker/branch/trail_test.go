package branch_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

const trailFiles = 800

func onTrail(i int) string { return fmt.Sprintf("d%d/f", i) }

// secondAttempt starts a branch after one that read all the files, with a pause between each two.
func secondAttempt(t *testing.T, pause time.Duration) (*counting, *branch.Branch) {
	files := map[string]string{}
	for i := range trailFiles {
		files[onTrail(i)] = "old"
	}
	world := &counting{Workspace: branchtest.New(t, files)}
	first := world.Branch(branch.Options{})
	for i := range trailFiles {
		world.Pass(pause)
		mustRead(t, first, onTrail(i), "old")
	}
	b := branch.New(t.Context(), world, branch.Options{Version: world.Head(), Guard: branch.Guard{Judge: world, Trail: first.Trail(nil)}})
	t.Cleanup(b.Close)
	return world, b
}

func mustRead(t *testing.T, b *branch.Branch, path, want string) {
	t.Helper()
	if content, err := b.ReadFile(path); err != nil || string(content) != want {
		t.Fatalf("%s holds %q (%v)", path, content, err)
	}
}

func TestARetryFetchesAStreamOfFilesInFewCalls(t *testing.T) {
	world, b := secondAttempt(t, 10*time.Millisecond)
	for i := range trailFiles {
		mustRead(t, b, onTrail(i), "old")
	}
	if world.lookups > 8 {
		t.Errorf("%d files took %d lookups", trailFiles, world.lookups)
	}
}

func TestNothingIsFetchedFromBeyondAPause(t *testing.T) {
	world, b := secondAttempt(t, time.Second)
	if mustRead(t, b, onTrail(0), "old"); world.lookups != 1 {
		t.Errorf("one file took %d lookups", world.lookups)
	}
}

func TestWhatIsFetchedAlongATrailIsNotYetRead(t *testing.T) {
	world, b := secondAttempt(t, 0)
	mustRead(t, b, onTrail(0), "old")
	land(t, world.Workspace, write(onTrail(1), "new"))
	land(t, world.Workspace, write(onTrail(2), "new"))
	world.Pass(time.Second)
	mustRead(t, b, onTrail(1), "new")
	land(t, world.Workspace, write(onTrail(3), "new"))
	if err := b.WriteFile("out", nil); err != nil {
		t.Fatal(err)
	}
	if conflicts := world.Commit(b); conflicts != nil {
		t.Errorf("it lost %v", conflicts)
	}
}

func TestARetryDoesNotWaitForAFileThatItNeverReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, b := secondAttempt(t, 0)
		world.away = onTrail(10)
		began := time.Now()
		for i := range 10 {
			mustRead(t, b, onTrail(i), "old")
		}
		if waited := time.Since(began); waited > time.Second {
			t.Errorf("it waited for %v", waited)
		}
	})
}
