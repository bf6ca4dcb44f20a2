package branch_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

// A branch that held its lock across the stalled read would hang here.
func TestABranchGoesOnWhileAReadWaitsForAStore(t *testing.T) {
	type meanwhile func(*branchtest.Workspace, *branch.Branch) error
	overwrite := func(path string) meanwhile {
		return func(_ *branchtest.Workspace, b *branch.Branch) error { return b.WriteFile(path, []byte("own")) }
	}
	advance := func(path string) meanwhile {
		return func(w *branchtest.Workspace, b *branch.Branch) error {
			land(t, w, write(path, "new"))
			b.Check()
			return nil
		}
	}
	read := func(path string) meanwhile {
		return func(_ *branchtest.Workspace, b *branch.Branch) error { _, err := b.ReadFile(path); return err }
	}
	seal := func(_ *branchtest.Workspace, b *branch.Branch) error { _, err := b.Seal(); return err }
	for name, c := range map[string]struct {
		verb, path string
		meanwhile  meanwhile
		quota      int
		want       string
		wantErr    error
	}{
		"a write":              {"lookup", "d/a", overwrite("d/a"), 0, "own", nil},
		"an advance":           {"lookup", "d/a", advance("d/a"), 0, "new", nil},
		"the same read":        {"lookup", "d/a", read("d/a"), 1, "old", nil},
		"the last of a quota":  {"lookup", "d/a", read("b"), 1, "", branch.ErrReadQuota},
		"a seal":               {"lookup", "d/a", seal, 0, "", syscall.ESTALE},
		"a listed write":       {"list", "d", overwrite("d/n"), 0, "2", nil},
		"a listed advance":     {"list", "d", advance("d/n"), 0, "2", nil},
		"a listing past quota": {"list", "d", read("b"), 1, "0", branch.ErrReadQuota},
	} {
		w := branchtest.New(t, map[string]string{"d/a": "old", "b": "old"})
		stall := w.Stall(c.verb, c.path)
		b := branch.New(t.Context(), stall, branch.Options{Version: 1, Guard: branch.Guard{Judge: w}, MaxReads: c.quota})
		go func() {
			<-stall.Begun
			if err := c.meanwhile(w, b); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			close(stall.Resume)
		}()
		got, err := readOrList(b, c.verb, c.path)
		if got != c.want || !errors.Is(err, c.wantErr) {
			t.Errorf("after %s, it gives %q and %v", name, got, err)
		}
		b.Close()
	}
}

func readOrList(b *branch.Branch, verb, path string) (string, error) {
	if verb == "list" {
		names, err := b.List(path)
		return fmt.Sprint(len(names)), err
	}
	content, err := b.ReadFile(path)
	return string(content), err
}
