package mount_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// distant is a workspace whose stores are far away. It notes whether they were ever asked for two things at once.
type distant struct {
	*branchtest.Workspace
	listings                       atomic.Int32
	lookedUpAtOnce, listedTogether atomic.Bool
}

type distantSnapshot struct {
	branch.Snapshot
	*distant
}

const roundTrip = 100 * time.Millisecond

func (d *distant) At(version uint64) branch.Snapshot {
	return distantSnapshot{d.Workspace.At(version), d}
}

func (s distantSnapshot) Lookup(ctx context.Context, paths []string, content bool) ([]*pb.Entry, error) {
	if time.Sleep(roundTrip); len(paths) > 1 {
		s.lookedUpAtOnce.Store(true)
	}
	return s.Snapshot.Lookup(ctx, paths, content)
}

func (s distantSnapshot) List(ctx context.Context, dir string, content bool) ([]*pb.Entry, error) {
	defer s.listings.Add(-1)
	if s.listings.Add(1) > 1 {
		s.listedTogether.Store(true)
	}
	time.Sleep(roundTrip)
	return s.Snapshot.List(ctx, dir, content)
}

func TestProcessesWaitForTheStoresTogether(t *testing.T) {
	const processes = 40 // more than one batch
	files, want := map[string]string{}, []string{}
	for i := range processes {
		files[fmt.Sprintf("%d/read", i)], files[fmt.Sprintf("%d/unread", i)] = fmt.Sprintln("text", i), "other\n"
		want = append(want, fmt.Sprintf("%d/read,%[1]d/unread,%[1]d", i))
	}
	world := &distant{Workspace: branchtest.New(t, files)}
	b := branch.New(t.Context(), world, branch.Options{Version: world.Head()})
	defer b.Close()
	got := strings.Fields(run(t, b, fmt.Sprintf(`for i in $(seq 0 %d); do
		(read -r _ n <$i/read; test ! -e $i/gone; set -- $i/*; echo $1,$2,$n) &
	done; wait`, processes-1)))
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Errorf("they saw %q", got)
	}
	if !world.lookedUpAtOnce.Load() || !world.listedTogether.Load() {
		t.Errorf("lookups shared a call: %v; listings overlapped: %v", world.lookedUpAtOnce.Load(), world.listedTogether.Load())
	}
	effects, err := b.Seal()
	if err != nil {
		t.Fatal(err)
	}
	for i := range processes {
		for name, want := range map[string]bool{"read": true, "gone": true, "unread": false} {
			if path := fmt.Sprintf("%d/%s", i, name); slices.Contains(effects.Reads, keys.File(path)) != want {
				t.Errorf("%s counts as read: %v", path, !want)
			}
		}
	}
}

func TestOtherProcessesGoOnWhileOneWaitsForTheStores(t *testing.T) {
	hosttest.NeedMount(t)
	stall := branchtest.New(t, sample).Stall("lookup", "d/b")
	b := branch.New(t.Context(), stall, branch.Options{Version: stall.Head()})
	defer b.Close()
	var calls atomic.Int32
	var output bytes.Buffer
	_, err := runner.Run(t.Context(), &sandbox.Command{
		Argv: []string{"sh", "-c", `test -d d; cat d/b & branchyard typed; cat a; echo new >n; cat n
			branchyard typed; wait`},
		Env: []string{"GORACE=atexit_sleep_ms=0"}, Branch: b, Stdout: &output,
		Socket: func(io.ReadWriteCloser) {
			if calls.Add(1) == 1 {
				<-stall.Begun
			} else {
				close(stall.Resume)
			}
		},
	})
	if err != nil || output.String() != "alpha\nnew\nbeta\n" {
		t.Errorf("got %q and %v", &output, err)
	}
}
