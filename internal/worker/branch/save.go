package branch

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// savedEntryBytes is about what a saved entry or listed name takes, apart from its name and content.
const savedEntryBytes = 128

// Save returns the branch's reads and changes, from which Load makes another like it. Of the files that .gitignore
// makes scratch, it has those under the keep paths. afford hears of the size before anything is copied, and may refuse.
func (b *Branch) Save(keep []string, afford func(bytes int64) error) (saved *pb.SavedBranch, err error) {
	mirror := b.mirror.Load()
	if mirror == nil || b.moving.Load() { // no program runs
		b.sync("")
		return saveSynced(b, keep, afford)
	}
	if refusal := (*mirror).AtOneMoment(func() { saved, err = saveSynced(b, keep, afford) }); refusal != nil {
		return nil, refusal
	}
	return saved, err
}

func saveSynced(b *Branch, keep []string, afford func(bytes int64) error) (*pb.SavedBranch, error) {
	defer b.leave()
	if err := b.enter(nil); err != nil && (!b.moving.Load() || !errors.Is(err, errSealed)) {
		return nil, err
	}
	counted := b.countedReads()
	if err := b.recordDebts(); err != nil {
		return nil, err
	}
	omits, err := b.omittedScratch(keep)
	if err != nil {
		return nil, err
	}
	dropped := b.copyDropped(func(string) bool { return true })
	if err := affordDropped(dropped, b.savedSize(omits), afford); err != nil {
		return nil, withErrno(err, syscall.EFBIG)
	}
	saved := &pb.SavedBranch{
		Version: b.version, OtherReads: slices.Clone(b.otherReads), CountedReads: counted, KeepsClones: true,
		OwnMailboxes: b.data.ownNames(), Awaited: slices.Sorted(maps.Keys(b.data.awaited)),
		Excused: slices.Sorted(maps.Keys(b.excused)),
		Listed:  slices.Sorted(maps.Keys(b.listed)),
		Owed:    slices.DeleteFunc(slices.Sorted(maps.Keys(b.owed)), func(name string) bool { return !b.isOwed(name) }),
		Dropped: slices.Sorted(maps.Keys(b.dropped)), DroppedWrites: dropped, StaleSince: b.since,
		Unreported: SaveStale(b.unreportedChanges()...),
	}
	b.saveTimes(saved)
	for _, e := range b.entries {
		entry, err := b.saveEntry(e, omits(e))
		if err != nil {
			return nil, err
		}
		saved.Entries = append(saved.Entries, entry)
	}
	for _, key := range b.otherReads {
		saved.OtherNames = append(saved.OtherNames, b.otherNames[key])
	}
	for _, m := range b.data.mutations {
		if m.Key != "" {
			saved.Values = append(saved.Values, &pb.Mutation{Op: m.Op, Key: m.Key, Value: m.Value, Amount: m.Amount})
		}
	}
	for _, s := range b.searches {
		saved.Searches = append(saved.Searches, b.saveSearch(s))
	}
	for _, d := range b.forgotten {
		position := slices.Index(b.searches, d.search) + 1
		saved.Debts = append(saved.Debts, &pb.SavedDebt{Stale: SaveStale(d.Stale)[0], Search: uint32(position)})
	}
	b.saveSession(saved)
	return saved, nil
}

// countedReads returns how many of the reads use up a quota. In a branch that has none, any of them might have.
func (b *Branch) countedReads() uint32 {
	free := 0
	if b.options.MaxReads > 0 { // see liftQuota
		free = b.options.MaxReads - int(cmp.Or(b.options.Tenant.GetMaxReads(), limits.DefaultReads))
	}
	return uint32(max(0, b.readCount-max(0, free)))
}

// recordDebts makes the reads and the diffs that a refresh would, and leaves them owed. The debts are then plain data.
func (b *Branch) recordDebts() error {
	defer b.liftQuota()()
	b.dropPaid(func(d *debt) bool { return d.Dropped })
	unpaid := b.debts
	_, err := b.payDebts()
	b.debts = unpaid
	for _, d := range b.forgotten {
		d.rereads = nil
	}
	return b.stored(err)
}

// omittedScratch returns a test for the scratch files that lie under none of the keep paths, and for their directories.
func (b *Branch) omittedScratch(keep []string) (func(*entry) bool, error) {
	if slices.Contains(keep, "") { // so no .gitignore is read, which another run may have reserved
		return func(*entry) bool { return false }, nil
	}
	scratch, ignored, err := b.findScratch()
	if err != nil {
		return nil, err
	}
	work, err := nestedWork(b)
	if err != nil {
		return nil, err
	}
	inIgnoredDir := func(path string) bool {
		for ; path != ""; path = keys.Parent(path) {
			if _, found := slices.BinarySearch(ignored.Names, path+"/"); found {
				return true
			}
		}
		return false
	}
	omitted := map[*entry]bool{}
	for _, e := range b.entries {
		covers := func(dir string) bool { return access.Within(e.path, strings.Trim(dir, "/")) }
		if (scratch[e] || e.dir && e.bare() && !e.wasFile() && inIgnoredDir(e.path)) && !work[e] && !slices.ContainsFunc(keep, covers) {
			omitted[e] = true
		}
	}
	for _, e := range b.entries {
		if !e.changed || !e.exists() || omitted[e] {
			continue
		}
		for dir := keys.Parent(e.path); dir != ""; dir = keys.Parent(dir) {
			delete(omitted, b.paths[dir])
		}
	}
	return func(e *entry) bool { return omitted[e] }, nil
}

func (b *Branch) savedSize(omits func(*entry) bool) int64 {
	size := b.space.values + savedEntryBytes*int64(len(b.otherReads))
	for _, e := range b.entries {
		size += int64(len(e.path) + savedEntryBytes*(1+len(e.listing)))
		if e.changed && e.file != nil && !omits(e) {
			size += e.file.size() - b.namedOrigin(e.file).size()
		}
	}
	return size
}

// namedOrigin returns a file's origin if a recorded read proves that its path still holds it. It need not be copied.
func (b *Branch) namedOrigin(f *file) origin {
	source := b.paths[f.origin.path]
	if f.draft != nil || f.origin.stored == nil || source == nil || !source.wasFile() {
		return origin{}
	}
	if source.base.Version != f.origin.stored.Version {
		return origin{}
	}
	return f.origin
}

func (b *Branch) saveEntry(e *entry, readsOnly bool) (*pb.SavedEntry, error) {
	saved := &pb.SavedEntry{
		Path: e.path, Reliance: uint32(e.reliance), DirRead: e.dirRead, NamesRead: e.namesRead, Probed: e.probed,
		ContentRead: e.contentRead, WasVisible: e.wasVisible, TimeShown: e.shownNs != 0, ShownNs: e.shownNs, Updated: e.updated,
	}
	if e.base != nil {
		saved.Base = withoutContent(e.base)
	}
	for _, listed := range e.listing {
		saved.Listing = append(saved.Listing, &pb.Entry{Name: listed.Name, Kind: listed.Kind, Mode: listed.Mode})
	}
	if readsOnly {
		return saved, nil
	}
	saved.Changed, saved.Dir, saved.DirNs, saved.MergedAt = e.changed, e.dir, e.mtimeNs, e.mergedAt
	saved.SetNames = slices.Sorted(maps.Keys(e.setNames))
	saved.DirCause, saved.DirDateNs = uint32(e.cause), e.dateNs
	saved.Replaced, saved.Tracked, saved.TrackedUntilTold = e.replaced, e.tracked, e.untilTold
	saved.Follows, saved.Vacated, saved.Indexed, saved.Taken = e.follows, e.vacated, e.indexed, e.taken
	if parent := b.paths[keys.Parent(e.path)]; parent != nil {
		saved.Linked = parent.children[baseName(e.path)] == e
	}
	if e.origin != nil {
		saved.Origin = e.origin.path
	}
	for _, other := range e.renames {
		saved.Renames = append(saved.Renames, other.path)
	}
	if !e.changed || e.file == nil {
		return saved, nil
	}
	f, named := e.file, b.namedOrigin(e.file)
	saved.File = &pb.SavedFile{
		Mode: f.mode, Origin: named.path, Own: make([]byte, f.size()-named.size()),
		ByEntry: f.byEntry, Revision: f.revision, WrittenNs: b.placeOf(f), MtimeNs: f.mtimeNs, OwnTime: f.ownTime,
		Age: f.carried.Age(f.isOutput()), StoredNs: f.carried.Ns,
	}
	_, err := b.readAt(f, saved.File.Own, named.size())
	return saved, err
}

func (b *Branch) saveSearch(s *recordedSearch) *pb.SavedSearch {
	saved := &pb.SavedSearch{Spec: s.Spec.CloneVT()}
	if saved.Spec.Sum = nil; saved.Spec.Versions != nil {
		saved.Spec.Versions = new(uint64)
	}
	for p, kept := range s.own {
		saved.Own = append(saved.Own, &pb.SavedSearch_OwnPath{Path: p.path, Kind: string(p.kind), Kept: kept})
	}
	for path, edited := range s.edited {
		if f := b.paths[path].file; f != nil && f.revision == edited.revision {
			saved.Edited = append(saved.Edited, path)
		}
	}
	slices.Sort(saved.Edited)
	return saved
}

// SaveStale returns the stored form of some results of a repair or refresh.
func SaveStale(stale ...agent.Stale) (saved []*pb.SavedStale) {
	for _, s := range stale {
		saved = append(saved, &pb.SavedStale{
			Path: s.Path, Version: s.Version, Run: s.Run, Diff: s.Diff, Dropped: s.Dropped, OwnDiff: s.OwnDiff,
		})
	}
	return saved
}

// LoadStale undoes SaveStale.
func LoadStale(saved ...*pb.SavedStale) (stale []agent.Stale) {
	for _, s := range saved {
		stale = append(stale, agent.Stale{
			Path: s.Path, Version: s.Version, Run: s.Run, Diff: s.Diff, Dropped: s.Dropped, OwnDiff: s.OwnDiff,
		})
	}
	return stale
}
