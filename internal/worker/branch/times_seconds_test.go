package branch_test

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
)

func TestARepairWaitsOnlyIfSomethingMayHoldATimeOfThisSecond(t *testing.T) {
	var shown int64
	stat := func(b *branch.Branch) error {
		info, err := branch.FS{Branch: b}.Stat("n")
		shown = info.MtimeNs
		return err
	}
	expectRepair := func(b *branch.Branch) error { b.KeepGoing(); return nil }
	increment, keep, byCommand := all(stat, write("n", "7\n")), write("kept", ""), branch.Options{RepairsByCommand: true}
	for name, c := range map[string]struct {
		options            branch.Options
		ours               doing
		laterSecond, waits bool
	}{
		"only the commit was shown":      {byCommand, all(increment, keep), true, false},
		"the agent repairs itself":       {branch.Options{}, all(expectRepair, increment, keep), true, false},
		"it says so too late":            {branch.Options{}, all(increment, expectRepair), true, true},
		"nothing is left of the sandbox": {byCommand, all(increment, stat), false, false},
		"a file is left":                 {byCommand, all(increment, stat, keep), true, true},
		"scratch files are left":         {branch.Options{RepairsByCommand: true, Open: true}, increment, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := workspace(t)
			w.Pass(w.Now().Truncate(time.Second).Add(1100 * time.Millisecond).Sub(w.Now()))
			land(t, w, write("n", "6\n"))
			w.Pass(10 * time.Millisecond)
			c.options.WriteTimes = &filetime.Issuer{Sleep: w.Pass}
			b := w.Branch(c.options)
			must(t, c.ours(b))
			land(t, w, write("n", "8\n"))
			w.Pass(10 * time.Millisecond)
			began, before := w.Now(), time.Unix(0, shown)
			_, err := b.Seal()
			must(t, err)
			_, err = b.Repair(branch.Guard{Judge: w})
			must(t, err)
			if waited := w.Now().Sub(began); c.waits != (waited > 5*time.Millisecond) {
				t.Errorf("the repair waited for %v", waited)
			}
			if after := time.Unix(0, timeOf(t, b, "n")); c.laterSecond && after.Unix() <= before.Unix() || after.After(w.Now()) {
				t.Errorf("the time went from %v to %v, and the clock shows %v", before, after, w.Now())
			}
		})
	}
}
