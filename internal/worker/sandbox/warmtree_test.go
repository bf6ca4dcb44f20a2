package sandbox

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const treeFiles, treeFileSize = 20, 500

// warmTree is a workspace of the files d/10 and onward, which one sandbox has read.
type warmTree struct {
	*branchtest.Workspace
	t      *testing.T
	runner *Runner
}

func newWarmTree(t *testing.T) warmTree {
	hosttest.NeedMount(t)
	files := map[string]string{"d/big": strings.Repeat("b", bigSize)} // which makes them worth keeping
	for i := range treeFiles {
		files[fmt.Sprint("d/", 10+i)] = strings.Repeat(fmt.Sprint(10+i), treeFileSize/2)
	}
	w := warmTree{branchtest.New(t, files), t, newRunner(t, Options{})}
	w.readAll()
	return w
}

// run takes each connection to the socket for a typed write of d/15.
func (w warmTree) run(b *branch.Branch, script, want string) {
	w.t.Helper()
	command := shell(script)
	command.Branch = b
	command.Socket = func(io.ReadWriteCloser) {
		if err := b.WriteFile("d/15", []byte(strings.Repeat("t", treeFileSize))); err != nil {
			w.t.Error(err)
		}
	}
	expect(w.t, w.runner, command, want)
	settle(w.runner)
}

// readAll checks that a new branch shows every committed file, and records it.
func (w warmTree) readAll() {
	w.t.Helper()
	files, sum, b := w.Files(), sha256.New(), w.Branch(branch.Options{})
	for _, path := range slices.Sorted(maps.Keys(files)) {
		sum.Write([]byte(files[path]))
	}
	w.run(b, "cat d/* | sha256sum | cut -c-64", fmt.Sprintf("%x", sum.Sum(nil)))
	_, served, _ := b.Served(-1)
	for path := range files {
		if !slices.Contains(served, keys.File(path)) {
			w.t.Fatalf("%s does not count as read", path)
		}
	}
}

// walkTo15 leaves a reply ready for d/15, with its cached inode.
const walkTo15 = `set -- d/*; for f in $1 $2 $3 $4 $5; do test -s $f; done; `

func TestRandomCommandsLeaveOnlyCommittedContentInASandbox(t *testing.T) {
	w, seed := newWarmTree(t), rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	steps := []string{
		"cat A", "cat d/*", "printf $$ | dd of=A conv=notrunc status=none", "printf ab >>A", "truncate -s 9000 A",
		"cp A new; mv new B", "mv A new; cp new A; mv new B", "ln A new; printf ab >>new; rm new", "branchyard scribble A",
		"mv d e; cat e/*; mv e d", "chmod 755 A", "cat d/15; " + walkTo15 + "true",
		walkTo15 + `branchyard dial unix "$BRANCHYARD_SOCKET"; until [ "$(head -c1 d/15)" = t ]; do :; done`,
	}
	pick := func() string { return fmt.Sprint("d/", 10+random.IntN(8)) }
	for range 12 {
		script := "exec >/dev/null"
		for range 3 {
			script += "; " + strings.NewReplacer(" A", " "+pick(), "=A", "="+pick(), ">A", ">"+pick(), " B", " "+pick()).
				Replace(steps[random.IntN(len(steps))])
		}
		t.Log(script)
		b := w.Branch(branch.Options{})
		w.run(b, script, "")
		if random.IntN(3) == 0 {
			w.Commit(b)
		}
		w.readAll()
	}
}

// raced is a workspace in which a rival acts when the name "race" is looked up.
type raced struct {
	*branchtest.Workspace
	branch.Snapshot
	rival func()
}

func (r raced) At(version uint64) branch.Snapshot {
	r.Snapshot = r.Workspace.At(version)
	return r
}

func (r raced) Lookup(ctx context.Context, paths []string, content bool) ([]*pb.Entry, error) {
	if paths[0] == "race" {
		r.rival()
	}
	return r.Snapshot.Lookup(ctx, paths, content)
}

// The snapshot may advance past a file whose reply is ready, since it was not read.
func TestACachedFileFollowsTheSnapshot(t *testing.T) {
	w := newWarmTree(t)
	rival := w.Branch(branch.Options{})
	if err := rival.WriteFile("d/15", []byte(strings.Repeat("y", treeFileSize))); err != nil {
		t.Fatal(err)
	}
	world := raced{Workspace: w.Workspace, rival: sync.OnceFunc(func() { w.Commit(rival); w.Pass(time.Second) })}
	b := branch.New(t.Context(), world, branch.Options{Version: w.Head(), Guard: branch.Guard{Judge: w}})
	t.Cleanup(b.Close)
	w.run(b, walkTo15+"test ! -e race; tr -s y <d/15 | head -c9", "y")
	if _, served, _ := b.Served(-1); slices.Contains(served, keys.File("d/16")) {
		t.Error("the next file counts as read")
	}
	w.readAll()
}

// The dashboard offers the append rule only for a file whose writers did not read it.
func TestAnAppendAfterReadingCachedPagesIsNotBlind(t *testing.T) {
	w := newWarmTree(t)
	for _, before := range []string{"", walkTo15} {
		b := w.Branch(branch.Options{})
		w.run(b, before+"grep -q port d/15 || echo port >>d/15; printf x >>d/big", "")
		if use, _ := b.UseOf("d/15"); use != api.UseChanged {
			t.Errorf("after %q, the file counts as %s", before, use)
		}
		w.readAll()
	}
}
