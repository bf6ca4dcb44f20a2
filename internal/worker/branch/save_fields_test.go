package branch_test

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// carried has the fields of a Branch that Save and Load take to another worker.
const carried = `view.version overlay.paths overlay.entries readSet.otherReads readSet.otherNames readSet.readCount readSet.searches
	readSet.pinned readSet.excused readSet.unreported readSet.unreportedBytes readSet.listed data.awaited data.own
	times.arrivals oldFiles.untold Branch.droppedBy debts.owed debts.looked debts.owedSearches debts.owedKeys debts.dropped
	debts.forgotten debts.since debts.untold Branch.looks Branch.refreshes`

// notCarried has the others, under the reason.
var notCarried = map[string]string{
	"it is this process's own": `Branch.ctx Branch.world Branch.mu Branch.moving Branch.verdict Branch.releaseCalls Branch.mirror
		Branch.notices Branch.space data.space caller.program caller.mayUnlock caller.interruptible Branch.disturbances
		view.snapshot view.ahead view.dirsAhead view.vouched overlay.spare overlay.released times.replayedAt`,
	"the run gives it to each branch": `Branch.options Branch.rules Branch.repository Branch.guard Branch.left Branch.repairs`,
	"Load makes the changes again": `data.mutations data.cancelled data.byName data.oversize
		Branch.started times.View times.writes times.seconds times.foldersNs`,
	"the processes that it is about do not move": `Branch.pauses oldFiles.left oldFiles.offered oldFiles.used oldFiles.kept oldFiles.removed times.tools`,
	"the next build tool has them dated again":   `times.folders`,
	"the next commit works it out":               `Branch.sealed Branch.lostWrite`,
	"it is only a check's":                       `Branch.granted Branch.checking Branch.leftOut Branch.sights times.backdating`,
	"no branch that can move has or uses it":     `Branch.failure Branch.beganStale debts.asMade debts.standIn`,
}

// fieldsOf names each field by its own type. It goes into the types that are parts of a Branch's state.
func fieldsOf(v reflect.Value) map[string]reflect.Value {
	fields := map[string]reflect.Value{}
	for field, value := range v.Fields() {
		isPart := field.Anonymous || slices.Contains([]string{"data", "times", "old"}, field.Name)
		if isPart && field.Type.PkgPath() == v.Type().PkgPath() {
			maps.Copy(fields, fieldsOf(value))
		} else {
			fields[v.Type().Name()+"."+field.Name] = value
		}
	}
	return fields
}

func TestEveryFieldOfABranchIsCarriedOrNamed(t *testing.T) {
	listed := strings.Fields(carried + " " + strings.Join(slices.Collect(maps.Values(notCarried)), " "))
	fields := fieldsOf(reflect.ValueOf(new(branch.Branch)).Elem())
	for _, name := range listed {
		if !fields[name].IsValid() {
			t.Errorf("%s is listed, but there is no such field", name)
		}
	}
	for name := range fields {
		if !slices.Contains(listed, name) {
			t.Errorf("a move loses %s. Save and load it, and list it in carried, or say in notCarried why it may be lost", name)
		}
	}
}

// outline returns a number's value, a collection's size, or whether anything else is set.
func outline(v reflect.Value) any {
	switch {
	case v.CanInt():
		return v.Int()
	case v.CanUint():
		return v.Uint()
	case v.Kind() == reflect.Map || v.Kind() == reflect.Slice:
		return v.Len()
	}
	return !v.IsZero()
}

func TestTheCarriedFieldsOfABranchArrive(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		w := branchtest.New(t, someFiles(r))
		w.Configure(&pb.Config{Policy: rapid.SampledFrom([]string{"", someRules}).Draw(r, "policy")})
		b := doAll(w.Branch(branch.Options{}), someSteps(allVerbs, 8).Draw(r, "before"))
		w.Commit(doAll(w.Branch(branch.Options{}), someSteps(slices.Concat(typedVerbs, dataVerbs), 4).Draw(r, "rival")))
		if rapid.Bool().Draw(r, "repairs") {
			if w.Commit(b) == nil {
				return
			} else if _, err := b.Repair(branch.Guard{Judge: w}); err != nil {
				return
			}
			doAll(b, someSteps(allVerbs, 3).Draw(r, "after"))
		}
		b.SetMoving(true)
		moved := w.Branch(branch.Options{Resumes: true})
		must(t, moved.Load(save(t, b, "")))
		from, to := fieldsOf(reflect.ValueOf(b).Elem()), fieldsOf(reflect.ValueOf(moved).Elem())
		from["debts.owed"], to["debts.owed"] = reflect.ValueOf(b.Owed()), reflect.ValueOf(moved.Owed()) // those that are paid stay behind
		for name := range strings.FieldsSeq(carried) {
			if was, is := outline(from[name]), outline(to[name]); was != is {
				r.Errorf("%s had %v, and after a move has %v", name, was, is)
			}
		}
	})
}
