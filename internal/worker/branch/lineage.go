package branch

import (
	"bytes"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
)

// A lineage says how a file of the workspace came to a path. Whatever file is there is then never scratch, just as at
// a path that was committed, unless it is only a backup: it is named as one, and a path that it came by has a file again.
type lineage struct {
	// tracked is set once such a file has been put here. It came from origin, unless that is nil.
	tracked bool
	origin  *entry
	heirs   map[*entry]bool // the entries whose origin this is
	// follows says that it came as a hard link, or by a longer name as backups do. It stays a backup when the file
	// at its origin moves on.
	follows bool
	// vacated says that it has been removed since, or has moved on and not as a backup.
	vacated bool
	// taken says that another file of the workspace has been moved here, which is no later version of one that left.
	taken bool
	// indexed says that git's index has the path.
	indexed bool
	// untilTold says that it is tracked only because no program has heard of a newer .gitignore.
	untilTold bool
}

// isHome reports whether a lineage begins at an entry.
func (e *entry) isHome() bool { return e.wasFile() || e.indexed || e.tracked && e.origin == nil }

// home returns where an entry's lineage begins, or nil if its file is new or a backup.
func (e *entry) home() *entry {
	at := e
	for !at.isHome() {
		if at = at.origin; at == nil || at.supersedes(e) {
			return nil
		}
	}
	return at
}

// isTracked reports whether the file at an entry is the workspace's, whatever .gitignore says.
func (e *entry) isTracked() bool { return e.isHome() || !e.vacated && e.home() != nil }

// isSpared reports whether a lineage that begins here lasts only until a program is told.
func (e *entry) isSpared() bool { return e.untilTold && !e.wasFile() && !e.indexed }

// isDisplaced reports whether another file of the workspace has a path that a tracked one came by.
func (e *entry) isDisplaced() bool {
	for at := e; !at.isHome() && at.origin != nil; {
		if at = at.origin; at.taken && at.file != nil && e.mayBackUp(at) {
			return true
		}
	}
	return false
}

// supersedes reports whether an entry has the file that an heir came from, or a later version. A link to the heir is neither.
func (e *entry) supersedes(heir *entry) bool {
	switch {
	case !e.changed:
		return !e.tracked
	case e.file == nil, e.taken && !heir.follows, !heir.mayBackUp(e):
		return false
	}
	return !e.file.isLink() || heir.follows && !bytes.HasSuffix(e.file.own.memory, []byte(baseName(heir.path)))
}

// backupWords are those by which people and programs name a copy that they do not mean to keep.
var backupWords = lazy.Regexp(`(?i)~|(^|[^a-z])(bak|bkp|backups?|old|orig|original|prev|previous|saved?|swp|te?mp|trash)($|[^a-z])`)

// mayBackUp reports whether an entry's name is that of a backup of another. In doubt it is not, so its file lands.
func (e *entry) mayBackUp(of *entry) bool {
	extends := func(name, former string) bool {
		const marks = ".#_"
		return name != former && strings.HasPrefix(strings.TrimLeft(name, marks), strings.TrimLeft(former, marks))
	}
	names, former := strings.Split(e.path, "/"), strings.Split(of.path, "/")
	for min(len(names), len(former)) > 1 && names[0] == former[0] {
		names, former = names[1:], former[1:]
	}
	isNewWord := func(name string) bool { return !slices.Contains(former, name) && backupWords().MatchString(name) }
	stem := func(name string) string { stem, _, _ := strings.Cut(strings.TrimLeft(name, "."), "."); return stem }
	isVariant := len(names)+len(former) == 2 && stem(names[0]) == stem(former[0]) // as .env is of .env.example
	return e.follows || isVariant || extends(names[0], former[0]) || extends(baseName(e.path), baseName(of.path)) || slices.ContainsFunc(names, isNewWord)
}

func (e *entry) comesFrom(other *entry) bool {
	for e != nil && e != other {
		e = e.origin
	}
	return e != nil
}

func (e *entry) setOrigin(origin *entry) {
	if e.origin != nil {
		delete(e.origin.heirs, e)
	}
	if e.origin = origin; origin == nil {
		return
	}
	if origin.heirs == nil {
		origin.heirs = map[*entry]bool{}
	}
	origin.heirs[e] = true
}

// track begins a lineage.
func (e *entry) track() {
	e.tracked, e.untilTold = true, false
	e.setOrigin(nil)
}

// obeyNewIgnores has .gitignore judge the files that were spared while no program had heard of its change.
func (b *Branch) obeyNewIgnores() {
	for _, e := range b.entries {
		if e.untilTold {
			e.tracked, e.untilTold = false, false
		}
	}
}

// inherit comes before an entry is given the file at source. It reports whether it takes that one's lineage.
func (e *entry) inherit(source *entry, follows bool) bool {
	from := source.lineage
	if source.isHome() {
		from = lineage{tracked: true, origin: source}
	} else if follows {
		from.origin = source
	}
	if source.isTracked() && !source.home().isSpared() { // a file of the workspace must stay one
		e.untilTold = false
	}
	switch {
	case !from.tracked, gitignore.InGitDir(e.path) && !gitignore.InGitDir(source.path):
		return false
	case e.wasFile(), e.tracked && e.origin == nil, source.comesFrom(e), e.isFile() && e.isTracked() && !source.isTracked():
		return false // it has a better one
	}
	if e.origin != nil {
		for heir := range e.heirs { // they had another file
			heir.setOrigin(e.origin)
		}
	}
	e.setOrigin(from.origin)
	e.tracked, e.follows, e.vacated = true, follows || from.follows, from.vacated
	return true
}

// move renames one file.
func (b *Branch) move(source, found *entry) {
	target := b.entryAt(found.path)
	if (source.isHome() || source.tracked) && !slices.Contains(target.renames, source) {
		source.renames, target.renames = append(source.renames, target), append(target.renames, source)
	}
	target.taken = target.taken || source.isTracked() && !source.comesFrom(target)
	asBackup := strings.HasPrefix(target.path, source.path)
	vacated := !target.inherit(source, asBackup) || !asBackup || source.vacated
	for heir := range source.heirs {
		if heir.follows && !target.comesFrom(heir) {
			heir.setOrigin(target)
		}
	}
	b.set(found, b.fileOf(source), false)
	b.set(source, nil, false).vacated = vacated
}
