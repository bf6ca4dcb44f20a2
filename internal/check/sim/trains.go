package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const poison = "-poison"

// SearchedInBatch is too rare for every set of seeds to reach it.
const SearchedInBatch Event = "run that had searched landed on another's check"

// rideTheTrain has a burst of tools wait for each other's checks, some of which fail or hang. Meanwhile runs are killed,
// the leader and workers are lost, and the policy and the tenant's settings change. Half of the time they may share checks.
func (s *simulation) rideTheTrain() {
	s.gitless, s.checkBatch = s.Chance(0.75), world.Pick[uint32](s.World, 0, 0, 3, 16)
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
		if s.checkBatch > 0 {
			s.prepareForBatch(t)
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

// prepareForBatch has a broken tool fail the checks that others make too. Some tools become another tenant's, which
// changes what a batch's check has read.
func (s *simulation) prepareForBatch(t *tool) {
	if s.Chance(0.5) { // few of the other tools' files and lines match
		query := agent.Query{Path: mergedDir, Patterns: []string{fmt.Sprintf("^tool.*[0-4]%d$", s.IntN(10))}, Unnumbered: true}
		t.steps = append(t.steps, func(fs branch.FS) string { return shown(fs.Branch.Search(query)) })
	}
	switch own := newFileOf(t); {
	case !t.broken && s.Chance(0.1):
		t.tenant, t.hangs = toolTenant, false
	case t.broken && !slices.ContainsFunc(t.edits, func(edit toolEdit) bool { return edit.path == own.path }):
		t.edits = append(t.edits, own)
	case s.Chance(0.5) && !slices.ContainsFunc(t.edits, func(edit toolEdit) bool { return edit.path != own.path }):
		t.edits = append(t.edits, slices.DeleteFunc(s.editsOf(t.id), func(edit toolEdit) bool { return edit.path == checkedFile })...)
	}
}

func (s *simulation) newCheckedTenant() *api.Tenant {
	return &api.Tenant{Name: checkedTenant, Weight: 1, AllowApply: true, RequiredCheck: []string{checkCommand}, CheckBatch: s.checkBatch}
}

func (s *simulation) loseLeader()  { s.crash(s.leader().Machine, (*world.Machine).Kill) }
func (s *simulation) loseAWorker() { s.preempt(world.Pick(s.World, s.workers...)) }

func (s *simulation) changeCheckSandbox() {
	hosts := []string{fmt.Sprintf("host-%d.example", s.IntN(1000))}
	batch := world.Pick(s.World, s.checkBatch, s.checkBatch/2)
	s.configure(checkedTenant, "pause "+checkedTenant+" false", func() *pb.Configure {
		previous := s.link.tenant(checkedTenant)
		next := cmp.Or(previous.CloneVT(), s.newCheckedTenant()) // the client may not have heard of it yet
		next.AllowHosts, next.CheckBatch = hosts, batch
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

// mayKillAPassenger holds up a batch that has passed, since chance seldom finds that moment.
func (s *simulation) mayKillAPassenger(passengers []*pb.Cargo) {
	if len(passengers) == 0 || s.faults.over || !s.Chance(0.3) {
		return
	}
	serial := world.Pick(s.World, passengers...).Serial
	for id, attempt := range s.auditor.attempts {
		if attempt.GetSerial() == serial {
			s.meddle(func() { s.killRuns(&pb.Kill{Run: id}) })
		}
	}
	s.Sleep(500 * time.Millisecond)
}

// noteTurn counts what a train has told a run.
func (s *simulation) noteTurn(request *pb.Request, response *pb.Response) {
	if turn := request.GetCheck().GetTurn(); len(turn.GetNamed()) > 0 && turn.Early == pb.Turn_WENT_BADLY {
		s.Events[NamedByCheck]++
	}
	switch turn := request.GetCheck().GetTurn(); {
	case request.GetSubmit().GetShared() != nil && response.GetStatus() == pb.Response_CHECK_AGAIN:
		s.Events[BatchTurnedBack]++
	case turn.GetOffer() != nil && response.GetReceipt().GetCheckedVersion() > 0:
		s.Events[LandedInBatch]++
		if turn.Offer.Searched != nil {
			s.Events[SearchedInBatch]++
		}
	case response.GetAhead().GetProbe():
		s.Events[Probed]++
	case len(response.GetAhead().GetCargoes()) > 0:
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
