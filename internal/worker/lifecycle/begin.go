package lifecycle

import (
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A source is where a branch comes from.
type source struct {
	// drops is what the branch does not take over from the run's last.
	drops drops
	// open gives the session's branch its contents, and returns the progress that comes with them. It is nil for an empty one.
	open func(*session, former) (*pb.MovingRun, error)
}

// drops names parts of an account.
type drops uint8

const (
	dropRepairs drops = 1 << iota
	dropRefreshes
	// dropDescription is for the message, the author and whether history was read.
	dropDescription
	dropOrigin
	dropAll = dropRepairs | dropRefreshes | dropDescription | dropOrigin
)

// former is what a source is told of the run's last branch.
type former struct {
	origin
	mended bool
}

// nextSource returns the source of a branch that begins now.
func (r *Run) nextSource() source {
	switch {
	case r.Arriving():
		return source{dropAll, (*session).arrive}
	case r.explored.Load() != nil: // the agent's work is applied, and the account is still of that
		return source{drops: dropRepairs}
	case r.applying() != nil || r.nextSnapshot() == "":
		return source{drops: dropAll}
	case r.origin.once != "":
		return source{dropAll, (*session).resumeAfterLoss}
	}
	return source{dropAll, (*session).startFrom}
}

// begin starts the session's branch. It is the only way in which one does.
func (s *session) begin(from source) error {
	last := former{s.origin, s.mended.Load()}
	s.drop(from.drops)
	s.mending.failedWork = 0
	if from.open == nil {
		s.start.looks = s.branch.Looks()
		return nil
	}
	defer s.watch.pause()()
	defer s.repay()
	saved, err := from.open(s, last)
	if s.start.looks = s.branch.Looks(); err == nil {
		err = s.load(saved)
	}
	if err == nil && saved.Saved.Move.GetExplored() != nil {
		return s.resumeExplored(saved.Saved.Move)
	}
	return err
}

func (r *Run) drop(parts drops) {
	if parts&dropRepairs != 0 {
		r.repairs = 0
	}
	if parts&dropRefreshes != 0 {
		r.refreshed = 0
	}
	if parts&dropDescription != 0 {
		r.ownMessage.Store("")
		r.author.Store("")
		r.readHistory.Store(false)
	}
	if parts&dropOrigin != 0 {
		next := origin{current: r.nextSnapshot(), attempt: r.attempt.Load().Attempt, policy: world{Run: r}.Settings().PolicyVersion}
		if next.current == r.origin.current {
			next.scratchTimes = r.origin.scratchTimes
		}
		r.origin = next
		r.mended.Store(false)
	}
}

// restart gives an agent that is still running the branch that a new session would begin with.
func (s *session) restart() error {
	s.start = start{restarted: true, scratch: s.start.scratch}
	s.undoneEarlier.Store([]string{})
	from := s.nextSource()
	if from.open == nil {
		s.branch.Restart(s.attempt.Load().head, s.guard())
	}
	// The program remembers what it said and read. To an agent this is a repair, and to an open branch's caller a new start.
	if from.drops &^= dropDescription; !s.spec.Open {
		from.drops &^= dropRepairs | dropRefreshes
	}
	defer s.account.keep(from.drops)()
	return s.begin(from)
}
