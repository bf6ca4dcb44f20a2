package branch_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const mebibyte = 1 << 20

func TestBranchesShareTheirWorkersMemory(t *testing.T) {
	w, pool := workspace(t), memorypool.NewPool(4*mebibyte)
	options := branch.Options{Memory: pool.For("red")}
	content := strings.Repeat("x", 128<<10)
	var branches []*branch.Branch
	for range 3 {
		b := w.Branch(options)
		for i := range 48 {
			must(t, write(fmt.Sprint("new/", i), content)(b))
		}
		branches = append(branches, b)
	}
	if used := pool.Used(); used != 4*mebibyte {
		t.Fatalf("18 MiB of written files borrowed %d bytes", used)
	}
	last := branches[2]
	if err := last.Send("box", make([]byte, mebibyte)); !errors.Is(err, syscall.ENOMEM) {
		t.Fatalf("with no memory left, a message gave %v", err)
	}
	branches[0].Close()
	must(t, last.Send("box", make([]byte, mebibyte)))
	if got, err := last.ReadFile("new/47"); err != nil || string(got) != content {
		t.Fatalf("a file that had to spill gave %d bytes and %v", len(got), err)
	}
	branches[1].Close()
	last.Close()
	if used := pool.Used(); used != 0 {
		t.Fatalf("closed branches hold %d bytes", used)
	}
}

func TestListingValuesIsBounded(t *testing.T) {
	w, value := workspace(t), bytes.Repeat([]byte("v"), mebibyte)
	land(t, w, func(b *branch.Branch) (err error) {
		for i := range 300 {
			err = errors.Join(err, b.Send("small", fmt.Append(nil, i)))
		}
		return errors.Join(err, b.ContextPut("shown", []byte("yes")))
	})
	owner := w.Branch(branch.Options{Tenant: &api.Tenant{Name: "red"}})
	for i := range 4 {
		must(t, errors.Join(owner.Send("/box", value), owner.ContextPut(fmt.Sprint("private/red/", i), value)))
	}
	w.Commit(owner)
	tight := func(tenant *api.Tenant) *branch.Branch {
		return w.Branch(branch.Options{Tenant: tenant, Memory: memorypool.NewPool(mebibyte).For("")})
	}

	red, other := tight(&api.Tenant{Name: "red"}), tight(nil)
	if _, err := red.ContextList(""); !errors.Is(err, syscall.ENOMEM) {
		t.Errorf("listing large values gave %v", err)
	}
	if _, err := red.Messages("/box"); !errors.Is(err, syscall.ENOMEM) {
		t.Errorf("listing large messages gave %v", err)
	}
	if pairs, err := other.ContextList(""); err != nil || len(pairs) != 1 || string(pairs[0].Value) != "yes" {
		t.Errorf("beside another tenant's large values, listing gave %.20q and %v", pairs, err)
	}
	if messages, err := other.Messages("small"); err != nil || len(messages) != 300 || string(messages[299]) != "299" {
		t.Errorf("listing many messages gave %d and %v", len(messages), err)
	}
}

// ticking is a workspace in which a second passes at every look at the clock.
type ticking struct{ *branchtest.Workspace }

func (w ticking) Now() time.Time {
	w.Pass(time.Second)
	return w.Workspace.Now()
}

func TestDiffingIsChargedByItsSizeAtMost(t *testing.T) {
	var charged time.Duration
	b := branch.New(t.Context(), ticking{workspace(t)}, branch.Options{Version: 1, Charge: func(d time.Duration) { charged += d }})
	defer b.Close()
	must(t, sed("text", "a", "A")(b))
	_, err := b.Seal()
	if must(t, err); charged == 0 || charged > time.Millisecond {
		t.Fatalf("a diff of ten bytes was charged %v", charged)
	}
}

// cachedRope is a workspace with one large file, which it serves as a worker's cache does: each reader gets a rope
// that differs from the last in a few nodes.
type cachedRope struct {
	*branchtest.Workspace
	content rope.Rope
}

func newCachedRope(t *testing.T, firstLine string) *cachedRope {
	text := []byte(firstLine)
	for i := 0; len(text) < 3*mebibyte; i++ {
		text = fmt.Appendf(text, "pkg%07d=%0500d\n", i, 0)
	}
	w := branchtest.New(t, map[string]string{"deps.lock": string(text)})
	w.Configure(&pb.Config{Policy: rules})
	return &cachedRope{w, rope.New(text)}
}

func (w *cachedRope) At(version uint64) branch.Snapshot {
	return ropeSnapshot{w.Workspace.At(version), w}
}

func (w *cachedRope) branch(t *testing.T, options branch.Options) *branch.Branch {
	options.Version = 1
	b := branch.New(t.Context(), w, options)
	t.Cleanup(b.Close)
	return b
}

type ropeSnapshot struct {
	branch.Snapshot
	cache *cachedRope
}

// Lookup leaves out the content, as a store does for a large file.
func (s ropeSnapshot) Lookup(ctx context.Context, paths []string, _ bool) ([]*pb.Entry, error) {
	found, err := s.Snapshot.Lookup(ctx, paths, false)
	for i := range found {
		found[i] = found[i].CloneVT()
		found[i].Content, found[i].HasContent = nil, false
	}
	return found, err
}

// Excerpt gives none, as for a file that has no edits.
func (ropeSnapshot) Excerpt(context.Context, string, *pb.Entry, string) (*pb.Excerpt, error) {
	return nil, nil
}

func (s ropeSnapshot) Rope(context.Context, string, *pb.Entry) (rope.Rope, error) {
	s.cache.content = s.cache.content.Splice(0, 1, s.cache.content.Slice(0, 1))
	return s.cache.content, nil
}

func TestAFileThatBranchesShareIsChargedOnce(t *testing.T) {
	w, pool := newCachedRope(t, "a=sorted\n"), memorypool.NewPool(11*mebibyte)
	var branches []*branch.Branch
	for i := range 40 {
		b := w.branch(t, branch.Options{Memory: pool.For(fmt.Sprint(i % 4))})
		must(t, b.SetEntry("deps.lock", "pkg0000007", "1"))
		branches = append(branches, b)
	}
	for _, b := range branches {
		if used, held := pool.Used(), pool.For("3").Held(); held < 3*mebibyte || used < held || used > 5*mebibyte {
			t.Fatalf("for a file of 3 MiB, the pool counts %d bytes, and a tenant %d", used, held)
		}
		b.Close()
	}
	if left := pool.Used() + pool.For("3").Held(); left != 0 {
		t.Fatalf("closed branches hold %d bytes", left)
	}
}

func TestCopiesOfASharedFileAreEachCharged(t *testing.T) {
	w, pool := newCachedRope(t, "z=unsorted\n"), memorypool.NewPool(11*mebibyte)
	var err error
	for i := 0; i < 5 && err == nil; i++ {
		err = w.branch(t, branch.Options{Memory: pool.For("red")}).SetEntry("deps.lock", "pkg0000007", "1")
	}
	if !errors.Is(err, syscall.ENOMEM) {
		t.Fatalf("five copies of 3 MiB in a pool of 11 gave %v", err)
	}
}

func TestABranchWaitsForMemory(t *testing.T) {
	w, share := newCachedRope(t, "a=sorted\n"), memorypool.NewPool(8*mebibyte).For("red")
	must(t, share.Take(8*mebibyte))
	impatient := w.branch(t, branch.Options{Memory: share, AwaitMemory: func() bool { return false }})
	if err := impatient.SetEntry("deps.lock", "b", "1"); !errors.Is(err, syscall.ENOMEM) {
		t.Fatalf("once its wait was over, an edit gave %v", err)
	}
	waits := 0
	patient := w.branch(t, branch.Options{Memory: share, AwaitMemory: func() bool {
		if waits++; waits == 3 {
			share.Give(4 * mebibyte)
		}
		return waits <= 3
	}})
	must(t, patient.SetEntry("deps.lock", "b", "1"))
	if _, err := patient.ReadFile("deps.lock"); !errors.Is(err, syscall.ENOMEM) || waits != 3 {
		t.Fatalf("a branch that holds memory got %v after %d more waits", err, waits-3)
	}
}

func TestAFileIsNotParsedWithoutTheMemoryForIt(t *testing.T) {
	var text []byte
	for i := 20_000; i > 0; i-- {
		text = fmt.Appendf(text, "%d=1\n", i)
	}
	w := branchtest.New(t, map[string]string{"deps.lock": string(text)})
	w.Configure(&pb.Config{Policy: rules})
	b := w.Branch(branch.Options{Memory: memorypool.NewPool(4 * mebibyte).For("red")})
	_, _, err := b.Entry("deps.lock", "7")
	for _, err := range []error{err, b.SetEntry("deps.lock", "7", "2")} {
		if !errors.Is(err, syscall.ENOMEM) {
			t.Errorf("a typed call gave %v", err)
		}
	}
	must(t, b.EditFile("deps.lock", append(text, "new=1\n"...)))
	if effects, err := b.Seal(); err != nil || len(effects.Contents) != 1 {
		t.Errorf("a rewrite did not replace the file: %v", err)
	}
}
