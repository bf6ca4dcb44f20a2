package mount_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// counting is a workspace that counts the lookups that reach its snapshots.
type counting struct {
	*branchtest.Workspace
	trips atomic.Int32
}

func (c *counting) At(version uint64) branch.Snapshot {
	return countingSnapshot{c.Workspace.At(version), c}
}

type countingSnapshot struct {
	branch.Snapshot
	*counting
}

func (s countingSnapshot) Lookup(ctx context.Context, paths []string, content bool) ([]*pb.Entry, error) {
	s.trips.Add(1)
	return s.Snapshot.Lookup(ctx, paths, content)
}

func (s countingSnapshot) Current(ctx context.Context, space pb.Space, names []string) ([]*pb.Entry, error) {
	s.trips.Add(1)
	return s.Snapshot.Current(ctx, space, names)
}

func TestADeepPathTakesOneRoundTrip(t *testing.T) {
	for _, age := range []time.Duration{0, time.Minute} {
		files, script := map[string]string{}, "true"
		for _, top := range []string{"0", "1", "2", "3", "4", "5", "6", "7"} {
			files[top+"/a/b/c/d/e"] = top
			script += "; cat /workspace/" + top + "/a/b/c/d/e"
		}
		world := &counting{Workspace: branchtest.New(t, files)}
		b := branch.New(t.Context(), world, branch.Options{Version: world.Head(), Guard: branch.Guard{Judge: world}})
		t.Cleanup(b.Close)
		world.Pass(age)
		if got := run(t, b, script); got != "01234567" {
			t.Errorf("read %q", got)
		}
		// A thread that is not yet asleep cannot be looked into, which costs one more trip.
		if trips := int(world.trips.Load()); trips > 3*len(files) {
			t.Errorf("%d files of six names each took %d round trips, at an age of %v", len(files), trips, age)
		}
	}
}

// Each path in the script leads somewhere other than where it seems to in the snapshot.
func TestAGuessedPathIsNeitherShownNorRecorded(t *testing.T) {
	b := branchtest.New(t, map[string]string{
		"gone/d/f": "old", "link/d/f": "old", "moved/d/f": "moved", "plain/d": "file", "up/d/f": "old", "up/g": "up", "part/d/other": "",
	}).Branch(branch.Options{})
	for _, step := range []error{b.Remove("gone/d/f"), b.Rename("moved/d/f", "new/d/f")} {
		if step != nil {
			t.Fatal(step)
		}
	}
	got := run(t, b, `for path in gone/d/f plain/d/f part/d/e/f up/d/../g new/d/f; do cat $path 2>&1 | sed 's/.*: //'; echo; done
		mkdir sub; ln -s ../new sub/link; cd sub; cat link/d/f`)
	if want := "No such file or directory Not a directory No such file or directory up moved moved"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	effects, err := b.Seal()
	if err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]bool{"plain/d": true, "plain/d/f": false, "part/d/e": true, "part/d/e/f": false, "up/g": true, "link/d/f": false} {
		if slices.Contains(effects.Reads, keys.File(path)) != want {
			t.Errorf("%s counts as read: %v", path, !want)
		}
	}
}

// A warm workspace's snapshots have its files cached, and none of its folders.
type warm struct{ *counting }

func (w warm) At(version uint64) branch.Snapshot {
	return warmSnapshot{w.counting.At(version), w.Workspace.At(version)}
}

type warmSnapshot struct {
	branch.Snapshot
	uncounted branch.Snapshot
}

func (s warmSnapshot) Cached(path string, _ bool) *pb.Entry {
	if found, _ := s.uncounted.Lookup(context.Background(), []string{path}, true); found[0].Kind == pb.Entry_FILE {
		return found[0]
	}
	return nil
}

func TestTheFoldersAboveACachedOrMissingFileTakeNoRoundTripsOfTheirOwn(t *testing.T) {
	const folder = "a/b/c/d/e/f/g/h"
	for name, wantTrips := range map[string]int32{"cached": 0, "missing": 2} {
		for _, age := range []time.Duration{0, time.Minute} {
			world := warm{&counting{Workspace: branchtest.New(t, map[string]string{folder + "/cached": ""})}}
			fs := branch.FS{Branch: branch.New(t.Context(), world, branch.Options{Version: world.Head(), Guard: branch.Guard{Judge: world}})}
			t.Cleanup(fs.Branch.Close)
			world.Pass(age)
			path, target := "", keys.Child(folder, name)
			for next := range strings.SplitSeq(target, "/") { // as the kernel and the mount do
				if path = keys.Child(path, next); fs.StatWouldAsk(path) {
					fs.PrefetchDescent(path, target)
				}
				if _, err := fs.Stat(path); (err != nil) != (next == "missing") {
					t.Fatalf("%s: %v", path, err)
				}
			}
			if trips := world.trips.Load(); trips != wantTrips {
				t.Errorf("a %s file took %d round trips, at an age of %v", name, trips, age)
			}
			effects, err := fs.Branch.Seal()
			if err != nil {
				t.Fatal(err)
			}
			for _, key := range []keys.Key{keys.Dir("a"), keys.Dir(folder), keys.File(target)} {
				if !slices.Contains(effects.Reads, key) {
					t.Errorf("a read on the way to a %s file was not recorded, at an age of %v", name, age)
				}
			}
		}
	}
}

func TestAnOldBranchAsksWhoLooksOnlyIfItMustWait(t *testing.T) {
	world := &counting{Workspace: branchtest.New(t, map[string]string{"a/b/f": "", "g": ""})}
	asked := 0
	fs := branch.FS{Branch: branch.New(t.Context(), world, branch.Options{Version: world.Head(), Guard: branch.Guard{Judge: world}})}
	t.Cleanup(fs.Branch.Close)
	fs.Program = func() string { asked++; return "cat" }
	world.Pass(time.Minute)
	fs.PrefetchDescent("a", "a/b/f")
	for _, path := range []string{"a", "a/b", "a/b/f", "g"} {
		if _, err := fs.Stat(path); err != nil || (asked > 0) != (path == "g") {
			t.Errorf("%s: it has asked %d times: %v", path, asked, err)
		}
	}
}
