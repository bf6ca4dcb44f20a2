package branch

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"hash/maphash"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// maxSights bounds a check's Sights to about a megabyte. Past it, the check counts as having seen everything.
const maxSights = 1 << 16

var sightSeed = maphash.MakeSeed()

// Sights are the names that a check has looked at. Its reads cannot tell, since they include the agent's, and leave
// out whatever the run has written.
type Sights struct {
	// all is set by a search, and by a look at the run's commit.
	all bool
	// names has the hash of each, and whether its content may have mattered.
	names map[uint64]bool
	// moved has the hash of each name that a file was taken from, since it may have been read under another.
	moved map[uint64]bool
	// observer is nil except during an Observation.
	observer *observer
}

// see adds a name to the sights, if the branch is a check's.
func (b *Branch) see(name string) {
	s := &b.sights
	s.observer.see(name)
	if s.all = s.all || len(s.names) == maxSights; s.names != nil && !s.all {
		s.names[maphash.String(sightSeed, name)] = true
	}
}

// seeMove notes that a file leaves a path, if the branch is a check's.
func (b *Branch) seeMove(path string) {
	b.see(path)
	if s := &b.sights; s.names != nil && !s.all {
		s.moved[maphash.String(sightSeed, path)] = true
	}
}

func (s Sights) has(name string) bool {
	_, found := s.names[maphash.String(sightSeed, name)]
	return found
}

// A Change is what a check has done to a file, a context key, a counter or a mailbox.
type Change struct {
	Name string
	// Result is a digest of what it left there.
	Result [sha256.Size]byte
	// isEdit says that a file was there before, and one of the same type still is. isChmod says that it has another mode now.
	isEdit, isChmod bool
}

// Include reports whether the check might have ended otherwise, had it come after a change.
func (s Sights) Include(change Change) bool {
	if change.isEdit {
		return s.all || s.names[maphash.String(sightSeed, change.Name)] || change.isChmod && s.has(change.Name)
	}
	key, isContext := strings.CutPrefix(change.Name, contextKind)
	for ; isContext && key != ""; key = keys.Parent(key) {
		if s.has(listingName(key)) {
			return true
		}
	}
	for path := change.Name; path != ""; path = keys.Parent(path) {
		if s.has(path) || s.has(keys.Parent(path)+"/") {
			return true
		}
	}
	return s.all
}

// Sights returns those of a check that has ended.
func (c *Checkout) Sights() (sights Sights, err error) {
	b := c.branch
	err = b.do(nil, "list the changes in", ".", func() error {
		sights, b.sights = b.sights, Sights{}
		for _, e := range b.entries {
			f := e.file
			if !e.changed || f == nil || f.revision <= c.writes || f.draft != nil || e.contentRead || sights.moved[maphash.String(sightSeed, e.path)] {
				continue
			}
			// A file that it left as it found it may have decided the verdict, by its size.
			if kept, err := c.keptBytes(e); err != nil {
				return err
			} else if !kept {
				sights.names[maphash.String(sightSeed, e.path)] = false // it is only an output
			}
		}
		return nil
	})
	return sights, err
}

// keptBytes reports whether a file has the bytes that the check found at its path. It found none where no file was.
func (c *Checkout) keptBytes(e *entry) (bool, error) {
	switch committed, found := c.committed[e.path]; {
	case committed != nil:
		return c.sameBytes(committed, e.file)
	case !found && e.wasFile():
		return c.branch.sameContent(e.file, c.branch.originOf(e))
	}
	return e.file.size() == 0, nil
}

// modeBefore returns that of the file which the check found at a path, or zero.
func (c *Checkout) modeBefore(e *entry) uint32 {
	switch committed, found := c.committed[e.path]; {
	case committed != nil:
		return committed.mode
	case !found && e.wasFile():
		return e.base.Mode
	}
	return 0
}

// Changes returns all that the check itself has changed.
func (c *Checkout) Changes() (changes []Change, err error) {
	paths, err := c.ChangedFiles()
	if err != nil {
		return nil, err
	}
	b := c.branch
	err = b.do(nil, "list the changes in", ".", func() error {
		for _, path := range paths {
			e := b.paths[path]
			result, err := b.digestOf(e.file)
			if err != nil {
				return err
			}
			mode := c.modeBefore(e)
			isEdit := e.file != nil && mode != 0 && mode&agent.ModeType == e.file.mode&agent.ModeType
			changes = append(changes, Change{path, result, isEdit, isEdit && e.file.mode != mode})
		}
		for name, result := range b.data.digests() {
			if c.values[name] != result {
				changes = append(changes, Change{Name: name, Result: result})
			}
		}
		return nil
	})
	return changes, err
}

// digestOf covers the mode and bytes of a file, which may be nil.
func (b *Branch) digestOf(f *file) (digest [sha256.Size]byte, err error) {
	sum := sha256.New()
	if f != nil {
		fmt.Fprintln(sum, f.mode)
		err = b.copyTo(sum, f)
	}
	return [sha256.Size]byte(sum.Sum(nil)), err
}

// copyTo gives a file's bytes to a hash.
func (b *Branch) copyTo(sum hash.Hash, f *file) error {
	step := make([]byte, min(f.size(), copyStep))
	for offset := int64(0); offset < f.size(); offset += copyStep {
		n, err := b.readAt(f, step, offset)
		if err != nil {
			return err
		}
		sum.Write(step[:n])
	}
	return nil
}

// digests returns one for the changes to each name.
func (d *data) digests() map[string][sha256.Size]byte {
	digests := make(map[string][sha256.Size]byte, len(d.byName))
	for name, mutations := range d.byName {
		sum := sha256.New()
		for _, m := range mutations {
			fmt.Fprintln(sum, m.Op, m.Amount, len(m.Value))
			sum.Write(m.Value)
		}
		digests[name] = [sha256.Size]byte(sum.Sum(nil))
	}
	return digests
}
