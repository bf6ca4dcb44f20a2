package lifecycle

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
)

// Progress
//
// All that must outlive a process is a branch and the types of this file. Its saved form is one pb.MovingRun, which only
// session.save makes and only session.load takes. A move carries all of it, so that a move at any step changes neither
// what lands nor what is kept. A snapshot is the part in pb.SavedRun. See begin.go for how a branch starts.
//
// New state goes into one of these types, and into the save and load beside it. A test by reflection finds any that does not.

// progress is a run's, and its checks share it.
type progress struct {
	record
	account
}

// A record is what lasts from one branch of a run to the next.
type record struct {
	work      *work // what is kept if the run ends now
	family    family
	footprint reservation.Footprint
	// counted has the keys on which the read quota has been spent.
	counted  map[keys.Key]struct{}
	tally    tally
	spending spending
	mending  mending
	// uncountedReruns counts the times that the agent was run again with no abort: for an unread message, or in a dry run.
	uncountedReruns int
	// mailboxes has the names that were given to announceMailbox.
	mailboxes sync.Map
}

// tally adds up over all attempts. waitedBefore is the part of waited that came before the run was accepted.
type tally struct{ waited, waitedBefore, cpu atomic.Int64 }

// An account is what the run knows of its latest branch, even once that is closed.
type account struct {
	origin      origin
	repairs     uint32
	refreshed   uint32
	ownMessage  atomic.Value // the string that the agent gave
	author      atomic.Value // the string that the agent gave, or that applied changes came with
	readHistory atomic.Bool
	aside       atomic.Value // the string that tells of the work which keepAside has stored
	// mended says that the agent itself has refreshed or repaired since its branch began.
	mended        atomic.Bool
	inheritedSpec atomic.Pointer[api.RunSpec] // see sandboxSpec
}

// A standing is what the programs of one session have been told, and what they have done about it.
type standing struct {
	began      uint32 // the attempt in which the agent started
	start      start
	stale      atomic.Pointer[[]agent.Stale]
	deliveries deliveries
	willRepair atomic.Bool // the agent has said that it will repair
	unheard    atomic.Bool // the branch has started again, and the agent does not know
	finished   bool        // the branch is sealed, and nothing of its work is left to repair
	// undoneEarlier is pb.SavedRun.Undone, a []string.
	undoneEarlier atomic.Value
}

// omissions are the parts that a save leaves out.
type omissions uint8

const (
	// withoutRest leaves out all but the pb.SavedRun.
	withoutRest omissions = 1 << iota
	withoutGit
	// withoutBranch leaves out all of the branch but its version, and the report of its repair.
	withoutBranch
)

// save returns the session's progress. Of the files that .gitignore ignores, it has those under the keep paths. afford hears
// of the branch's size before that is copied, and may refuse. No refresh or commit may run meanwhile.
func (s *session) save(omit omissions, keep []string, afford func(bytes int64) error) (*pb.MovingRun, error) {
	if omit&withoutBranch == 0 {
		s.takeGitMessage()
	}
	saved := &pb.SavedRun{Format: savedFormat}
	all := &pb.MovingRun{Saved: saved, Standing: &pb.SavedStanding{}}
	s.account.save(all)
	s.standing.save(all)
	saved.Sandbox = inheritSandbox(&api.RunSpec{}, s.sandboxSpec())
	saved.Message, saved.Author = s.Output.secrets.Mask(saved.Message), s.Output.secrets.Mask(saved.Author)
	if omit&withoutBranch != 0 {
		saved.Branch, saved.Stale = &pb.SavedBranch{Version: s.branch.Version()}, nil
	} else if err := s.saveBranch(saved, keep, omit&withoutGit == 0, afford); err != nil {
		return nil, err
	} else {
		s.saveRepair(saved)
	}
	if omit&withoutRest != 0 {
		return &pb.MovingRun{Saved: saved}, nil
	}
	s.record.save(all)
	all.Standing.Checks = s.checkUse()
	all.Counted, all.Traits = s.branch.Counted(), s.branch.Traits(saved.Branch)
	return all, nil
}

// load takes on what save returned, but for the branch. Whatever that left out stays as it is.
func (s *session) load(from *pb.MovingRun) (err error) {
	saved := from.Saved
	if err := s.takeWork(from.Work); err != nil {
		return err
	}
	s.record.load(from)
	s.account.load(from)
	s.standing.load(from)
	s.inheritedSpec.Store(inheritSandbox(s.spec, saved.Sandbox))
	s.start.scratch.close()
	s.start.scratch, err = s.newArchive(retimed(saved.Scratch, s.origin.scratchTimes))
	return err
}

// save leaves counted and mailboxes to the branch, which fills them.
func (r *record) save(to *pb.MovingRun) {
	to.Work, to.Family, to.Footprint = r.work.save(), r.family.String(), r.footprint.Save()
	to.Saved.Move = &pb.SavedMove{WaitedNs: r.tally.waited.Load(), CpuNs: r.tally.cpu.Load()}
	to.Standing.UncountedReruns = uint32(r.uncountedReruns)
	to.Standing.WaitedBeforeNs, to.Standing.FailedWork = r.tally.waitedBefore.Load(), r.mending.failedWork
}

func (r *record) load(from *pb.MovingRun) {
	r.family.join(from.Family)
	if from.Footprint != nil {
		r.footprint = reservation.LoadFootprint(from.Footprint)
	}
	for _, key := range from.Counted {
		r.counted[key] = struct{}{}
	}
	for _, name := range from.Saved.Branch.OwnMailboxes {
		r.mailboxes.Store(name, true)
	}
	r.tally.waited.Add(from.Saved.Move.GetWaitedNs())
	r.tally.cpu.Add(from.Saved.Move.GetCpuNs())
	r.uncountedReruns += int(from.Standing.GetUncountedReruns())
	if rest := from.Standing; rest != nil {
		r.tally.waitedBefore.Store(rest.WaitedBeforeNs)
		r.spending.load(rest.Checks)
		r.mending = mending{rest.Checks.GetHandedBack(), rest.FailedWork}
	}
}

func (a *account) save(to *pb.MovingRun) {
	saved, rest := to.Saved, to.Standing
	saved.Message, _ = a.ownMessage.Load().(string)
	saved.Author, _ = a.author.Load().(string)
	saved.Aside, _ = a.aside.Load().(string)
	saved.Repairs, saved.Refreshes, saved.ReadHistory = a.repairs+a.origin.repairs, a.refreshed, a.readHistory.Load()
	rest.OwnRepairs, rest.OriginAttempt, rest.OriginPolicy, rest.Mended = a.repairs, a.origin.attempt, a.origin.policy, a.mended.Load()
}

func (a *account) load(from *pb.MovingRun) {
	saved := from.Saved
	a.ownMessage.Store(saved.Message)
	a.author.Store(saved.Author)
	a.aside.Store(saved.Aside)
	a.readHistory.Store(saved.ReadHistory)
	a.origin.repairs, a.refreshed = saved.Repairs-from.Standing.GetOwnRepairs(), saved.Refreshes
	if rest := from.Standing; rest != nil {
		a.repairs, a.origin.attempt, a.origin.policy = rest.OwnRepairs, rest.OriginAttempt, rest.OriginPolicy
		a.mended.Store(rest.Mended)
	}
}

// keep returns a function that puts back what is not dropped, after a load has replaced it with a snapshot's.
func (a *account) keep(dropped drops) (putBack func()) {
	message, _ := a.ownMessage.Load().(string)
	author, _ := a.author.Load().(string)
	readHistory, refreshed := a.readHistory.Load(), a.refreshed
	return func() {
		if dropped&dropDescription == 0 {
			a.ownMessage.Store(message)
			a.author.Store(author)
			a.readHistory.CompareAndSwap(false, readHistory)
		}
		if dropped&dropRefreshes == 0 {
			a.refreshed = max(a.refreshed, refreshed)
		}
	}
}

// save leaves undoneEarlier and the repository to saveBranch.
func (s *standing) save(to *pb.MovingRun) {
	saved, rest := to.Saved, to.Standing
	saved.WillRepair, saved.Unheard = s.willRepair.Load(), s.unheard.Load()
	saved.Stale = branch.SaveStale(*cmp.Or(s.stale.Load(), new([]agent.Stale))...)
	s.deliveries.save(to)
	rest.Began, rest.Finished = s.began, s.finished
	rest.BeganStale, rest.Restarted, rest.InheritedSerial, rest.FirstLooks = s.start.stale, s.start.restarted, s.start.undelivered, s.start.looks
}

func (s *standing) load(from *pb.MovingRun) {
	saved := from.Saved
	s.start.repository, s.start.provenance = saved.Repository, provenanceOf(saved)
	s.undoneEarlier.Store(undoneIn(saved))
	s.unheard.CompareAndSwap(false, saved.Unheard)
	s.stale.Store(new(branch.LoadStale(saved.Stale...)))
	s.start.undelivered = s.deliveries.load(from)
	if rest := from.Standing; rest != nil { // it is the same session, and not another agent's from its snapshot
		s.began, s.finished = rest.Began, rest.Finished
		s.start.stale, s.start.restarted, s.start.undelivered, s.start.looks = rest.BeganStale, rest.Restarted, rest.InheritedSerial, rest.FirstLooks
		s.willRepair.Store(saved.WillRepair)
	}
}
