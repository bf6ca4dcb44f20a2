package lifecycle

import (
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A gateway of release 0.4 gives any run to any worker. So until the upgrade is complete, a body in a newer format is
// stored with a translation. One that has none is still stored, and that release refuses it.

// encodeKept returns kept changes as they are stored.
func (r *Run) encodeKept(kept *pb.Kept) ([]byte, error) {
	if !r.translates(kept, keptBytes) {
		return pb.EncodeKept(kept)
	}
	older, err := branch.OnOneFork(r.lease, kept, func(version uint64) branch.Snapshot { return r.host.Stores.At(r.spec.Tenant, version) })
	if older == nil || err != nil {
		return pb.EncodeKept(kept)
	}
	older.Format = builtin.KeptFormat(older)
	return pb.EncodeTranslated(kept, older)
}

// encodeSnapshot returns a snapshot as it is stored. One with a Move has no branch to translate.
func (s *session) encodeSnapshot(saved *pb.SavedRun, loan *loan) ([]byte, error) {
	if saved.Move != nil || !s.translates(saved, limits.SnapshotBytes) || loan.take(int64(saved.SizeVT())) != nil {
		return pb.EncodeKept(saved)
	}
	older, options := saved.CloneVT(), s.branchOptions(saved.Branch.Version)
	options.Resumes, options.UsesMailbox = true, nil
	copied := branch.New(s.ctx, world{s.Run, func(error) {}}, options)
	defer copied.Close()
	var err error
	if older.Branch, err = copied.Unshow(older.Branch, loan.take); err != nil {
		return pb.EncodeKept(saved)
	}
	older.Format = savedFormat
	return pb.EncodeTranslated(saved, older)
}

// translates reports whether a body needs a translation, and leaves room for one.
func (r *Run) translates(body pb.KeptBody, limit int) bool {
	settings, err := r.host.Sequencer.Settings(r.lease, 0)
	return err == nil && settings.Upgrading && pb.IsNewerThan04(body) && 2*body.SizeVT() <= limit
}
