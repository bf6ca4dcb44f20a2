// Package snapshotbackup carries runs' snapshots from one cluster to another that has none of its history.
//
// A snapshot's reads are true at an old version, and a backup holds only its own. So Export moves each snapshot to the
// backup's version. Each stale read stays owed, with its diff and any write that rested on it, so a run from the
// snapshot must still refresh or repair before it lands. Bind then points the reads at the restored files.
// Its git repository goes the same way: see gitrepo.Repository.Detach.
package snapshotbackup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/searchclient"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitrepo"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// lookupBatch is how many names are looked up at once.
const lookupBatch = 1024

const gitCacheBytes = 16 << 20

// Converter implements gateway.SnapshotConverter.
type Converter struct {
	// TempDir is where a large snapshot's files are kept while it is moved.
	TempDir string
}

// Export visits, by id, each snapshot that existed at the request's version and whose family had not landed.
// It passes over those that have been collected, so the caller must see that the horizon stays where it was.
func (c Converter) Export(
	ctx context.Context, stores *storeclient.Client, tenants []*api.Tenant, index uint64,
	request *api.BackupRequest, visit func(*api.SnapshotPart) error,
) error {
	at := stores.At(api.DefaultTenant, request.At)
	all, err := at.KeptRuns(ctx, access.SnapshotPrefix, index)
	if err != nil {
		return err
	}
	all = slices.DeleteFunc(all, func(id string) bool { return id <= request.After })
	config := &pb.Config{Tenants: tenants, Policy: request.Policy, PolicyVersion: request.PolicyVersion}
	w := &world{c.TempDir, stores, searchclient.New(stores), branch.NewSettings(config), gitrepo.NewCache(gitCacheBytes), request.At, request.GetOldest(), index}
	for ids := range slices.Chunk(all, lookupBatch) {
		markers := make([]string, len(ids))
		for i, id := range ids {
			markers[i] = access.FamilyMarker(access.FamilyOf(id))
		}
		landed, err := at.ContextEntries(ctx, markers)
		if err != nil {
			return err
		}
		for i, id := range ids {
			if landed[i].Kind != pb.Entry_MISSING {
				continue
			}
			if err := w.export(ctx, id, visit); err != nil && !errors.Is(err, storeclient.ErrCollected) {
				return fmt.Errorf("snapshot %s: %w", id, err)
			}
		}
	}
	return nil
}

func (w *world) export(ctx context.Context, id string, visit func(*api.SnapshotPart) error) error {
	end, _, err := w.stores.Receipt(ctx, api.DefaultTenant, id, w.index)
	if err != nil || end.GetReceipt().GetReason() != api.ReasonSnapshot || end.Collected {
		return err
	}
	encoded, err := w.stores.RunBody(ctx, api.DefaultTenant, id, end.KeptChanges)
	if err != nil {
		return err
	}
	saved := &pb.SavedRun{}
	if err := saved.UnmarshalVT(pb.KeptMessage(encoded)); err != nil || saved.Move != nil {
		return err
	}
	part := &api.SnapshotPart{Id: id, Tenant: end.Receipt.Tenant}
	switch err := w.advance(ctx, part.Tenant, saved); {
	case errors.Is(err, branch.ErrForbidden), errors.Is(err, limits.ErrExceeded), errors.Is(err, errSpoilt):
		part.Unusable = err.Error()
	case err != nil:
		return err
	default:
		part.Data, _ = pb.EncodeKept(saved) // it has no field that can fail
	}
	return visit(part)
}

// advance moves a snapshot to the world's version, as a run from it would. Only its branch and its repository change.
func (w *world) advance(ctx context.Context, name string, saved *pb.SavedRun) error {
	tenant := w.settings.Tenants[name]
	branch.RelinkWorkTrees(saved.Branch)
	lifecycle.ScreenRepository(saved, tenant)
	b := branch.New(ctx, w, branch.Options{
		Version: w.version, Tenant: tenant, Resumes: true, RunsChecks: true,
		Searches: w.searches.For(name, memorypool.Share{}, func(time.Duration) {}),
	})
	defer b.Close()
	var scratch *branch.ScratchTimes
	if len(saved.Scratch) > 0 {
		scratch = scratch.InPlace()
	}
	stale, err := b.Resume(saved.Branch, scratch, w)
	if err != nil {
		return err
	}
	if len(stale) > 0 {
		if err := b.OweStaleReads(w); err != nil {
			return err
		}
	}
	if saved.Repository != nil {
		if err := w.detach(ctx, b, tenant, saved); err != nil {
			return err
		}
	}
	counted := saved.Branch.CountedReads
	saved.Branch, err = b.Save([]string{""}, func(int64) error { return nil })
	if err == nil {
		saved.Branch.CountedReads = min(counted, saved.Branch.CountedReads)
	}
	return err
}

// Bind returns what to store for a snapshot that Export gave, in a cluster that has the backup's workspace at a version.
func (Converter) Bind(ctx context.Context, at storeclient.Snapshot, encoded []byte) ([]byte, error) {
	saved := &pb.SavedRun{}
	if err := saved.UnmarshalVTUnsafe(pb.KeptMessage(encoded)); err != nil || saved.Branch == nil {
		return nil, fmt.Errorf("%w: it cannot be read", os.ErrInvalid)
	}
	saved.Branch.Version, saved.Branch.Origin = at.Version, at.Version
	forgetVersions(saved)
	if err := attach(saved, at.Version); err != nil {
		return nil, err
	}
	looked := slices.DeleteFunc(slices.Clone(saved.Branch.Entries), func(e *pb.SavedEntry) bool { return e.Base == nil })
	for entries := range slices.Chunk(looked, lookupBatch) {
		if err := bindEntries(ctx, at, entries); err != nil {
			return nil, err
		}
	}
	return pb.EncodeKept(saved)
}

// forgetVersions takes the old cluster's versions out of what a snapshot owes. Here they are other commits', or yet to come.
func forgetVersions(saved *pb.SavedRun) {
	saved.Branch.StaleSince = 0
	forgetArrivals(saved.Branch)
	if origin := saved.Provenance; origin != nil {
		for _, e := range saved.Branch.Entries {
			if e.Base.GetKind() == pb.Entry_FILE && e.Base.Version > origin.Since {
				origin.ChangedBefore = append(origin.ChangedBefore, e.Path)
			}
		}
		origin.Since, origin.ChangedBefore = saved.Branch.Version, slices.Compact(slices.Sorted(slices.Values(origin.ChangedBefore)))
		origin.Refreshed = origin.Refreshed || len(saved.Branch.Debts) > 0
	}
	for _, dropped := range saved.Branch.DroppedWrites {
		dropped.Fork = 0
	}
	for _, e := range saved.Branch.Entries {
		if age := e.File.GetAge(); filetime.Carried(age, 0).Place != 0 { // the restore has put all commits in one
			age.ContentVersion, age.Between = 0, age.Built
		}
	}
	reports := slices.Concat(saved.Stale, saved.Undelivered, saved.Branch.Unreported)
	for _, debt := range saved.Branch.Debts {
		reports = append(reports, cmp.Or(debt.Stale, &pb.SavedStale{}))
	}
	for _, report := range reports {
		report.Version = 0
	}
}

// forgetArrivals has every restored file count as one that a move may have brought, since they all have one version.
// So the branch's outputs from before a move stay older than its sources, at the cost of a rebuild.
func forgetArrivals(saved *pb.SavedBranch) {
	var allArrivedNs int64
	for _, arrival := range saved.Arrivals {
		if arrival.Seen, arrival.Head = 0, saved.Version; arrival.Whole {
			allArrivedNs = arrival.LastNs
		}
	}
	for _, e := range saved.Entries {
		if e.ShownNs <= allArrivedNs && allArrivedNs != 0 { // it would be older than files that it followed
			e.TimeShown, e.ShownNs = false, 0
		}
	}
}

func bindEntries(ctx context.Context, at storeclient.Snapshot, entries []*pb.SavedEntry) error {
	var files []*pb.SavedEntry
	var paths []string
	for _, e := range entries {
		if e.Base.Kind == pb.Entry_FILE {
			files, paths = append(files, e), append(paths, e.Path)
		} else {
			e.Base.Version = 0
		}
	}
	found, err := at.Lookup(ctx, paths, false)
	if err != nil {
		return err
	}
	for i, e := range files {
		if found[i].Kind != pb.Entry_FILE || found[i].Size != e.Base.Size {
			return fmt.Errorf("%w: %q is not the file that it read", os.ErrInvalid, e.Path)
		}
		e.Base = found[i].CloneVT()
		e.Base.Content, e.Base.HasContent = nil, false
		if e.MergedAt != 0 {
			e.MergedAt = e.Base.Version
		}
	}
	return nil
}

// A world is a branch.World whose head is the backup's version. As a branch.Judge it remembers no change, so the
// branch compares each of its reads with the stores.
type world struct {
	tempDir  string
	stores   *storeclient.Client
	searches *searchclient.Client
	settings *branch.Settings
	gitCache *gitrepo.Cache
	// The history is held from oldest on.
	version, oldest, index uint64
}

func (w *world) At(version uint64) branch.Snapshot { return w.stores.At(api.DefaultTenant, version) }
func (w *world) Settings() *branch.Settings        { return w.settings }
func (*world) Now() time.Time                      { return time.Now() }
func (*world) NewLock() sync.Locker                { return new(sync.Mutex) }
func (*world) Failed(error)                        {}

func (w *world) NewSpill() (branch.Spill, error) {
	file, err := os.CreateTemp(w.tempDir, "snapshot")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, cmp.Or(err, file.Close())
	}
	return file, nil
}

func (w *world) Check(_ context.Context, since uint64, served []keys.Key) (head uint64, stale []*pb.Stale, err error) {
	if since < w.version {
		for _, key := range served {
			stale = append(stale, &pb.Stale{Key: key})
		}
	}
	return w.version, stale, nil
}

func (w *world) Reserve(
	ctx context.Context, _ *pb.Footprint, since uint64, served []keys.Key,
) (head uint64, stale []*pb.Stale, err error) {
	return w.Check(ctx, since, served)
}
