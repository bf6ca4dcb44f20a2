package branch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

func TestAForecastIsToldOnlyWhereAStatWouldSayTheSameAtOnce(t *testing.T) {
	type meanwhile func(*branchtest.Workspace, *branch.Branch) error
	for name, c := range map[string]struct {
		do    meanwhile
		holds bool
	}{
		"nothing happens": {func(*branchtest.Workspace, *branch.Branch) error { return nil }, true},
		"it is written":   {func(_ *branchtest.Workspace, b *branch.Branch) error { return write("a", "ours")(b) }, false},
		"the quota is used up": {func(_ *branchtest.Workspace, b *branch.Branch) error {
			return all(look("Read", "b"), look("Read", "c"))(b)
		}, false},
		"an advance is due": {func(w *branchtest.Workspace, _ *branch.Branch) error { w.Pass(time.Second); return nil }, false},
		"the snapshot advances": {func(w *branchtest.Workspace, b *branch.Branch) error {
			land(t, w, write("a", "rival"))
			w.Pass(time.Second)
			return look("Read", "b")(b)
		}, false},
		"the attempt starts reserving": {func(w *branchtest.Workspace, b *branch.Branch) error {
			b.Restart(b.Version(), branch.Guard{Judge: w, Reserving: true})
			return nil
		}, false},
	} {
		w := branchtest.New(t, map[string]string{"a": "old\n", "b": "old\n", "c": "old\n"})
		b := w.Branch(branch.Options{MaxReads: 3, Guard: branch.Guard{Judge: w}})
		fs := branch.FS{Branch: b}
		_, err := fs.List("")
		must(t, err)
		forecast, told := fs.Forecast("a"), false
		if string(forecast.Content) != "old\n" || forecast.Info.Size != 4 {
			t.Fatalf("the forecast is %+v", forecast)
		}
		must(t, c.do(w, b))
		if confirmed := fs.Confirm(forecast, func() { told = true }); confirmed != c.holds || told != c.holds {
			t.Errorf("%s: confirmed %v, told %v", name, confirmed, told)
		}
		effects, err := b.Seal()
		if must(t, err); name != "it is written" && slices.Contains(effects.Reads, keys.File("a")) != c.holds {
			t.Errorf("%s: it counts as read: %v", name, !c.holds)
		}
	}
}
