package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const poison = "-poison"

// rideTheTrain has a burst of tools wait for each other's checks, some of which fail or hang. Meanwhile runs are killed,
// the leader and workers are lost, and the policy and the tenant's settings change.
func (s *simulation) rideTheTrain() {
	s.gitless = s.Chance(0.75)
	s.setUpTools()
	for range 3 { // a fourth change of settings would end the runs that met them all
		s.meddle(func() {
			if s.Sleep(s.Between(0, 8*time.Second)); !s.faults.over {
				world.Pick(s.World, s.changePolicy, s.changeCheckSandbox, s.loseLeader, s.loseAWorker)()
			}
		})
	}
	for range 30 {
		t := s.newTool()
		t.tenant, t.hangs = checkedTenant, s.Chance(0.04)
		if s.Chance(0.7) { // only its check meets the others
			t.steps, t.edits = nil, slices.DeleteFunc(t.edits, func(edit toolEdit) bool { return edit.path != toolLog })
			t.edits = append(t.edits, newFileOf(t))
			if s.Chance(0.8) {
				t.edits = t.edits[len(t.edits)-1:]
			}
		}
		if s.offerTool(t); s.Chance(0.1) {
			s.meddle(func() {
				s.Sleep(s.Between(0, 3*time.Second))
				s.killRuns(&pb.Kill{Run: t.id})
			})
		}
		s.Sleep(s.Between(0, world.Pick(s.World, 20*time.Millisecond, 400*time.Millisecond)))
	}
	s.within(30*time.Second, func() bool { return s.pending == 0 })
}

func (s *simulation) loseLeader()  { s.crash(s.leader().Machine, (*world.Machine).Kill) }
func (s *simulation) loseAWorker() { s.preempt(world.Pick(s.World, s.workers...)) }

func (s *simulation) changeCheckSandbox() {
	hosts := []string{fmt.Sprintf("host-%d.example", s.IntN(1000))}
	s.configure(checkedTenant, "pause "+checkedTenant+" false", func() *pb.Configure {
		previous := s.link.tenant(checkedTenant)
		next := previous.CloneVT()
		next.AllowHosts = hosts
		return &pb.Configure{SetTenant: next, PreviousTenant: previous}
	})
}

// changePolicy sets one that merges as before. To the checker it is a run that does nothing.
func (s *simulation) changePolicy() {
	record := s.expect(s.newRun("policy", nil))
	record.Witnessed = true
	s.importAs(record, nil, new(policyText()+"# "+record.ID+"\n"))
}

// newFileOf returns an edit that every check reads, and that conflicts with no other.
// A broken tool's also fails any other check that sees it.
func newFileOf(t *tool) toolEdit {
	path := mergedDir + "/" + t.id
	if t.broken {
		path += poison
	}
	return toolEdit{path, func(fs branch.FS) error { return writeFile(fs, path, t.id+"\n") }}
}

// noteTurn counts what a train has told a run.
func (s *simulation) noteTurn(request *pb.Request, response *pb.Response) {
	switch turn := request.GetCheck().GetTurn(); {
	case response.GetAhead() != nil:
		s.Events[CheckedAhead]++
	case turn.GetMissed():
		s.Events[MissedAhead]++
	case turn.GetStep() == pb.Turn_WAITS && response != nil && response.Status == pb.Response_OK:
		s.Events[GotItsTurn]++
	case turn.GetStep() == pb.Turn_WAITS && response.GetReceipt().GetReason() == api.ReasonKill:
		s.Events[KilledInLine]++
	case turn.GetStep() == pb.Turn_CHECKS && response.GetNotYourTurn():
		s.Events[CheckedTooSoon]++
	}
}
