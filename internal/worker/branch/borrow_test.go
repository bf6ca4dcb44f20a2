package branch_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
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
