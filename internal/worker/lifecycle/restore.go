package lifecycle

import (
	"cmp"
	"errors"
	"fmt"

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
	// attempt is the last in which a session began, and mends says that its agent refreshed or repaired.
	attempt uint32
	mends   bool
}

// start is what a session keeps of the snapshot that it began with.
type start struct {
	scratch archive
	// repository is set until the branch is mounted.
	repository *pb.SavedRepository
	// stale says that some of the snapshot's reads had changed already.
	stale bool
	// collected says that the last snapshot before a restart was found to be gone as it was loaded.
	collected bool
}

// noteOrigin takes the run's acceptance.
func (r *Run) noteOrigin(accepted *pb.Start) {
	if r.spec.Resume {
		r.snapshotIDs.last.Store(accepted.Snapshot)
		r.origin.once = accepted.Snapshot
	}
	if move := r.request.Move; move != nil {
		r.ordinal = move.Ordinal
		r.moves.Store(move.Number)
	}
	for _, snapshot := range [...]string{r.spec.FromSnapshot, accepted.Snapshot, r.request.GetMove().GetSnapshot()} {
		r.family.join(familyOf(snapshot))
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

// restore starts the session's branch from a snapshot, if the run has one.
func (s *session) restore() error {
	if s.Arriving() {
		return s.arrive()
	}
	id, former := s.nextSnapshot(), s.origin
	s.origin = origin{current: id, attempt: s.began}
	if id == "" {
		return nil
	}
	defer s.watch.pause()()
	s.repay() // what the last session kept
	saved, err := s.fetchSnapshot(id)
	switch {
	case former.once != "":
		err = s.resumeAfterLoss(saved, err)
		s.start.collected = errors.Is(err, storeclient.ErrCollected)
	case err == nil:
		err = s.startFrom(saved, former)
	}
	defer s.repay()
	if err != nil {
		return s.checkCollected(err)
	}
	return s.adopt(saved)
}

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
	s.origin.attempt = 0
	return s.resumeAfterLoss(nil, collectedSnapshot(s.origin.current))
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
	if err := saved.UnmarshalVT(encoded); err != nil || saved.Format != savedFormat {
		return nil, cannotStart("Snapshot %q is in a format that this worker cannot read.", id)
	}
	s.screenRepository(saved)
	return saved, nil
}

// resume brings a snapshot into the branch, and returns those of its reads that are stale.
func (s *session) resume(saved *pb.SavedRun) ([]*pb.Stale, error) {
	if err := s.checkNotLanded(s.branch.Version()); err != nil {
		return nil, err
	}
	if err := s.pin(oldestVersion(saved)); err != nil { // every later session loads the snapshot anew
		return nil, err
	}
	stale, err := s.branch.Resume(saved.Branch, judge{s})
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

// startFrom gives the agent one chance to bring a stale snapshot up to date, and more only if it has shown that it can.
func (s *session) startFrom(saved *pb.SavedRun, former origin) error {
	if saved.Move != nil { // it has no family
		return cannotStart("Snapshot %q only served to move an open branch.", s.origin.current)
	}
	stale, err := s.resume(saved)
	if err != nil || !s.start.stale {
		return err
	}
	conflicts, err := s.nameConflicts(stale, s.branch.Names())
	if err != nil {
		return err
	}
	if len(stale) == 0 {
		unread := s.branch.Owed()
		for _, item := range saved.Undelivered {
			unread = append(unread, item.Path)
		}
		conflicts[0].Path = s.shown(unread)[0]
	}
	if former.attempt == s.began || former.attempt != 0 && !former.mends {
		return s.staleSnapshot(conflicts)
	}
	s.notice("%s has changed since the snapshot read it, so this run must refresh or repair to land", conflicts[0].Path)
	return nil
}

// resumeAfterLoss starts from the run's last snapshot, or else from the beginning if that is of no use.
func (s *session) resumeAfterLoss(saved *pb.SavedRun, fetching error) error {
	if unusable, ok := errors.AsType[*ending](fetching); ok {
		s.notice("not going on from the last snapshot. %s", unusable.detail)
		return s.again()
	} else if fetching != nil {
		return fetching
	}
	if _, err := s.resume(saved); err != nil {
		return err
	}
	if s.start.stale && !saved.WillRepair && !s.repairsByCommand() && !s.dry() {
		s.notice("not going on from snapshot %s, because something that it read has changed", s.origin.current)
		s.origin.attempt = 0
		return s.again()
	}
	s.notice("going on from snapshot %s", s.origin.current)
	s.start.stale = false // after a conflict, the command can do its work from the beginning
	return nil
}

// adopt takes all that a snapshot has beside its branch.
func (s *session) adopt(saved *pb.SavedRun) (err error) {
	s.origin.repairs, s.refreshed = saved.Repairs, saved.Refreshes
	s.start.repository = saved.Repository
	s.inheritedSpec.Store(inheritSandbox(s.spec, saved.Sandbox))
	s.ownMessage.Store(saved.Message)
	s.author.Store(saved.Author)
	s.readHistory.Store(saved.ReadHistory)
	s.stale.Store(new(branch.LoadStale(saved.Stale...)))
	s.deliveries.add(branch.LoadStale(saved.Undelivered...))
	for _, name := range saved.Branch.OwnMailboxes {
		s.mailboxes.Store(name, true)
	}
	s.start.scratch.close()
	s.start.scratch, err = s.newArchive(PiecesOf(saved.Scratch))
	return err
}

// repairInherited gives the repair command whatever the snapshot's agent had yet to read, and this one has not.
// No commit would be turned back for that, since the branch is past those changes.
func (s *session) repairInherited() error {
	submitted := s.end != nil || s.effects != nil
	if !s.start.stale || !s.repairsByCommand() || submitted {
		return nil
	}
	undelivered := s.deliveries.again()
	stale := append(s.branch.OwedChanges(), undelivered.Stale...)
	if len(stale) == 0 {
		return nil
	}
	s.deliveries.acknowledge(undelivered.Serial)
	s.stale.Store(&stale)
	s.repairs++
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
	s.origin.mends = s.origin.mends || s.willRepair.Load()
	if s.start.stale && !repair && !s.origin.mends {
		return s.keepingIfAble(s.staleSnapshot(conflicts))
	}
	return nil
}

func (s *session) staleSnapshot(conflicts []*api.Conflict) *ending {
	e := cannotStart("Its snapshot read %q, which has changed since. To land it, start from it with an agent that calls "+
		"`branchyard refresh`, with --repair, or as an open branch.", conflicts[0].Path)
	if !s.attempt.Load().Token { // or it would count as a sixth abort
		e.reason, e.conflicts = api.ReasonConflict, conflicts
	}
	return e
}

// notice adds a line of the runtime's own to the run's output.
func (r *Run) notice(format string, arguments ...any) {
	fmt.Fprintf(r.Output.stream(true), "branchyard: "+format+"\n", arguments...)
}
