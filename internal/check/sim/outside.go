package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Tools that are driven from outside
//
// Such a tool's run is an open branch, which may move between any two of its caller's actions. A move must change neither
// what lands nor what is kept: judgeTool holds a commit against the tool's work on a branch that never moved, and judgeClosed
// wants all of that work among the kept changes.

// An action is one thing that the caller does to its branch.
type action func(toolProcess) error

// A caller is a tool's state outside the cluster, which no move touches.
type caller struct {
	todo []action
	// worked says that it has done all of its work on some branch.
	worked bool
}

var errLeft = errors.New("the branch has moved")

// drive goes on with the caller's actions for as long as this sandbox has the branch.
func (p toolProcess) drive() error {
	switch open := p.Open; {
	case open.Arriving():
		if open.TakeOver() == nil {
			return errLeft
		}
	case open.Inherited() != nil && p.recovery == closeFromOutside && p.sim.Chance(0.7):
		return errors.New("it does not repair, and so starts again")
	case open.Inherited() != nil:
		p.answer(open.Inherited())
	default:
		p.answer(&api.BranchConflict{Restarted: true})
	}
	for len(p.todo) > 0 {
		if p.sim.Chance(p.restlessness()) && p.sim.move(p.Open, nil) == nil {
			p.sim.Events[ToolMoved]++
			return errLeft
		}
		next := p.todo[0]
		p.todo = p.todo[1:]
		if err := next(p); err != nil {
			return err
		}
	}
	return nil
}

// restlessness is the chance of a move before the next action. It is highest after a conflict, when a run has the most to lose.
func (t *tool) restlessness() float64 {
	if t.worked {
		return 0.4
	}
	return 0.1
}

// answer plans what the caller does about a conflict, or on a fresh branch.
func (p toolProcess) answer(conflict *api.BranchConflict) {
	switch {
	case p.recovery == closeFromOutside && p.worked:
		p.todo = []action{func(toolProcess) error { return lifecycle.ErrClosed }}
	case conflict.Restarted:
		p.todo = append(p.actions(), toolProcess.addFlaw, toolProcess.commit)
	case conflict.FailedCheck != nil:
		p.todo = []action{toolProcess.mendCheck, toolProcess.commit}
	default: // a refresh pays for the stale names that the tool would not come upon again
		p.todo = []action{
			func(p toolProcess) error { p.Open.Heard(conflict); p.think(); return nil },
			func(p toolProcess) error { _, err := p.hear(p.Socket.DeliverRefresh()); return err },
			toolProcess.commit,
		}
	}
}

// actions is work, a step at a time.
func (t *tool) actions() (all []action) {
	for _, edit := range t.edits {
		all = append(all, func(p toolProcess) error { return edit.apply(p.fs) })
	}
	var report strings.Builder
	for _, step := range t.steps {
		all = append(all, func(p toolProcess) error {
			fmt.Fprintln(&report, step(p.fs))
			p.think()
			return nil
		})
	}
	return append(all, func(p toolProcess) error {
		err := writeFile(p.fs, t.reportFile(), report.String())
		t.worked = t.worked || err == nil
		return err
	})
}

func (p toolProcess) commit() error {
	if p.recovery == closeFromOutside && p.sim.Chance(0.2) {
		return lifecycle.ErrClosed
	}
	if conflict := p.Open.Commit("", p.mends()); conflict != nil {
		p.answer(conflict)
	}
	return nil
}

// judgeClosed wants the report and each edit of a tool whose branch was closed, as a change or as a dropped write.
func (s *simulation) judgeClosed(t *tool, receipt *api.Receipt) {
	if strings.Contains(receipt.Detail, "could not be stored") {
		return
	}
	kept, err := s.fetchKept(receipt.Id)
	if errors.Is(err, storeapi.ErrCollected) {
		return
	}
	s.Events[ToolClosed]++
	missing := []string{t.reportFile()}
	for _, edit := range t.edits {
		missing = append(missing, edit.path)
	}
	missing = slices.DeleteFunc(missing, func(path string) bool {
		return slices.ContainsFunc(kept.Mutations, func(m *pb.Mutation) bool { return m.Key == path }) ||
			slices.ContainsFunc(kept.Dropped, func(d *pb.Dropped) bool { return d.Name == path })
	})
	if err != nil || len(missing) > 0 {
		s.failf("%s was closed, and did not keep its changes to %v (%v): %s", t.id, missing, err, receipt.Detail)
	}
}

// fetchKept returns no changes for a run that kept none.
func (s *simulation) fetchKept(id string) (*pb.Kept, error) {
	for stores, kept := s.link.at(0), new(pb.Kept); ; s.Sleep(retryDelay) {
		stored, _ := stores.receipt(forever, id, s.sequence(getHead()).Index)
		if stored.End.GetCollected() {
			return kept, storeapi.ErrCollected
		} else if stored.End.GetKeptChanges() == nil {
			return kept, nil
		}
		ctx, cancel := context.WithCancel(forever)
		s.After(5*time.Second, cancel) // it may be collected meanwhile
		encoded, err := stores.runBody(ctx, id, stored.End.KeptChanges)
		if !errors.Is(err, context.Canceled) && !errors.Is(err, storeapi.ErrCollected) {
			return kept, errors.Join(err, kept.UnmarshalVT(pb.KeptMessage(encoded)))
		}
	}
}
