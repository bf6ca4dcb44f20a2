package lifecycle

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"unicode/utf8"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/accept"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitrepo"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// Snapshots
//
// A snapshot is stored as the kept changes of a run of its own, which has the snapshot's id and ends at once. So it is
// replicated, charged to its tenant and collected as those are, and the version that it was taken at is kept with it.

// These are the values of pb.SavedRun.Format.
const savedFormat, newerFormat = 2, 4

// snapshotIDs makes names that nobody can guess. It is safe for concurrent use.
type snapshotIDs struct {
	nonce uint64 // of the execution
	count atomic.Uint32
	last  atomic.Value // the string that a run which resumes was last given
}

func (ids *snapshotIDs) next() string {
	sum := sha256.Sum256(fmt.Append(nil, ids.nonce, ids.count.Add(1)))
	return fmt.Sprintf("%x", sum[:8])
}

var _ agent.Snapshotter = socket{}

func (k socket) SaveSnapshot(scratch []byte, keep []string) (string, error) {
	s := k.session
	if s.applying() != nil {
		return "", errNoSnapshot
	}
	s.family.join(access.FamilyFoundedBy(s.spec.Id)) // before the branch can be sealed, so its commit has the marker
	loan := loan{share: s.host.Memory.For(s.spec.Tenant)}
	defer loan.repay()
	s.steering.Lock()
	all, err := s.save(withoutRest, keep, func(size int64) error { return loan.takeForBranch(size + int64(len(scratch))) })
	s.steering.Unlock()
	if err != nil {
		return "", err
	}
	saved := all.Saved
	if saved.Scratch = scratch; saved.Unheard {
		return "", errUnheardSnapshot
	}
	if s.spec.Open { // a conflict hands its caller the dropped writes, as a refresh does
		saved.Branch.Debts = slices.DeleteFunc(saved.Branch.Debts, func(d *pb.SavedDebt) bool {
			_, owed := slices.BinarySearch(saved.Branch.Owed, d.Stale.Path)
			return d.Stale.Dropped && !owed
		})
	}
	id, serial, err := s.store(saved)
	if err != nil {
		return "", err
	}
	if s.spec.Resume || !s.family.logged.Load() {
		amend := &pb.Amend{Snapshot: id, SnapshotSerial: serial}
		if s.spec.Resume { // a restart has a new fork
			amend.PinnedVersion = new(oldestVersion(saved))
		}
		if err := s.amend(s.ctx, amend); err != nil {
			return "", err
		}
		s.family.logged.Store(true)
	}
	if s.spec.Resume {
		s.snapshotIDs.last.Store(id)
	}
	return id, nil
}

var errUnheardSnapshot = fmt.Errorf("a reply with a message or a restart was never read, so no snapshot of this attempt could land: %w", syscall.EINVAL)

var errNoSnapshot = fmt.Errorf("neither a check nor an apply can take a snapshot: %w", syscall.EINVAL)

func (checkSocket) SaveSnapshot([]byte, []string) (string, error) { return "", errNoSnapshot }

// saveRepair has a snapshot say what a repair command is still at work on, so that a run from it hears of that too.
func (s *session) saveRepair(saved *pb.SavedRun) {
	named := map[string]bool{}
	for _, item := range saved.Undelivered {
		named[item.Path] = true
	}
	for _, name := range saved.Branch.Owed {
		named[name] = true
	}
	for _, item := range s.repairNews.again().Stale {
		if !named[item.Path] {
			saved.Undelivered = append(saved.Undelivered, branch.SaveStale(item)...)
			saved.Branch.Debts = slices.DeleteFunc(saved.Branch.Debts, func(d *pb.SavedDebt) bool { return d.Stale.Path == item.Path })
		}
	}
	if slices.ContainsFunc(saved.Branch.DroppedWrites, (*pb.Dropped).GetShown) {
		saved.Format = newerFormat
	}
}

// dropGitWithSecret takes a snapshot's repository away if a secret is in its messages or settings. A commit cannot be
// masked, since its id covers its message, and that would land in the clear once the tenant had other secrets.
func (s *session) dropGitWithSecret(saved *pb.SavedRun) {
	hidden := s.Output.secrets.now()
	if len(hidden) == 0 || saved.Repository == nil {
		return
	}
	hasSecret := func(text string) bool { return hidden.Mask(text) != text }
	inGitDir := func(e *pb.SavedEntry) bool {
		return access.Within(e.Path, branch.GitDir) && utf8.Valid(e.File.GetOwn()) && hasSecret(gitrepo.AgentsText(e.File.GetOwn()))
	}
	if message, _ := s.ownMessage.Load().(string); hasSecret(message) || slices.ContainsFunc(saved.Branch.Entries, inGitDir) {
		fmt.Fprintln(s.Output.stream(true), "branchyard: the snapshot has the files but not git's commits, index and stash, because those hold a secret")
		dropRepository(saved)
	}
}

// store returns once a snapshot is durable.
func (s *session) store(saved *pb.SavedRun) (id string, serial uint64, err error) {
	if err := s.checkScratch(); err != nil {
		return "", 0, fmt.Errorf("%w: %w", err, syscall.ENOSPC)
	}
	s.dropGitWithSecret(saved)
	encoded, err := pb.EncodeKept(saved)
	if err != nil {
		return "", 0, err
	}
	id = access.SnapshotPrefix + s.family.String() + "-" + s.snapshotIDs.next()
	serial, err = s.storeInHolder(id, &api.Receipt{
		Outcome: api.Aborted, Reason: api.ReasonSnapshot, Fork: oldestVersion(saved), Bookkeeping: true,
		Detail: fmt.Sprintf("It is a snapshot of run %s. Start from it with `branchyard run --from`.", s.spec.Id),
	}, encoded)
	return id, serial, err
}

// storeInHolder returns once some bytes are durable as the kept changes of a new run, which ends with the receipt.
func (s *session) storeInHolder(id string, receipt *api.Receipt, encoded []byte) (serial uint64, err error) {
	holder, err := s.acceptHolder(id)
	if err != nil {
		return 0, err
	}
	finish := &pb.Finish{Receipt: receipt}
	request := &pb.Request{Call: &pb.Request_Finish{Finish: finish}}
	body, uploads := holder.runBody(nil, encoded)
	finish.KeptChanges = body
	_, err = holder.stageAndCall(s.ctx, uploads, &finish.Proofs, func() {}, request)
	if holder.concluded(err) != nil { // nobody else will end it
		_ = holder.sendFinish(&ending{outcome: api.Aborted, reason: api.ReasonClosed, detail: "It was not stored."})
		return 0, err
	}
	if err := holder.fetchReceipt(); err != nil {
		return 0, err
	}
	if !holder.end.receipt.ChangesKept {
		return 0, fmt.Errorf("the snapshot was not stored: %s", holder.end.receipt.Detail)
	}
	return holder.serial(), nil
}

// acceptHolder returns the run that a snapshot will be stored with. The caller must end it.
func (r *Run) acceptHolder(id string) (*Run, error) {
	verdict, err := accept.Run(r.lease, r.host.Sequencer, r.host.Stores.Receipt, r.spec.Tenant, 0, &pb.Accept{
		Run: id, Node: r.host.Name, Incarnation: r.incarnation, Nonce: r.snapshotIDs.nonce, Summary: summary.Snapshot,
		AbsentAtIndex: r.attempt.Load().index, DryRun: true, Bookkeeping: true, NeedsBytes: true,
	})
	switch {
	case err != nil:
		return nil, err
	case verdict.Status == pb.Response_REFUSED:
		return nil, fmt.Errorf("the snapshot was refused: %s: %w", verdict.Refusal.GetDetail(), syscall.EDQUOT)
	case verdict.Status != pb.Response_OK:
		return nil, errors.New("the leader did not take the snapshot: " + cmp.Or(verdict.Error, verdict.Status.String()))
	}
	holder := &Run{
		host: r.host, spec: &api.RunSpec{Id: id, Tenant: r.spec.Tenant},
		lease: r.lease, incarnation: r.incarnation,
	}
	holder.beginAttempt(verdict, nil)
	holder.slack.Start(r.host.Clock.Now())
	return holder, nil
}
