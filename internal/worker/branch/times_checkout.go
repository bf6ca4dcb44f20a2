package branch

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An underlay times other runs' cargoes as the commits that they are expected to become. That is only a guess, which
// Checkout.Order puts to the test.
type underlay struct {
	*Branch
	last uint64
}

type ownFolder struct {
	mtimeNs int64
	cause   folderCause
}

// newUnderlay takes a branch that has no changes yet, and whose lock is held throughout.
func newUnderlay(b *Branch) *underlay {
	b.times.folders.carried = map[string]map[string]*pb.Entry{}
	return &underlay{b, b.version}
}

// commit follows the writing of one cargo.
func (u *underlay) commit(cargo *pb.Cargo) {
	u.last++
	for _, m := range cargo.Mutations {
		if m.Op > pb.Mutation_DELETE_FILE {
			continue
		}
		landed := &pb.Entry{Version: u.last}
		if m.Op != pb.Mutation_DELETE_FILE {
			landed.Kind, landed.MtimeNs, landed.Age = pb.Entry_FILE, m.MtimeNs, m.Age
			u.takeAge(u.paths[m.Key].file, m.Age.GetBuilt(), filetime.StampOf(landed))
		}
		u.list(m.Key, landed)
		for dir := keys.Parent(m.Key); dir != "" && u.paths[dir] != nil && u.paths[dir].isDir() != u.wasDir(dir); dir = keys.Parent(dir) {
			made := &pb.Entry{Version: u.last}
			if u.paths[dir].isDir() {
				made.Kind = pb.Entry_DIRECTORY
			}
			u.list(dir, made)
		}
	}
	u.times.foldersNs = 0
	for _, e := range u.entries {
		e.mtimeNs, e.cause = 0, 0
	}
}

func (u *underlay) wasDir(path string) bool {
	return cmp.Or(u.times.folders.carried[keys.Parent(path)][baseName(path)], u.paths[path].base).GetKind() == pb.Entry_DIRECTORY
}

func (u *underlay) list(path string, landed *pb.Entry) {
	listings, dir := u.times.folders.carried, keys.Parent(path)
	if listings[dir] == nil {
		listings[dir] = map[string]*pb.Entry{}
	}
	landed.Name = baseName(path)
	listings[dir][landed.Name] = landed
}

// ownStamps returns where the branch's changes put files and folders in the order of times, and why the folders.
func (b *Branch) ownStamps() (stamps map[string]filetime.Stamp, causes map[string]folderCause) {
	stamps, causes = map[string]filetime.Stamp{}, map[string]folderCause{}
	for _, e := range b.entries {
		switch f := e.file; {
		case e.changed && f != nil && f.ownTime:
			stamps[e.path] = filetime.Own(f.writtenNs)
		case e.changed && f != nil:
			stamps[e.path] = f.carried
		case e.mtimeNs != 0:
			_, stamps[e.path] = b.ownFolderTime(e)
			causes[e.path] = e.cause
		}
	}
	return stamps, causes
}

// Order covers which of some Names were older than which, before any program changed them. Equal bytes may come in
// another order, and make would then do something else. Folders count if they were dated. It follows Digest.
func (c *Checkout) Order(names []string, folders bool) (digest [sha256.Size]byte, err error) {
	type stamped struct {
		path string
		filetime.Stamp
	}
	b, all := c.branch, []stamped(nil)
	err = b.do(nil, "compare the times in", ".", func() error {
		if folders && b.times.folders.dated == nil {
			b.times.folders.dated = map[string]*folderDate{}
			defer func() { b.times.folders.dated = nil }()
		}
		for _, path := range names {
			stamp, isOwn := c.stamps[path]
			switch kind := c.typeBefore(path); {
			case kind == 0 || strings.HasSuffix(path, "/") || kind == agent.ModeDir && (!folders || path == ""):
				continue
			case kind == agent.ModeDir:
				date, err := b.dateOf(path)
				if err != nil {
					return b.fail(err)
				}
				if date.isOutdated(stamp.Place != 0, c.causes[path]) {
					stamp = filetime.Outdated
				} else if stamp.Place == 0 {
					stamp = date.stamp
				}
			case !isOwn:
				stamp = filetime.StampOf(b.paths[path].base)
			}
			all = append(all, stamped{path, stamp})
		}
		return nil
	})
	slices.SortStableFunc(all, func(x, y stamped) int { return x.Compare(y.Stamp) })
	sum := sha256.New()
	for i, s := range all {
		fmt.Fprintf(sum, "%t %q ", i > 0 && s.Stamp == all[i-1].Stamp, s.path)
	}
	return [sha256.Size]byte(sum.Sum(nil)), err
}

// isAsFound reports whether programs have left a committed file as it was, but for a chmod that changed nothing.
func (c *Checkout) isAsFound(e *entry) bool {
	_, isRuns := c.states[e.path]
	f := e.file
	return !isRuns && f != nil && e.wasFile() && f.mode == e.base.Mode && f.mode == c.branch.checkedOut(f.mode) &&
		!f.ownTime && f.mtimeNs == 0 && f.origin.path == e.path && f.carried == filetime.StampOf(e.base)
}

// dates sorts out the times that programs have given to files. Those from first to last are the checkout's own,
// and those from there to now were taken from the clock.
type dates struct{ first, last, now int64 }

func (c *Checkout) datesNow() dates {
	b := c.branch
	return dates{b.times.CheckedOutSince(), c.madeNs, max(b.world.Now().UnixNano(), b.times.Latest())}
}

// isCopied reports whether a time may be that of one of the checkout's files.
func (d dates) isCopied(ns int64) bool { return d.first <= ns && ns <= d.last }

// isFromClock reports whether a time is from while the programs ran.
func (d dates) isFromClock(ns int64) bool { return d.last < ns && ns <= d.now }

// fixed returns a file's date if a program would give it the same on any checkout, or else zero.
func (d dates) fixed(f *file) int64 {
	if f.mtimeNs < d.first || f.mtimeNs > d.now {
		return f.mtimeNs
	}
	return 0
}

// placeOf returns where a file belongs among the programs' writes.
func (d dates) placeOf(f *file) int64 {
	if d.isFromClock(f.mtimeNs) {
		return f.mtimeNs
	}
	return f.writtenNs
}

// RedoAge gives a Write that has been made again the age that its file had.
func (c *Checkout) RedoAge(write Write) {
	b := c.branch
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.paths[write.Path]
	if e == nil || e.file == nil {
		return
	}
	e.file.built, e.file.asked, e.file.mtimeNs = write.Built, write.Built, write.DateNs
}
