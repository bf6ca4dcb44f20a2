package branch_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
)

func TestListingsAreBorrowedAndOneThatDoesNotFitEndsItsAttempt(t *testing.T) {
	files := map[string]string{}
	for i := range 30_000 {
		files[fmt.Sprint("wide/", i)] = ""
	}
	w, pool := branchtest.New(t, files), memorypool.NewPool(14*mebibyte)
	first, second := w.Branch(branch.Options{Memory: pool.For("red")}), w.Branch(branch.Options{Memory: pool.For("red")})
	if _, err := (branch.FS{Branch: first}).List("wide"); err != nil || pool.Listings().Used() < 5*mebibyte {
		t.Fatalf("a listing borrowed %d bytes, and gave %v", pool.Listings().Used(), err)
	}
	if pool.Used() != 0 {
		t.Errorf("it took %d bytes from what other calls need", pool.Used())
	}
	_, listing := branch.FS{Branch: second}.List("wide")
	if _, sealing := second.Seal(); !errors.Is(listing, limits.ErrExceeded) || sealing == nil {
		t.Errorf("with no memory left, the listing gave %v and the commit %v", listing, sealing)
	}
	if first.Close(); pool.Listings().Used() != 0 {
		t.Errorf("%d bytes were not given back", pool.Listings().Used())
	}
}
