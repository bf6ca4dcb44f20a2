package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// Floods
//
// The leader paces commits and makes holders yield only while runs queue at the workers. So in two stories the workers
// are small, one tenant offers far more than they can take, and the leader is killed in the middle of it.

const (
	floodSandboxes = 4
	floodFor       = 20 * time.Second
	// floodRuns is how many the flooding tenant keeps under way.
	floodRuns = 50
	// pacedLabel is on runs that nothing but pacing can park.
	pacedLabel = "paced"
)

func (st story) floods() bool { return st == floodIsPaced || st == floodYields }

// flood offers the other tenant's runs as fast as they end, and a bystander's now and then.
func (s *simulation) flood(flooder, bystander func() *trace.Run) {
	offer := func(tenant string, kind func() *trace.Run) {
		run := kind()
		run.Tenant = tenant
		s.offer(run)
	}
	for end := s.Elapsed() + floodFor; s.Elapsed() < end && !s.faults.over; s.Sleep(s.Between(0, 600*time.Millisecond)) {
		for range min(floodRuns-s.pending, floodRuns/5) {
			offer(otherTenant, flooder)
		}
		offer(api.DefaultTenant, bystander)
	}
}

func (s *simulation) killWhileHoldersYield() {
	s.client.Spawn(func() {
		s.Sleep(s.Between(floodFor/2, floodFor*3/4))
		if !s.faults.over {
			s.crash(s.leader().Machine, (*world.Machine).Kill)
		}
	})
	s.flood(s.hoardingRun, s.shelvingRun)
}

// killWhilePacing waits until the leader holds a commit. The bystander then changes files under such commits for a
// while, and the leader is killed as it holds one more.
func (s *simulation) killWhilePacing() {
	s.client.Spawn(func() { s.flood(s.pacedRun, s.shelvingRun) })
	if !s.awaitPacing() {
		return
	}
	for range 10 {
		run := s.shelvingRun()
		run.Tenant = api.DefaultTenant
		s.offer(run)
		s.Sleep(s.Between(0, 400*time.Millisecond))
	}
	if s.awaitPacing() {
		s.crash(s.leader().Machine, (*world.Machine).Kill)
	}
}

// awaitPacing reports whether a commit has just been held. A leader must first measure a tenant's share for a while.
func (s *simulation) awaitPacing() bool {
	const longest = 2 * floodFor
	deadline := s.Elapsed() + longest
	s.Await(longest, func(wake func()) { s.shares.onHold = wake })
	return s.Elapsed() < deadline && !s.faults.over
}

// pacedRun reads all the files that the bystander changes, or none. So its commit may go stale while it is held, or outlast a leader.
func (s *simulation) pacedRun() *trace.Run {
	do := steps{s.think(6000)}
	for shelf := range 8 * (len(s.workload.runs) % 2) {
		do = append(do, steps{{Op: script.Read, Path: fmt.Sprint("shelf/", shelf)}}...)
	}
	return s.newRun(pacedLabel, append(do, steps{{Op: script.Write, Path: fmt.Sprint("own/", len(s.workload.runs)), Text: "{sum}\n"}}...))
}

func (s *simulation) shelvingRun() *trace.Run {
	return s.newRun("shelving", steps{{Op: script.Add, Path: s.some("shelf/%d", 8), Number: 1}})
}

// hoardingRun keeps losing to its like, and so comes to hold files that the bystander needs.
func (s *simulation) hoardingRun() *trace.Run {
	return s.newRun("hoarding", steps{{Op: script.Add, Path: s.some("shelf/%d", 8), Number: 1}, s.think(2000)})
}

// noteHeld counts what became of a commit that the leader has had wait, if that can only have been for pacing.
func (s *simulation) noteHeld(request *pb.Request, response *pb.Response) {
	run := request.Attempt.GetRun()
	if request.GetSubmit() == nil || !strings.HasPrefix(run, pacedLabel) || s.paused(request.Tenant) {
		return
	}
	term, held := s.shares.heldIn[run]
	if response.GetStatus() == pb.Response_WAITING {
		if !held {
			s.shares.heldIn[run] = s.term()
			s.shares.onHold()
		}
		return
	}
	delete(s.shares.heldIn, run)
	if held && response.GetStatus() == pb.Response_CONFLICT {
		s.Events[PacedAndStale]++
	} else if held && response.GetReceipt().GetVersion() > 0 && s.term() > term {
		s.Events[PacedAcrossTerms]++
	}
}

// noteYield counts a holder that was overridden by another tenant's run which held nothing. That can be neither the
// end of a deadlock nor the token's doing.
func (s *simulation) noteYield(request *pb.Request, response *pb.Response) {
	if start := response.GetStart(); start != nil {
		run := request.Attempt.GetRun() + request.GetAccept().GetRun()
		s.shares.starts[run] = began{request.Tenant, start.Reserving || start.HoldsWrites}
	}
	loser := s.shares.starts[request.Attempt.GetRun()]
	for _, stale := range response.GetStale() {
		if winner, known := s.shares.starts[stale.Run]; known && loser.holds && !winner.holds && winner.tenant != loser.tenant {
			s.Events[Yielded]++
		}
	}
}

// shareWatch is what it takes to tell, from workers' calls, that the leader acted for shares.
type shareWatch struct {
	heldIn map[string]uint64 // the term in which each run's commit began to wait
	starts map[string]began
	onHold func()
}

// began is how a run's latest attempt did.
type began struct {
	tenant string
	holds  bool
}

func (s *simulation) paused(tenant string) bool { return s.link.tenant(tenant).GetPaused() }

func (s *simulation) term() (highest uint64) {
	for _, n := range s.sequencers {
		if n.Up() {
			highest = max(highest, n.core.Group().Status().Term)
		}
	}
	return highest
}
