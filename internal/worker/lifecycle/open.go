package lifecycle

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
)

// Open branches
//
// The agent of a run that is driven from outside is a supervisor, which never ends by itself. A commit is that agent's
// submission, so the sandbox lasts through a repair. It lasts through checks too, if the caller mends. Otherwise they end it.
// The supervisor is therefore the run's repair command too, unless the caller gave one.

// ErrClosed is the error with which Machine.Run ends an open branch that its caller has given up.
var ErrClosed error = closedError{}

type closedError struct{}

func (closedError) Error() string { return "the branch was closed" }

// Unwrap returns a new ending each time, since kept changes are added to it.
func (closedError) Unwrap() error {
	return &ending{outcome: api.Aborted, reason: api.ReasonClosed, detail: "It was closed, so nothing was committed."}
}

// Close ends an open branch that is still waiting for its first supervisor.
func (r *Run) Close() { r.kill(ErrClosed) }

// Open is an open branch, for as long as one supervisor runs. Machine.Run must wait for its calls to return.
type Open struct {
	session *session
	current atomic.Value // the Sandbox, once it is ready
}

// Inherited returns the conflict that the supervisor has been started to repair, or nil if the branch is a fresh one.
func (o *Open) Inherited() *api.BranchConflict {
	if o.session.repairs == 0 || o.Arriving() {
		return nil
	}
	return o.conflict(*o.session.stale.Load())
}

// Commit tries to land the branch, and returns what must be repaired first. If that is nil, the supervisor is being stopped.
// A failed check ends the run, unless mends is set.
func (o *Open) Commit(message string, mends bool) (conflict *api.BranchConflict) {
	s := o.session
	s.steering.Lock()
	defer s.steering.Unlock()
	s.spec.Message = cmp.Or(message, s.spec.Message)
	if s.submitting.Load() { // a refresh has stopped the supervisor
		return nil
	}
	s.settleReplies()()
	if pending := s.deliveries.again(); len(pending.Stale) > 0 {
		s.deliveries.acknowledge(pending.Serial) // a conflict is kept until a caller has heard of it
		return o.conflict(pending.Stale)
	}
	if untold, err := s.takeUntold(); err != nil {
		s.handOver(err)
		return nil
	} else if len(untold) > 0 {
		return o.conflict(untold)
	}
	// Another agent would be run again for this. Here that would lose the caller's work, so it is only reminded.
	if owed := s.branch.Owed(); len(owed) > 0 {
		return o.conflict(slices.DeleteFunc(slices.Clone(*s.stale.Load()), func(item agent.Stale) bool {
			_, found := slices.BinarySearch(owed, item.Path)
			return !found
		}))
	}
	if !slices.Equal(s.spec.RepairCommand, s.spec.Command) {
		s.handOver(s.sealWork())
		return nil
	}
	var w *waiter
	if mends {
		w = &waiter{}
	}
	repairing, _ := s.submitFromAgent(w, func() (bool, error) { // the session hears of any error
		stale, err := s.moveOn()
		conflict = o.conflict(stale)
		if conflict.Restarted = errors.Is(err, errAgain); conflict.Restarted {
			return true, s.restart()
		}
		if err == nil {
			s.holdWork(nil) // the branch has it all
		}
		return len(stale) > 0, err
	})
	if !repairing {
		return nil
	} else if mends && w.failed != nil {
		o.Renew()
		return failedConflict(w.failed)
	}
	return conflict
}

// Heard says that the caller has had the last conflict, so that the branch's reads count as repairing it.
func (o *Open) Heard(conflict *api.BranchConflict) {
	if !conflict.Restarted && conflict.FailedCheck == nil {
		o.session.tell(nil)
	}
}

// Activity counts what the branch's programs have done.
type Activity struct{ Looks, Refreshes uint64 }

// Activity returns the counts so far.
func (o *Open) Activity() Activity {
	return Activity{o.session.branch.Looks(), o.session.refreshes.Load()}
}

func (o *Open) conflict(stale []agent.Stale) *api.BranchConflict {
	conflict := &api.BranchConflict{}
	text := func(diff string) string {
		safe := o.session.Output.secrets.Mask(diff)
		if safe != diff { // a caller may apply it
			safe += "# A secret in this diff was replaced by ***. `branch read` gives a file's exact bytes.\n"
		}
		return strings.ToValidUTF8(safe, "\uFFFD")
	}
	for _, item := range stale {
		conflict.Stale = append(conflict.Stale, &api.StalePath{
			Path: o.session.shown([]string{item.Path})[0], Version: item.Version, Run: item.Run,
			Diff: text(item.Diff), Dropped: item.Dropped, OwnDiff: text(item.OwnDiff),
		})
	}
	return conflict
}

// Masking returns a writer that hides the tenant's secrets. Closing it lets out what it has held back.
// It calls masked before it passes on text in which it has hidden one.
func (o *Open) Masking(to io.Writer, masked func()) io.WriteCloser {
	return &masking{secrets: o.session.Output.secrets, to: to, masked: masked}
}

// Secrets returns the tenant's, as variables for a command that starts now.
func (o *Open) Secrets() []string { return o.session.Output.secrets.give(o.session.currentTenant()) }
