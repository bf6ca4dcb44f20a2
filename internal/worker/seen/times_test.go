package seen_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/seen"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var timed = []string{"a", "b", "d/a", "d/b", "e/a"}

// A project has files of a few contents and modes, so that equal trees come about in different orders.
type project struct {
	*testing.T
	*branchtest.Workspace
}

func newProject(t *testing.T) project {
	files := map[string]string{"Makefile": "", "d/stays": "", "e/stays": ""}
	for _, path := range timed {
		files[path] = "0"
	}
	return project{t, branchtest.New(t, files)}
}

func (p project) change(edit func(branch.FS) error) *branch.Branch {
	p.Pass(10 * time.Millisecond)
	b := p.Branch(branch.Options{})
	must(p.T, edit(branch.FS{Branch: b}))
	return b
}

func writing(path, text string) func(branch.FS) error {
	return func(files branch.FS) error { return files.Branch.WriteFile(path, []byte(text)) }
}

// checkOutOn returns the checkout of a run that edits "own", on top of some that have yet to land.
func (p project) checkOutOn(ahead ...func(branch.FS) error) *branch.Checkout {
	var cargoes []*pb.Cargo
	for _, edit := range ahead {
		b := p.change(edit)
		_, err := b.Seal()
		must(p.T, err)
		cargo, err := branch.CargoOf(b, 1<<20)
		must(p.T, err)
		cargoes = append(cargoes, cargo)
	}
	run := p.change(writing("own", "1"))
	_, err := run.Seal()
	must(p.T, err)
	b, err := run.ForCheck(p.Context(), p.Workspace, branch.Guard{Judge: p.Workspace})
	must(p.T, err)
	if len(cargoes) > 0 {
		b.Close()
		b, err = branch.WithOthers(p.Context(), p.Workspace, branch.Guard{Judge: p.Workspace}, run, &pb.Ahead{Cargoes: cargoes, Version: run.Version()})
		must(p.T, err)
	}
	p.Cleanup(b.Close)
	checkout, err := branch.NewCheckout(b)
	must(p.T, err)
	return checkout
}

func asMake(c *branch.Checkout) branch.FS {
	return branch.FS{Branch: c.Branch(), Builds: func() bool { return true }, BuildTools: func() ([]uint32, bool) { return []uint32{2}, true }}
}

// comparisons returns all that make could learn of the times.
func (p project) comparisons(c *branch.Checkout) (told string) {
	times := map[string]int64{}
	paths := append([]string{"Makefile", "own", "d", "e"}, timed...)
	for _, path := range paths {
		info, err := asMake(c).Stat(path)
		must(p.T, err)
		times[path] = info.MtimeNs
	}
	for _, x := range paths {
		for _, y := range paths {
			if times[x] > times[y] {
				told += x + ">" + y + " "
			}
		}
	}
	return told
}

// try reports whether a check that was made ahead stands once some changes have landed. If so it must have seen the same.
func (p project) try(ahead, landing []func(branch.FS) error) bool {
	early := p.checkOutOn(ahead...)
	early.Observe()
	told := p.comparisons(early)
	record, err := seen.Take(early)
	must(p.T, err)
	for _, edit := range landing {
		if lost := p.Commit(p.change(edit)); lost != nil {
			p.Fatal(lost)
		}
	}
	holds, _, err := record.HoldsOn(p.checkOutOn())
	must(p.T, err)
	if now := p.comparisons(p.checkOutOn()); holds && now != told {
		p.Fatalf("the record holds, but the check saw\n%s\nand would now see\n%s", told, now)
	}
	return holds
}

func TestARecordHoldsOnlyInTheSameOrderOfTimes(t *testing.T) {
	type changes = []func(branch.FS) error
	chmod := func(files branch.FS) error { return files.Chmod("b", 0o755) }
	touchAndChmod := func(files branch.FS) error { return errors.Join(files.Touch("b"), chmod(files)) }
	build := func(text string) func(branch.FS) error {
		return func(files branch.FS) error {
			files.Builds = func() bool { return true }
			for _, path := range []string{"d/out", "e/out"} {
				_, _ = files.Create(path, 0o644) // it may be there
				must(t, files.WriteAt(path, []byte(text), 0))
			}
			return files.Touch("e")
		}
	}
	edits := changes{writing("d/a", "1"), writing("a", "1"), writing("d/new/new", "1")}
	for name, c := range map[string]struct {
		ahead, landing changes
		holds          bool
	}{
		"as planned":      {edits, edits, true},
		"the mode only":   {changes{chmod}, changes{chmod}, true},
		"mode and touch":  {changes{chmod}, changes{touchAndChmod}, false},
		"outputs":         {changes{build("2")}, changes{build("2")}, true},
		"identical bytes": {edits, append(changes{writing("b", "1"), writing("b", "0")}, edits...), false},
		"another order":   {edits[:2], changes{edits[1], edits[0]}, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := newProject(t)
			p.Commit(p.change(build("1")))
			if holds := p.try(c.ahead, c.landing); holds != c.holds {
				t.Errorf("it holds: %v", holds)
			}
		})
	}
	const rounds = 600
	held := 0
	for seed := range uint64(rounds) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func(path string) func(branch.FS) error {
			if random.IntN(4) == 0 {
				return func(files branch.FS) error { return files.Chmod(path, 0o755) }
			}
			return writing(path, fmt.Sprint(random.IntN(2)))
		}
		var ahead, landing changes
		for _, i := range random.Perm(len(timed))[:1+random.IntN(3)] {
			if ahead = append(ahead, draw(timed[i])); random.IntN(3) == 0 {
				path := timed[random.IntN(len(timed))]
				landing = append(landing, writing(path, "1"), writing(path, "0"))
			}
			landing = append(landing, ahead[len(ahead)-1])
		}
		if newProject(t).try(ahead, landing) {
			held++
		}
	}
	if held < rounds/5 || held > rounds*9/10 {
		t.Errorf("%d of %d records held", held, rounds)
	}
}

func TestWritesThatAreMadeAgainLandWithTheirAges(t *testing.T) {
	ages := func(c *branch.Checkout) (all string) {
		effects, err := c.Branch().Seal()
		must(t, err)
		for _, path := range []string{"own", "b", "d/out"} {
			for _, m := range effects.Mutations {
				if m.Key == path {
					all += fmt.Sprintln(path, m.Age)
				}
			}
		}
		return all
	}
	p := newProject(t)
	early, later := p.checkOutOn(), p.checkOutOn()
	early.Observe()
	files := asMake(early)
	_, err := files.Create("d/out", 0o644)
	must(t, err)
	record, err := seen.Take(early)
	must(t, err)
	var saved bytes.Buffer
	must(t, record.SaveWrites(early, &saved))
	if holds, _, err := record.HoldsOn(later); !holds || err != nil {
		t.Fatalf("the record does not hold: %v", err)
	}
	must(t, record.Redo(later, reopen(&saved)))
	if got, want := ages(later), ages(early); got != want {
		t.Errorf("the record lands\n%sand the check\n%s", got, want)
	}
}
