package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// origin is what a run knows of the snapshots that its branches start from. Only whoever drives the run changes it.
type origin struct {
	// once is for the next session only: the last snapshot before a restart.
	once string
	// current is the one that the session began with, and repairs how many had been made by then.
	current string
	repairs uint32
	// attempt is the last in which a branch began, and policy the version of the merge policy at that time.
	attempt uint32
	policy  uint64
	// scratchTimes are those of the current one's scratch folders.
	scratchTimes *branch.ScratchTimes
}

// start is what a session keeps of the snapshot that it began with.
type start struct {
	scratch archive
	// repository and provenance are set until the branch is mounted.
	repository *pb.SavedRepository
	provenance *pb.SavedProvenance
	// stale says that some of the snapshot's reads had changed already.
	stale bool
	// undelivered is the serial of the last of the snapshot's reports that nobody had acknowledged.
	undelivered uint64
	// looks is the branch's count of them before any program used it.
	looks uint64
	// restarted says that the agent was running already.
	restarted bool
	// collected says that the last snapshot before a restart was found to be gone as it was loaded.
	collected bool
}

// noteOrigin takes the run's acceptance.
func (r *Run) noteOrigin(accepted *pb.Start) {
	if r.spec.Resume {
		r.snapshotIDs.last.Store(accepted.Snapshot)
	}
	if r.spec.Resume || r.spec.AutoApply != nil {
		r.origin.once = accepted.Snapshot
	}
	if move := r.request.Move; move != nil {
		r.ordinal = move.Ordinal
		r.moves.Store(move.Number)
	}
	for _, snapshot := range [...]string{r.spec.FromSnapshot, accepted.Snapshot} {
		r.family.join(access.FamilyOf(snapshot))
	}
	if r.request.Restored {
		r.family.join(access.FamilyFoundedBy(r.spec.Id))
	}
}

// lastSnapshot returns the one that the run goes on from after an attempt that did not lose, or "".
func (r *Run) lastSnapshot() string {
	id, _ := r.snapshotIDs.last.Load().(string)
	return id
}

// nextSnapshot returns the one that the next session starts from, or "".
func (r *Run) nextSnapshot() string { return cmp.Or(r.origin.once, r.spec.FromSnapshot) }

// checkCollected returns an error of restoring, after ending the run if it says that the snapshot is gone.
func (s *session) checkCollected(err error) error {
	if errors.Is(err, storeclient.ErrCollected) && !s.start.collected {
		s.kill(collectedSnapshot(s.origin.current)) // it outranks the failure of the branch
	}
	return err
}

// beginAgainIfCollected takes the error that ended a session. A run that was to resume can do without its snapshot.
func (s *session) beginAgainIfCollected(err error) error {
	if !s.start.collected || !errors.Is(err, storeclient.ErrCollected) {
		return err
	}
	return s.beginWithout(collectedSnapshot(s.origin.current).detail)
}

func cannotStart(format string, arguments ...any) *ending {
	return &ending{outcome: api.Aborted, reason: api.ReasonCannotStart, detail: fmt.Sprintf(format, arguments...)}
}

func collectedSnapshot(id string) *ending {
	return cannotStart("Snapshot %q is older than the history that the cluster retains, so it is gone.", id)
}

// fetchSnapshot borrows the memory that it takes. Another tenant's snapshot looks like none.
func (s *session) fetchSnapshot(id string) (*pb.SavedRun, error) {
	end, _, err := s.host.Stores.Receipt(s.ctx, s.spec.Tenant, id, s.attempt.Load().index)
	receipt := end.GetReceipt()
	switch {
	case err != nil:
		return nil, err
	case receipt.GetReason() != api.ReasonSnapshot || receipt.Tenant != s.spec.Tenant:
		return nil, cannotStart("Tenant %s has no snapshot %q.", s.spec.Tenant, id)
	case end.Collected:
		return nil, collectedSnapshot(id)
	}
	if err := s.borrowInTurn(2 * int64(end.KeptChanges.GetSize())); err != nil { // encoded, and decoded
		return nil, err
	}
	encoded, err := s.host.Stores.RunBody(s.ctx, s.spec.Tenant, id, end.KeptChanges)
	if err != nil {
		return nil, err
	}
	saved := &pb.SavedRun{}
	if err := saved.UnmarshalVT(pb.KeptMessage(encoded)); err != nil || saved.Format != savedFormat && saved.Format != newerFormat {
		return nil, cannotStart("Snapshot %q is in a format that this worker cannot read.", id)
	}
	branch.RelinkWorkTrees(saved.Branch)
	s.screenRepository(saved)
	return saved, nil
}

// resume brings a snapshot into the branch, and returns those of its reads that are stale.
func (s *session) resume(saved *pb.SavedRun) ([]*pb.Stale, error) {
	if err := s.checkNotLanded(max(s.branch.Version(), s.attempt.Load().head)); err != nil {
		return nil, err
	}
	if err := s.pin(oldestVersion(saved)); err != nil { // every later session loads the snapshot anew
		return nil, err
	}
	s.origin.scratchTimes = s.scratchTimes(saved.Scratch)
	stale, err := s.branch.Resume(saved.Branch, s.origin.scratchTimes, judge{s})
	if err == nil && len(stale) == 0 { // a dropped write may be all that it owes
		err = s.branch.Inherit()
	}
	if err == nil {
		err = s.awaitNextSecond(s.origin.scratchTimes)
	}
	s.start.stale = len(stale)+len(s.branch.Owed())+len(saved.Undelivered) > 0
	return stale, err
}

// oldestVersion returns the first that a run from a snapshot needs.
func oldestVersion(saved *pb.SavedRun) uint64 {
	if saved.Repository == nil {
		return saved.Branch.Version
	}
	return min(saved.Branch.Version, saved.Repository.Head)
}

// startFrom is the source for the snapshot that the run's caller named.
func (s *session) startFrom(last former) (*pb.MovingRun, error) {
	saved, err := s.fetchSnapshot(s.origin.current)
	if err == nil && saved.Move != nil { // it has no family
		err = cannotStart("Snapshot %q only served to move a run to another worker.", s.origin.current)
	} else if err == nil {
		err = s.resumeOnce(saved, last)
	}
	return s.inherit(saved, err)
}

// inherit takes the outcome of bringing a snapshot into the branch.
func (s *session) inherit(saved *pb.SavedRun, err error) (*pb.MovingRun, error) {
	if err == nil {
		err = s.branch.Inherit()
	}
	return &pb.MovingRun{Saved: saved}, s.checkCollected(err)
}

// resumeOnce gives the agent one chance to bring a stale snapshot up to date, and more only if it has shown that it can.
func (s *session) resumeOnce(saved *pb.SavedRun, last former) error {
	stale, err := s.resume(saved)
	if err != nil || !s.start.stale {
		return err
	}
	var conflicts []*api.Conflict
	if len(stale) == 0 {
		conflicts = s.inheritedConflicts(branch.LoadStale(saved.Undelivered...)...)
	} else if conflicts, err = s.nameConflicts(stale, s.branch.Names()); err != nil {
		return err
	}
	hadItsChance := last.attempt == s.origin.attempt || last.attempt != 0 && !last.mended && !s.spec.Open
	if hadItsChance && last.policy == s.origin.policy { // a new policy fails any refresh or repair
		return s.staleSnapshot(conflicts, false)
	}
	s.notice("%s has changed since the snapshot read it, so this run must refresh or repair to land", conflicts[0].Path)
	return s.oweUnlessAble(saved, stale, last.attempt != 0 && s.spec.Open)
}

// oweUnlessAble moves the branch past a snapshot's stale reads if no conflict could: the token's holder may not lose,
// and a branch that has started again, or is older than the policy, would only start from the same snapshot once more.
func (s *session) oweUnlessAble(saved *pb.SavedRun, stale []*pb.Stale, repairFailed bool) error {
	newPolicy := world{Run: s.Run}.Settings().PolicyVersion > saved.Branch.Version
	if len(stale) == 0 || !repairFailed && !newPolicy && !s.attempt.Load().Token {
		return nil
	}
	return s.branch.OweStaleReads(judge{s})
}

// inheritedConflicts names the first of the changes that the branch has moved past, and that nobody has heard of.
func (s *session) inheritedConflicts(undelivered ...agent.Stale) []*api.Conflict {
	unheard := slices.Concat(s.branch.OwedChanges(), s.deliveries.again().Stale, undelivered)
	if len(unheard) == 0 {
		return nil
	}
	first := unheard[0]
	if first.Run == "" {
		first.Run, _ = s.winnerOf(first.Version, map[uint64]string{0: ""}) // a run that must stop ends for that reason
	}
	return []*api.Conflict{{Path: s.shown([]string{first.Path})[0], Version: first.Version, Run: first.Run}}
}

// resumeAfterLoss is the source for the run's own last snapshot. If that is of no use, the run starts from the beginning.
func (s *session) resumeAfterLoss(former) (*pb.MovingRun, error) {
	saved, err := s.fetchSnapshot(s.origin.current)
	switch unusable, _ := errors.AsType[*ending](err); {
	case unusable != nil:
		return nil, s.beginWithout(unusable.detail)
	case err == nil && saved.Move.GetExplored() != nil:
		all, err := s.openExplored(saved)
		s.start.collected = errors.Is(err, storeclient.ErrCollected)
		return all, err
	case err == nil && !s.spec.Resume:
		return nil, s.beginAnew()
	case err == nil:
		err = s.resumeIfAble(saved)
	}
	s.start.collected = errors.Is(err, storeclient.ErrCollected)
	return s.inherit(saved, err)
}

func (s *session) resumeIfAble(saved *pb.SavedRun) error {
	stale, err := s.resume(saved)
	if err != nil {
		return err
	}
	if s.start.stale && !saved.WillRepair && !s.repairsByCommand() && !s.dry() {
		s.notice("not going on from snapshot %s, because something that it read has changed", s.origin.current)
		return s.beginAnew()
	}
	s.notice("going on from snapshot %s", s.origin.current)
	s.start.stale = false // after a conflict, the command can do its work from the beginning
	return s.oweUnlessAble(saved, stale, false)
}

// beginWithout is beginAnew for a last snapshot that cannot be had.
func (s *session) beginWithout(why string) error {
	s.notice("not going on from the last snapshot. %s", why)
	return s.beginAnew()
}

// beginAnew ends the session, as if no branch had begun in its attempt.
func (s *session) beginAnew() error {
	s.origin.attempt = 0
	return s.again()
}

// takeUntold begins a repair of the changes that the branch has moved past, and that none of its programs has heard of.
func (s *session) takeUntold() ([]agent.Stale, error) {
	stale, err := s.branch.Untold()
	if err == nil {
		err = s.nameWinners(stale)
	}
	if stale = append(stale, s.deliveries.take(s.start.undelivered)...); err != nil || len(stale) == 0 {
		return nil, err
	}
	s.stale.Store(&stale)
	s.repairs++
	return stale, nil
}

// repairInherited gives the repair command whatever the snapshot's agent had yet to deal with, and this one was not told.
// No commit would be turned back for that, since the branch is past those changes.
func (s *session) repairInherited() error {
	if submitted := s.end != nil || s.effects != nil; submitted || !s.repairsByCommand() || s.unheard.Load() {
		return nil
	}
	stale, err := s.takeUntold()
	if len(stale) == 0 {
		return err
	}
	s.setAside()
	return s.repairWithCommand(stale)
}

// checkSnapshotConflict returns the run's ending if another attempt could not land the snapshot either.
func (s *session) checkSnapshotConflict(stale []*pb.Stale, conflicts []*api.Conflict, repair bool) error {
	newest := s.attempt.Load().head
	for _, key := range stale {
		newest = max(newest, key.Version)
	}
	if err := s.checkNotLanded(newest); err != nil {
		return err
	}
	if s.start.stale && !repair && !s.mended.Load() {
		return s.staleSnapshot(conflicts, s.effects != nil)
	}
	if s.ctx.Err() != nil && s.checked == nil { // it was stopped early, so it has not had its chance
		s.mended.Store(true)
	}
	return nil
}

func (s *session) staleSnapshot(conflicts []*api.Conflict, keeps bool) *ending {
	e := cannotStart("Its snapshot read %q, which has changed since. To land it, start from it with an agent that calls "+
		"`branchyard refresh`, with --repair, or as an open branch.", conflicts[0].Path)
	if e.keeps = keeps; !s.attempt.Load().Token { // or it would count as a sixth abort
		e.reason, e.conflicts = api.ReasonConflict, conflicts
	}
	return e
}

// notice adds a line of the runtime's own to the run's output.
func (r *Run) notice(format string, arguments ...any) {
	fmt.Fprintf(r.Output.stream(true), "branchyard: "+format+"\n", arguments...)
}
