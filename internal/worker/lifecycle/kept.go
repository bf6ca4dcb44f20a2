package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/worker/history/nested"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Kept changes
//
// A run holds one copy of its work, which finish stores if the run does not commit. The copy is always whole: it has
// the writes that were dropped and not made again. It is made when the run ends, or before a step that may lose work
// which running the agent again would not bring back.

// keptBytes bounds the changes that a run keeps, which are held in memory to store and to apply.
const keptBytes = 256 << 20

// work is a copy of a run's changes. Its run has borrowed the memory.
type work struct {
	encoded []byte // a pb.Kept
	fork    uint64 // the oldest snapshot that any of them was made on, or that their agent read
	ignored branch.Ignored
	dropped []string
	empty   bool
}

// copyWork returns a copy of the session's changes, which the caller must pass to holdWork or freeWork.
func (s *session) copyWork() (*work, error) {
	if s.chunks.Load() > 0 || s.logBulk != nil {
		return nil, errors.New("part of them is in chunks")
	}
	share, borrowed := s.host.Memory.For(s.spec.Tenant), int64(0)
	defer func() { share.Give(borrowed) }()
	afford := func(size int64) error {
		err := limits.Check("the size of the changes to keep", size, keptBytes)
		if err == nil {
			err = share.Take(2 * size) // once as they were read, and once encoded
		}
		if err == nil {
			borrowed += 2 * size
		}
		return err
	}
	agents := cmp.Or(s.checked, s.branch)
	kept, ignored, err := agents.Keep(afford)
	if err == nil && s.checked == nil {
		err = nested.Keep(s.ctx, s.branch, s.repository, s.outside.unfinished, kept, afford)
	}
	if err == nil && s.checked != nil { // only the agent's branch knows of renames and dropped writes
		var checked *pb.Kept
		checked, ignored, err = s.branch.Keep(afford)
		kept.Fork, kept.Mutations, kept.OwnMailboxes = checked.GetFork(), checked.GetMutations(), checked.GetOwnMailboxes()
		kept.BuiltFrom = checked.GetBuiltFrom()
	}
	if err != nil {
		return nil, err
	}
	if kept.Undone = s.undoneInDryRun; s.applying() != nil {
		kept.ReadAt = new(s.appliedReadAt)
	} else if len(agents.Owed())+len(s.deliveries.again().Stale) > 0 {
		kept.ReadAt = new(agents.StaleSince())
	}
	w, err := s.encodeWork(kept, s.allIgnored(ignored))
	if err != nil {
		return nil, err
	}
	size := int64(len(w.encoded))
	if err := share.Take(max(0, size-borrowed)); err != nil {
		return nil, err
	}
	borrowed = max(0, borrowed-size)
	return w, nil
}

func (r *Run) encodeWork(kept *pb.Kept, ignored branch.Ignored) (w *work, err error) {
	w = &work{fork: kept.Fork, ignored: ignored, empty: len(kept.Mutations)+len(kept.Dropped) == 0}
	w.fork = min(w.fork, cmp.Or(kept.AgentsFork(), w.fork))
	for _, m := range kept.Mutations {
		if m.Body != nil {
			_, _ = r.place(nil, storeclient.Upload{Body: m.Body, Data: m.Body.Inline}, true) // only a Source can fail
		}
	}
	for _, dropped := range kept.Dropped {
		w.fork, w.dropped = min(w.fork, cmp.Or(dropped.Fork, w.fork)), append(w.dropped, dropped.Name)
	}
	kept.Format, kept.Family = builtin.KeptFormat(kept), r.family.String()
	w.encoded, err = pb.EncodeKept(kept)
	return w, err
}

func (w *work) save() *pb.SavedWork {
	if w == nil {
		return nil
	}
	saved := &pb.SavedWork{Encoded: w.encoded, Fork: w.fork, Ignored: uint32(w.ignored.Files), Dropped: w.dropped, Empty: w.empty}
	for _, name := range w.ignored.Names {
		saved.IgnoredPaths = append(saved.IgnoredPaths, []byte(name))
	}
	return saved
}

// takeWork makes a saved copy the run's work, unless that is nil.
func (r *Run) takeWork(saved *pb.SavedWork) error {
	if saved == nil {
		return nil
	} else if err := r.host.Memory.For(r.spec.Tenant).Take(int64(len(saved.Encoded))); err != nil {
		return err
	}
	w := &work{encoded: saved.Encoded, fork: saved.Fork, ignored: branch.Ignored{Files: int(saved.Ignored)}, dropped: saved.Dropped, empty: saved.Empty}
	for _, name := range saved.IgnoredPaths {
		w.ignored.Names = append(w.ignored.Names, string(name))
	}
	r.holdWork(w)
	return nil
}

// holdWork replaces the run's copy of its work. The new one may be nil.
func (r *Run) holdWork(w *work) {
	r.freeWork(r.work)
	r.work = w
}

func (r *Run) freeWork(w *work) {
	if w != nil {
		r.host.Memory.For(r.spec.Tenant).Give(int64(len(w.encoded)))
	}
}

// keep makes the session's changes the run's work.
func (s *session) keep() error {
	w, err := s.copyWork()
	if err == nil {
		s.holdWork(w)
	}
	return err
}

// holdsMoreThanBranch reports whether the run's copy of its work has more than the branch, whatever changes that has.
func (s *session) holdsMoreThanBranch() bool {
	halfRepaired := (s.repairedByCommand || s.misfit != nil) && !s.finished
	onlyApplied := s.applying() != nil && s.misfit == nil && !s.repairedByCommand
	untouched := s.start.looks == s.branch.Looks() && !s.finished
	return s.work != nil && (halfRepaired || onlyApplied || untouched || s.unheard.Load())
}

// keepIfWhole is keep, unless the copy that the run holds has more of its work than the branch does.
func (s *session) keepIfWhole() error {
	if s.holdsMoreThanBranch() {
		return nil
	}
	w, err := s.copyWork()
	if err == nil && w.empty && s.work != nil {
		s.freeWork(w)
	} else if err == nil {
		s.holdWork(w)
	}
	return err
}

// setAside comes before a step that may lose the branch. A run from a snapshot may then find that it cannot start
// again, and an open branch may be closed before its work is done again.
func (s *session) setAside() {
	if (s.spec.FromSnapshot != "" || s.spec.Open) && s.checked == nil && s.keepIfWhole() == nil {
		_ = s.pin(s.work.fork) // the run can go on without either
	}
}

// salvage keeps the work of a run whose program exited non-zero, that had trouble in a check, that was closed, or whose
// ending asks for that. It returns err.
func (s *session) salvage(err error) error {
	if e := endingOfTrouble(err); e != nil {
		err = e
	}
	e, ended := errors.AsType[*ending](err)
	ranProgram := len(s.spec.Command) > 0 && s.applying() == nil // an apply that fails has made only some of its changes
	if !ended || !e.keeps && e.reason != api.ReasonCheckFailed && e.reason != api.ReasonClosed && (e.reason != api.ReasonExit || !ranProgram) {
		return err
	}
	s.branch.KeepGoing()
	failure := s.seal()
	if failure == nil {
		failure = s.keepIfWhole()
	}
	if failure != nil {
		e.detail += " " + sentence(fmt.Errorf("its changes were not kept: %w", failure))
	} else if s.work.empty && !e.keeps {
		s.holdWork(nil)
	}
	return e
}

// keepIfNarrowed takes the error of sealing. It keeps an agent's work that is forbidden if the tenant's prefixes have changed under it.
func (s *session) keepIfNarrowed(err error) error {
	if !errors.Is(err, branch.ErrForbidden) || s.applying() != nil ||
		slices.Equal(s.tenant.GetWritePrefixes(), s.currentTenant().GetWritePrefixes()) {
		return err
	}
	e := endingOf(err, nil)
	if failure := s.keepIfWhole(); failure != nil {
		e.detail += " " + sentence(fmt.Errorf("its changes were not kept: %w", failure))
	}
	return e
}

// workToStore returns what a run keeps if it ends in this way, or nil. An agent that had finished is not paid for again
// just because applying its changes met a limit, or mending them did.
func (r *Run) workToStore(e *ending) *work {
	hadFinished := r.explored.Load() != nil || r.mending.handedBack > 0
	if e.outcome == api.Aborted || e.keeps || hadFinished && e.reason != api.ReasonKill {
		return r.work
	}
	return nil
}

// applyHint tells what can be done with kept work.
func (r *Run) applyHint(w *work, reason string) string {
	if len(w.dropped) > 0 {
		return fmt.Sprintf("Its changes are kept for `branchyard diff %s` and `apply --repair`. These no longer fit: %s.",
			r.spec.Id, strings.Join(r.shown(w.dropped), ", "))
	}
	if reason == api.ReasonCheckFailed {
		return fmt.Sprintf("See its changes with `branchyard diff %s`. To land them, give `branchyard apply %[1]s --mend` a --repair command that mends them.", r.spec.Id)
	}
	if explored := r.explored.Load(); explored != nil && explored.work == w {
		return fmt.Sprintf("Its changes are kept for `branchyard diff %s`, and for `branchyard apply %[1]s`, which may need --repair.", r.spec.Id)
	}
	return fmt.Sprintf("See its changes with `branchyard diff %s`, and land them with `branchyard apply %[1]s`.", r.spec.Id)
}
