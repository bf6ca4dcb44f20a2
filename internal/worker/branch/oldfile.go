package branch

import (
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/hold"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Old files
//
// Whoever holds a file that a move replaces keeps its bytes, and cannot change them: see package hold. Any use of
// them makes the path owed again, and untold, so nothing commits on them before a program has heard of it.

// oldFiles is a branch's part in that.
type oldFiles struct {
	// left has what has been taken from each path since the mirror last followed a change, and offered what it is following.
	left, offered map[string]*OldFile
	// untold has the debts for their uses. Those outlast the other debts, until a program is told.
	untold []*debt
	// used has the files that those are about.
	used []*OldFile
	// kept counts those that programs hold.
	kept atomic.Int64

	removed removedFiles
}

// An OldFile is what a path held before a move.
type OldFile struct {
	handle Handle
	info   agent.Info
	// base is the committed file that it was, or was made from if it is changed.
	base    *pb.Entry
	changed bool
	// seen is the last version at which the branch had it.
	seen uint64
	// cutOff says that its holders must lose it, though the path may have the same bytes yet.
	cutOff bool
	// lockReported says that the move's own report tells of the locks that stay on it.
	lockReported bool
	// Only the first read and the first write are told of. The kernel hides later reads, and a program that went on
	// writing would keep the branch from ever committing.
	wasRead, wasWritten bool
	// watchedAgain says that its next read must reach the branch.
	watchedAgain atomic.Bool
}

// leave keeps the file at an entry for the programs that may hold it, until the mirror has followed the move.
func (o *oldFiles) leave(b *Branch, e *entry, seen uint64) {
	if b.mirror.Load() == nil || !e.isFile() || o.left[e.path] != nil {
		return
	}
	if o.left == nil {
		o.left = map[string]*OldFile{}
	}
	f := e.file
	if f == nil {
		f = &file{mode: e.base.Mode, origin: origin{b.world.At(seen), e.path, e.base}}
	}
	if !e.changed {
		f.writtenNs = e.shownNs
	}
	f.handles++
	o.left[e.path] = &OldFile{handle: Handle{branch: b, file: f, path: e.path}, info: b.fileInfo(f), base: e.base, changed: e.changed, seen: seen}
}

// changeTo says what a path's holders would find there, if it went from one committed file, which it had at seen, to another.
func changeTo(b *Branch, path string, now, base *pb.Entry, seen uint64, changed bool) hold.Change {
	switch {
	case now.GetKind() != pb.Entry_FILE:
		return hold.Removed
	case b.guess(path).Rule.Kind != merge.Append || base.GetKind() != pb.Entry_FILE || now.BaseVersion != base.BaseVersion || now.Mode != base.Mode:
		return hold.Replaced
	case now.Version != base.Version && b.world.Settings().PolicyVersion > seen: // another rule may have let an edit in
		return hold.Replaced
	case changed:
		return hold.Interleaved
	}
	return hold.Grown
}

// Moved reports whether the change in progress is a move that has taken a file from a path.
func (f FS) Moved(path string) bool {
	f.Branch.mu.Lock()
	defer f.Branch.mu.Unlock()
	return f.Branch.old.offered[path] != nil
}

// TakeOld returns the file that the move in progress took from a path, which must have been looked up since. Close it.
// It is nil if the path has that file yet, or is a log.
func (f FS) TakeOld(path string, useOf func() hold.Use) *OldFile {
	if !f.Moved(path) {
		return nil
	}
	b, use := f.Branch, useOf()
	b.mu.Lock()
	defer b.mu.Unlock()
	old, e := b.old.offered[path], b.paths[path]
	if e != nil && e.isFile() && !old.cutOff {
		same := !old.changed && !e.changed && e.base.Version == old.base.Version && use&hold.Unknown == 0
		change := changeTo(b, path, e.base, old.base, old.seen, old.changed || e.changed)
		if same || use.IsLog(min(change, hold.Replaced)) { // the file there may be the branch's own
			return nil
		}
	}
	delete(b.old.offered, path)
	b.old.kept.Add(1)
	if use&hold.Locks != 0 { // no later call would show that the lock has stopped keeping anyone out
		old.owe(&old.lockReported, lockNote(path))
	}
	return old
}

// Info describes the file when no program has asked.
func (o *OldFile) Info() agent.Info { return o.info }

// Stat describes the file. That counts as a read, since a read at the end of a file asks for nothing else.
func (o *OldFile) Stat() (agent.Info, error) {
	return call(o.handle.branch, nil, "stat", o.handle.path, func() (agent.Info, error) {
		o.noteRead()
		return o.info, nil
	})
}

// ReadAt reads part of the old bytes.
func (o *OldFile) ReadAt(p []byte, offset int64) (int, error) {
	b := o.handle.branch
	return query(b, nil, "read", o.handle.path, func() (int, error) {
		o.noteRead()
		return b.readAt(o.handle.file, p, offset)
	})
}

func (o *OldFile) noteRead() {
	o.owe(&o.wasRead, useNote(o.handle.path, "has read its old bytes"))
}

func useNote(path, what string) string {
	return fmt.Sprintf(agent.HolderNote+"opened %s before it changed %s\n", agent.QuoteName(path), what)
}

func lockNote(path string) string {
	return fmt.Sprintf(agent.HolderNote+"locked %s before it changed has only the old file locked\n", agent.QuoteName(path))
}

// WriteAt fails.
func (o *OldFile) WriteAt([]byte, int64) error { return o.Refuse() }

// Truncate fails.
func (o *OldFile) Truncate(int64) error { return o.Refuse() }

// Refuse returns the error for any change to the file.
func (o *OldFile) Refuse() error {
	return o.handle.branch.do(nil, "write", o.handle.path, func() error {
		o.owe(&o.wasWritten, useNote(o.handle.path, "has tried to write to it, which fails until it opens the file again"))
		return syscall.ESTALE
	})
}

// Close gives the file's space back.
func (o *OldFile) Close() {
	o.handle.branch.old.kept.Add(-1)
	o.handle.Close()
}

// owe makes the path stale again, until a program has been told why.
func (o *OldFile) owe(once *bool, note string) {
	if *once {
		return
	}
	*once = true
	b, path := o.handle.branch, o.handle.path
	d := b.old.debtOf(NameOfPath(path))
	if d == nil {
		d = &debt{Stale: agent.Stale{Path: NameOfPath(path)}, ofOld: true}
		b.old.untold = append(b.old.untold, d)
		b.old.oweAgain(&b.debts)
	}
	b.since, b.old.used = min(b.since, o.seen), append(b.old.used, o)
	if e := b.paths[path]; e != nil {
		d.Version = e.base.GetVersion()
	}
	d.Diff, d.useReported = d.Diff+note, false
}

// debtOf returns the untold debt for the use of a name's old file, or nil. No read pays for that name meanwhile.
func (o *oldFiles) debtOf(name string) *debt {
	if at := slices.IndexFunc(o.untold, func(d *debt) bool { return d.Path == name }); at >= 0 {
		return o.untold[at]
	}
	return nil
}

// rewritten reports whether the branch has written the path of a debt, if only with the bytes that were there.
func (d *debt) rewritten(b *Branch) bool {
	e := b.paths[pathOf(d.Path)]
	return d.Dropped || e != nil && e.changed
}

// reported notes that every use so far is in a report.
func (o *oldFiles) reported() {
	for _, d := range o.untold {
		d.useReported = true
	}
}

// told notes that a program has the last report. Others may have used old files while that was on its way.
// One that made a path's new bytes from its old ones may well do so again, so that file's next read is told of too.
func (o *oldFiles) told(b *Branch) {
	o.used = slices.DeleteFunc(o.used, func(old *OldFile) bool {
		d := o.debtOf(NameOfPath(old.handle.path))
		if d.useReported && d.rewritten(b) {
			old.wasRead = false
			old.watchedAgain.Store(true)
			o.removed.toWatch.Store(true)
		}
		return d.useReported
	})
	o.untold = slices.DeleteFunc(o.untold, func(d *debt) bool { return d.useReported })
}

// WatchedAgain reports, once, that the mirror must drop its copy of the file.
func (o *OldFile) WatchedAgain() bool { return o.watchedAgain.Swap(false) }

// oweAgain follows each change that may have forgotten the branch's debts.
func (o *oldFiles) oweAgain(all *debts) {
	for _, d := range o.untold {
		if !slices.Contains(all.forgotten, d) {
			all.forgotten = append(all.forgotten, d)
		}
		if all.owed == nil {
			all.owed = map[string]bool{}
		}
		all.owed[d.Path] = true
	}
}

// sync brings in what programs have written to their mappings of old files.
func (o *oldFiles) sync(b *Branch) {
	if o.kept.Load() > 0 {
		b.sync("")
	}
}

// stale names the old files that programs have used untold.
func (o *oldFiles) stale() (used []*pb.Stale) {
	for _, d := range o.untold {
		used = append(used, &pb.Stale{Key: keys.File(pathOf(d.Path)), Version: d.Version})
	}
	return used
}

// UsedOld returns a conflict if a program has used an old file, and nobody has been told. A sealed branch allows no use.
func (b *Branch) UsedOld() *Conflict {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.old.untold) == 0 {
		return nil
	}
	return &Conflict{b.old.stale()}
}
