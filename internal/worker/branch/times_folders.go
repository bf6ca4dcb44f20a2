package branch

import (
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// No commit stores a folder's time. Most programs only need it to be no older than its names, so it is shown as newer
// than every commit, which costs nothing. A build tool may have it as a target, and needs its place among the files.
// So once one has looked at its rules, each folder is dated by the last commit to anything directly in it. That takes a
// listing, with the names that have been removed. The top folder is no target, and is left as it is.

// folders is what a branch knows of the committed folders' dates.
type folders struct {
	// dated is nil until a build tool has started.
	dated map[string]*folderDate
	// redatings counts the times that dates which were shown have lapsed.
	redatings atomic.Uint32
	// builtNs is no earlier than the last write under a build tool.
	builtNs int64
	// carried has the names that other runs' cargoes change in each, as they are expected to be listed.
	carried map[string]map[string]*pb.Entry
}

type folderDate struct {
	stamp    filetime.Stamp
	shownNs  int64
	isTarget bool
}

// isOutdated reports whether the folder is a target that must be built again, given what the branch has done to it.
func (d *folderDate) isOutdated(changed bool, cause folderCause) bool {
	return d.isTarget && cause == byHalves || d.stamp == filetime.Outdated && (!changed || cause == byMove)
}

// A folderCause says what last gave a folder a time in the branch.
type folderCause uint8

const (
	// byNames is a change to its names, or a touch by hand.
	byNames folderCause = iota
	// byBuild is a touch under a build tool, which is how a rule ends whose target is a folder.
	byBuild
	// byMove is a move that brought other names, and put the rivals' files after the branch's outputs.
	byMove
	// byHalves is a change from another branch that is no whole build, or what a move has left of one.
	byHalves
)

// stampDir makes a directory newer than every file so far, since one may have been built from its names.
func (b *Branch) stampDir(e *entry) {
	e.mtimeNs, e.dateNs, e.cause = max(b.presentTime(), e.mtimeNs+1), 0, byNames
}

// stampMovedDir is stampDir for other runs' changes. If all their files have arrived, its date serves a build tool.
func (b *Branch) stampMovedDir(e *entry, arrived bool) {
	switch e.dateNs = 0; {
	case e.cause == byHalves:
		b.stampDir(e)
		e.cause = byHalves
	case !arrived || e.mtimeNs != 0 && e.cause == byNames:
		b.stampDir(e)
	case e.cause != byBuild || b.times.folders.dated == nil:
		b.stampDir(e)
		e.cause = byMove
	}
}

// touchTarget is stampDir for a folder that a build tool has just filled.
func (b *Branch) touchTarget(e *entry) {
	e.mtimeNs, e.dateNs, e.cause = b.nextTime(), 0, byBuild // it is an output, which a later arrival must follow
	for _, child := range e.children {
		if child.file != nil {
			child.file.asked = true
		}
	}
}

// fillsTarget reports whether the file at an entry is an output in a folder that is a target.
func (b *Branch) fillsTarget(e *entry) bool {
	cause := byNames
	if dir := b.paths[keys.Parent(e.path)]; dir != nil {
		cause = dir.cause
	}
	return e.file.isOutput() && (cause == byBuild || e.base.GetAge().GetFillsTarget() && (cause != byNames || !e.file.ownTime))
}

// setAgain is set for a change that was first made on another branch. The folders that are targets stay so.
func (b *Branch) setAgain(found *entry, f *file, fillsTarget bool) *entry {
	above := map[*entry]ownFolder{}
	for path := found.path; path != ""; path = keys.Parent(path) {
		dir := b.entryAt(keys.Parent(path))
		above[dir] = ownFolder{dir.mtimeNs, dir.cause}
	}
	e := b.set(found, f, false)
	for dir, was := range above {
		switch {
		case fillsTarget && dir.path == keys.Parent(e.path):
			dir.mtimeNs, dir.cause = b.times.Latest(), byBuild
		case was.cause == byBuild:
			dir.mtimeNs, dir.cause = was.mtimeNs, byBuild
		case dir.mtimeNs != was.mtimeNs:
			dir.cause = byHalves
		}
	}
	return e
}

// noteVanished comes before a file leaves a path that had none. No commit will show that the folder had its name, so
// whatever may have been built from that lands older than the folder.
func (b *Branch) noteVanished(e *entry) {
	dir := b.paths[keys.Parent(e.path)]
	if e.file.built || e.file.writtenNs > b.times.folders.builtNs || dir == nil || dir.path == "" || !dir.namesRead {
		return
	}
	for _, other := range b.entries {
		if f := other.file; other.changed && f != nil && f.isOutput() && f.ownTime && f.writtenNs > e.file.writtenNs {
			b.outdate(other, filetime.Outdated.Place, false)
		}
	}
}

// dirTime returns the time to show for a directory.
func (b *Branch) dirTime(e *entry) (int64, error) {
	switch {
	case e.dateNs != 0:
		return e.dateNs, nil
	case b.times.folders.dated != nil && e.path != "":
	case e.bare(): // it is the branch's own, and may be an output
		return max(b.started, e.mtimeNs), nil
	default:
		return max(b.started, e.mtimeNs, b.times.foldersNs), nil
	}
	date, err := b.dateOf(e.path)
	if err != nil {
		return 0, b.fail(err)
	}
	if date.isOutdated(e.mtimeNs != 0, e.cause) {
		return filetime.Outdated.Ns, nil
	}
	if date.shownNs == 0 && date.stamp != filetime.Outdated && date.stamp.Place != 0 {
		date.shownNs = b.committedFolderTime(date.stamp)
	}
	ownNs, own := b.ownFolderTime(e)
	if own.IsCarried() {
		return ownNs, nil
	} else if ns := max(date.shownNs, ownNs); ns != 0 {
		return ns, nil
	}
	return b.started, nil // nothing has ever been in it
}

// ownFolderTime returns the least time that the branch's changes give a dated folder, and where that lies. Both may be zero.
func (b *Branch) ownFolderTime(e *entry) (int64, filetime.Stamp) {
	switch {
	case e.mtimeNs == 0 || e.cause == byMove:
		return 0, filetime.Stamp{}
	case e.cause != byBuild && !e.bare():
		ns := max(e.mtimeNs, b.times.foldersNs)
		return ns, filetime.Own(ns)
	}
	ns, stamp := e.mtimeNs, filetime.Own(e.mtimeNs)
	if e.cause == byBuild { // it is no more current than what it was filled with
		for _, child := range e.children {
			if f := child.file; child.changed && f != nil && f.isOutput() && !f.ownTime && f.carried.Place != 0 && f.carried.Compare(stamp) < 0 {
				ns, stamp = f.writtenNs, f.carried
			}
		}
	}
	return ns, stamp
}

func (b *Branch) committedFolderTime(stamp filetime.Stamp) int64 {
	for i := len(b.times.arrivals) - 1; i >= 0; i-- {
		if a := b.times.arrivals[i]; a.whole && stamp.Place > filetime.At(a.Seen) {
			return a.Committed(stamp)
		}
	}
	return b.times.Committed(stamp)
}

// dateOf returns where a committed folder lies among the files. It records no read.
func (b *Branch) dateOf(dir string) (*folderDate, error) {
	known := &b.times.folders
	if date := known.dated[dir]; date != nil {
		return date, nil
	}
	var dating filetime.Folder
	if !b.paths[dir].bare() {
		for e, err := range b.snapshot.EntriesEver(b.ctx, dir) {
			if err != nil {
				return nil, err
			} else if e.StandsForRemoved || known.carried[dir][e.Name] == nil && b.rules.CanSee(keys.Child(dir, e.Name)) {
				dating.Add(e)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(known.carried[dir])) {
		dating.Add(known.carried[dir][name])
	}
	stamp, subfolder := dating.Stamp()
	if subfolder != "" {
		within, err := b.dateOf(keys.Child(dir, subfolder))
		if err != nil {
			return nil, err
		} else if within.stamp != filetime.Outdated {
			stamp.Ns = within.stamp.Ns
		}
	}
	if stamp.Ns == 0 && stamp.Place != 0 { // a guess that is late can only make later commits look newer
		stamp.Ns = b.started
	}
	date := &folderDate{stamp: stamp, isTarget: dating.IsTarget()}
	known.dated[dir] = date
	return date, nil
}

// dateFolders has the folders dated from now on, and anew. Nothing records a read of a date, so each lasts for one version.
func (b *Branch) dateFolders() {
	b.times.folders.dated = map[string]*folderDate{}
	b.times.folders.redatings.Add(1)
}

// Redatings is zero while folders are not dated, and rises whenever the times that they were shown with have lapsed.
func (f FS) Redatings() uint32 { return f.Branch.times.folders.redatings.Load() }

// holdsRules reports whether a file has a name that build tools read their rules from.
// Whatever those are called, ninja also asks for its log, and GNU make for a folder RCS that might hold newer ones.
func holdsRules(file string) bool {
	name := baseName(file)
	switch path.Ext(name) {
	case ".mk", ".mak", ".make", ".ninja", ".ninja_log":
		return true
	}
	return strings.Contains(name, "akefile") || name == "RCS"
}
