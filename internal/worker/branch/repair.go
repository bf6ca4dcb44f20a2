package branch

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	diffFileSize = 16 << 20 // a larger file gets no diff
	diffBytes    = 16 << 20 // all the diffs of one repair
)

// ErrCannotRepair means that the branch changed directories which another run changed too.
// Only a new branch will do.
var ErrCannotRepair = errors.New("the conflict is in directories that this run changed")

type lostWriteError struct{}

func (lostWriteError) Error() string {
	return "a mapped file was written while the branch was submitted"
}
func (lostWriteError) Unwrap() error { return ErrCannotRepair }

// Restart makes the branch a fresh one at a version, for a new attempt of an agent that is still running.
func (b *Branch) Restart(version uint64, guard Guard) {
	_ = b.changeAll(func() { b.restart(version, guard) }) // the world hears of a failure
}

func (b *Branch) restart(version uint64, guard Guard) {
	b.guard = guardState{Guard: guard, checked: b.world.Now()}
	b.moveTo(version)
	b.options.Version = version
	b.takeHanded()
	b.sealed, b.lostWrite = nil, false
	for _, e := range b.entries {
		b.unlink(e)
		b.notice(e.path)
	}
	b.clear()
}

// Repair moves a sealed branch to the head, for a new attempt that keeps this one's work.
//
// Whatever is stale is forgotten, with the branch's writes to it, and is owed: see Owed. The rest is
// still true at the head, so the branch goes on showing one prefix of the commit order. A stale file
// whose read a rule excuses is not the agent's concern: its edit is merged into the new content here.
// The result has everything but the names of the runs.
func (b *Branch) Repair(guard Guard) ([]agent.Stale, error) {
	var err error
	r := repair{Branch: b}
	refusal := b.changeAll(func() { err = r.run(guard) })
	if err = cmp.Or(refusal, err); err != nil {
		return nil, err
	}
	return r.stale, nil
}

func (r *repair) run(guard Guard) error {
	if r.failure != nil {
		return r.failure
	}
	if r.lostWrite {
		return lostWriteError{}
	}
	spared := r.sealed.spared
	r.written = writtenNames(r.sealed.Mutations)
	r.dependOnEntriesSet()
	r.guard, r.sealed = guardState{Guard: guard, checked: r.world.Now()}, nil
	head, changed, err := r.recheck()
	if err == nil {
		changed, err = r.judgeSearches(head, changed)
	}
	if err != nil {
		return r.fail(err)
	}
	r.changed, r.changedAt = changed, make(map[keys.Key]uint64, len(changed))
	for _, s := range changed {
		r.changedAt[s.Key] = 1 + s.Version
	}
	if r.changedAt[keys.Policy()] != 0 {
		return ErrCannotRepair
	}
	// A file is the agent's concern after all if an entry that it asked for has changed.
	for _, key := range r.otherReads {
		if r.changedAt[key] != 0 {
			delete(spared, r.paths[r.otherNames[key]])
		}
	}
	r.before = r.snapshot
	r.moveTo(max(head, r.version)) // a deposed leader may answer as of an older version
	r.options.Version = r.version
	r.owed, r.dropped, r.owedSearches = map[string]bool{}, map[string]bool{}, nil
	for _, e := range r.entries {
		if err := r.refresh(e, spared[e]); err != nil {
			return err
		}
	}
	if err := cmp.Or(r.dropRenames(), r.dropListedWrites()); err != nil {
		return err
	}
	r.forgetStaleSearches()
	r.refreshData()
	return nil
}

// dependOnEntriesSet records the entries that typed edits rest on. Carrying an edit over compares only bytes,
// and would miss an entry that was set to the value that it had, or a line whose number has changed.
func (b *Branch) dependOnEntriesSet() {
	for _, m := range b.sealed.Mutations {
		if m.Op == pb.Mutation_EDIT_FILE && b.paths[m.Key].file.byEntry {
			for name := range edit.Reads(m.Edit) {
				b.record(keys.Entry(m.Key, name), m.Key)
			}
		}
	}
}

// recheck finds which served keys have changed. A reserving attempt first holds them, so that they stay as they are.
func (b *Branch) recheck() (head uint64, stale []*pb.Stale, err error) {
	g, served := &b.guard, b.servedKeys()
	wanted := &pb.Footprint{Writes: g.Held.All()}
	if !g.Reserving && len(wanted.Writes) == 0 {
		return g.Judge.Check(b.ctx, b.version, served)
	}
	if g.Token {
		wanted.Reads = slices.DeleteFunc(slices.Clone(served), g.holds)
	}
	g.noteHeld(wanted)
	return g.Judge.Reserve(b.ctx, wanted, b.version, served)
}

type repair struct {
	*Branch
	before  Snapshot
	changed []*pb.Stale
	// changedAt is one more than the version that changed each stale key, which is 0 if nobody knows it.
	changedAt map[keys.Key]uint64
	written   map[string]bool // by the sealed branch
	halves    []half
	stale     []agent.Stale
	hidden    bool // something is stale that the tenant may not see
	diffBytes int
}

// A half is the other end of a rename whose one end was dropped.
type half struct {
	*entry
	changedAt uint64
}

// owe tells the agent of a name that is stale, and whose writes are dropped.
func (r *repair) owe(name string, changedAt uint64, diff string) {
	if r.diffBytes += len(diff); r.diffBytes > diffBytes {
		diff = ""
	}
	if r.written[name] {
		r.dropped[name] = true
	}
	if !r.owed[name] {
		r.owed[name] = true
		r.stale = append(r.stale, agent.Stale{Path: name, Version: changedAt - 1, Diff: diff})
	}
}

// removedAround reports whether the branch removed a directory at or above a path.
func (r *repair) removedAround(dir string) bool {
	for ; dir != ""; dir = keys.Parent(dir) {
		if e := r.paths[dir]; e != nil && e.changed && !e.dir {
			return true
		}
	}
	return false
}

func (r *repair) refresh(e *entry, spared bool) error {
	if version := r.changedAt[keys.Names(e.path)]; version != 0 && e.namesRead {
		if r.removedAround(e.path) {
			return ErrCannotRepair
		}
		e.listing, e.namesRead = nil, false
		r.readCount--
		r.owe(e.path+"/", version, "")
		r.notice(e.path)
	}
	version := max(r.changedAt[keys.File(e.path)], r.changedAt[keys.Dir(e.path)])
	if version == 0 {
		return nil
	}
	if r.inChangedDirs(e) {
		return ErrCannotRepair
	}
	return r.refreshFile(e, version, spared)
}

func (r *repair) inChangedDirs(e *entry) bool {
	return e.dir || len(e.children) > 0 || r.removedAround(keys.Parent(e.path))
}

func (r *repair) noteHalves(dropped *entry, changedAt uint64) {
	for _, other := range dropped.renames {
		r.halves = append(r.halves, half{other, changedAt})
	}
}

// dropRenames drops the other ends of the renames that have lost one. The file would otherwise be at both, or at neither.
func (r *repair) dropRenames() error {
	for i := 0; i < len(r.halves); i++ {
		h := r.halves[i]
		if !h.changed {
			continue
		} else if r.inChangedDirs(h.entry) {
			return ErrCannotRepair
		}
		old := *h.entry
		r.forget(h.entry)
		r.unlink(&old)
		if r.noteHalves(&old, h.changedAt); r.written[h.path] {
			r.owe(h.path, h.changedAt, "")
		}
	}
	return nil
}

func (r *repair) refreshFile(e *entry, version uint64, spared bool) error {
	found, err := r.snapshot.Lookup(r.ctx, []string{e.path}, true)
	if err != nil {
		return r.fail(err)
	}
	before, now := origin{r.before, e.path, e.base}, origin{r.snapshot, e.path, found[0]}
	old, level := *e, e.reliance
	r.forget(e)
	defer r.unlink(&old)

	// The edit merges again only if the file has seen nothing but merged edits, as at a commit.
	if spared && level < strict && now.stored.Kind == pb.Entry_FILE && now.stored.BaseVersion == before.stored.BaseVersion {
		r.learn(e.path, now.stored, level)
		if r.excused == nil {
			r.excused = map[string]bool{}
		}
		if r.excused[e.path] = r.excused[e.path] || level == excusable; !old.changed {
			return nil
		}
		if merged, err := r.carry(e, old.file, before); err != nil {
			return err
		} else if merged {
			e.mergedAt, e.renames = now.stored.Version, old.renames
			return nil
		}
		r.forget(e)
	}
	delete(r.excused, e.path)
	r.noteHalves(&old, version)
	if !r.rules.CanSee(e.path) { // only the runtime has read it, and does so again at the next seal
		r.hidden = true
		return nil
	}
	diff, err := r.diff(before, now)
	r.owe(e.path, version, diff)
	return err
}

// forget makes a path unknown again. It leaves the path's file to the caller.
func (r *repair) forget(e *entry) {
	if e.reliance != unread {
		r.readCount--
	}
	if e.dirRead {
		r.readCount--
	}
	updated := !e.changed && (e.updated || e.shownNs != 0)
	*e = entry{path: e.path, listing: e.listing, namesRead: e.namesRead, updated: updated}
	r.notice(e.path)
}

// unlink takes an entry's file away from it.
func (b *Branch) unlink(e *entry) {
	if f := e.file; f != nil {
		f.entry, e.file = nil, nil
		b.release(f)
	}
}

// carry makes the change from before to ours on the file that is now at an entry, and reports whether it merged.
func (r *repair) carry(e *entry, ours *file, before origin) (bool, error) {
	rule := r.guess(e.path).Rule
	if rule.Kind == merge.Append && ours.draft == nil && ours.origin.stored == before.stored {
		text := make([]byte, ours.own.size)
		if err := ours.own.read(&r.space, text, 0); err != nil {
			return false, err
		}
		return true, r.writeAt(r.fileOf(e), text, int64(e.base.Size))
	}
	base, err := r.readOrigin(before, 0, int(before.size()))
	if err != nil {
		return false, err
	}
	content, err := r.readAll(ours)
	if err != nil {
		return false, err
	}
	return r.mergeInto(e, rule, base, content)
}

// mergeInto makes the change from base to ours on the file at an entry, and reports whether it merged.
func (b *Branch) mergeInto(e *entry, rule merge.Rule, base, ours []byte) (bool, error) {
	theirs, err := b.readAll(b.fileOf(e))
	if err != nil {
		return false, err
	}
	defer b.parsing(int64(len(base) + len(ours) + len(theirs)))()
	merged, conflict := merge.Files(rule, base, ours, theirs)
	if conflict == nil {
		// What the other side has done too is no longer in the edit, which must not land if that is undone.
		if shared := merge.Absorbed(rule, base, ours, theirs, merged); len(shared) > 0 {
			b.dependOn(e, shared)
		}
		_, err = b.rewrite(e, merged)
	}
	return conflict == nil, err
}

func (r *repair) diff(before, after origin) (string, error) {
	if r.diffBytes > diffBytes {
		return "", nil
	}
	names, texts := [2]string{"/dev/null", "/dev/null"}, [2][]byte{}
	for i, side := range []origin{before, after} {
		if side.stored.GetKind() != pb.Entry_FILE {
			continue
		}
		if side.size() > diffFileSize || !r.rules.CanRead(side.path) {
			return "", nil
		}
		text, err := r.readOrigin(side, 0, int(side.size()))
		if err != nil || bytes.IndexByte(text, 0) >= 0 {
			return "", err
		}
		names[i], texts[i] = "ab"[i:i+1]+"/"+side.path, text
	}
	defer r.parsing(int64(len(texts[0]) + len(texts[1])))()
	return merge.Unified(names[0], names[1], texts[0], texts[1]), nil
}

// dropListedWrites drops the writes to context keys that the agent saw in a listing, and that another run has changed.
func (r *repair) dropListedWrites() error {
	for _, m := range r.data.mutations {
		var changedAt uint64
		if m.Key != "" && kindOf(m) == contextKind {
			keys.Changed(m, func(key keys.Key, _ bool) { changedAt = max(changedAt, r.changedAt[key]) })
		}
		if changedAt == 0 || r.changedAt[keys.Context(m.Key)] != 0 {
			continue
		}
		var versions [2]uint64
		for i, at := range []Snapshot{r.before, r.snapshot} {
			listed, err := at.ContextList(r.ctx, m.Key, false)
			if err != nil {
				return r.fail(err)
			} else if len(listed) > 0 && listed[0].Name == m.Key {
				versions[i] = listed[0].Version
			}
		}
		if name := contextKind + m.Key; versions[0] != versions[1] {
			r.data.cancel(name, func(*pb.Mutation) bool { return true })
			r.owe(name, 1+versions[1], "")
		}
	}
	return nil
}

// forgetStaleSearches drops the searches whose results have changed, and owes them.
func (r *repair) forgetStaleSearches() {
	r.searches = slices.DeleteFunc(r.searches, func(s *recordedSearch) bool {
		changedAt := r.changedAt[s.key]
		if changedAt != 0 {
			r.space.searches -= s.memory
			r.owedSearches = append(r.owedSearches, s)
			r.stale = append(r.stale, agent.Stale{Path: s.Name(), Version: changedAt - 1})
		}
		return changedAt != 0
	})
}

// refreshData forgets the stale keys that belong to no entry, and the changes that rested on them.
func (r *repair) refreshData() {
	r.otherReads = slices.DeleteFunc(r.otherReads, func(key keys.Key) bool {
		version, name := r.changedAt[key], r.otherNames[key]
		if version == 0 {
			return false
		}
		delete(r.otherNames, key)
		r.readCount--
		if !slices.ContainsFunc(r.owedSearches, func(s *recordedSearch) bool { return s.key == key }) {
			r.data.cancel(name, func(*pb.Mutation) bool { return true })
			r.owe(name, version, "")
		}
		return true
	})
}
