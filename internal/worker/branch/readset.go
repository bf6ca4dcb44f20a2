package branch

import (
	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// readSet is what a branch has been served. The reads of a path are marked on its entry, and only counted here.
type readSet struct {
	// Keys that belong to no entry, in order, and what to call each.
	otherReads []keys.Key
	otherNames map[keys.Key]string
	readCount  int
	searches   []*recordedSearch
	pinned     *Settings // set once the policy has been read
	// excused holds the files whose reads a rule excused before the branch last moved past them.
	excused map[string]bool
	// unreported has the changes to those that no refresh has reported. unreportedBytes is the size of their diffs.
	unreported      map[string]agent.Stale
	unreportedBytes int
	// listed has the prefixes of context keys that were listed. One is false while it is yet to be listed again.
	listed map[string]bool
}

// rely records a read of File(path).
func (b *Branch) rely(e *entry, level reliance) {
	if e.reliance == unread {
		b.count(keys.File(e.path))
	}
	e.reliance = max(e.reliance, b.raised(level))
	e.wasVisible = e.wasVisible || b.rules.CanSee(e.path)
}

// raised returns the level at which a read is recorded. Nothing that a check is shown may be excused.
func (b *Branch) raised(level reliance) reliance {
	if b.checking && level == excusable {
		return strict
	}
	return level
}

// count notes a key that the attempt has read. Over a run's attempts, each uses up the quota once.
func (b *Branch) count(key keys.Key) {
	if b.readCount++; b.options.Counted != nil && b.options.MaxReads > 0 {
		b.options.Counted[key] = struct{}{}
	}
}

// Served returns every key that has been served, and the version at which all are true.
// It leaves the keys out if the count of reads is still the known one.
func (b *Branch) Served(known int) (version uint64, served []keys.Key, reads int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.readCount == known {
		return b.version, nil, known
	}
	return b.version, b.servedKeys(), b.readCount
}

// eachServed yields every key that has been served, and what to call it.
func (b *Branch) eachServed(yield func(key keys.Key, name string, isDir bool)) {
	for _, e := range b.entries {
		if e.reliance != unread {
			yield(keys.File(e.path), e.path, false)
		}
		if e.dirRead {
			yield(keys.Dir(e.path), e.path, false)
		}
		if e.namesRead {
			yield(keys.Names(e.path), e.path, true)
		}
	}
	for _, key := range b.otherReads {
		yield(key, b.otherNames[key], false)
	}
}

func (b *Branch) servedKeys() []keys.Key {
	served := make([]keys.Key, 0, b.readCount)
	b.eachServed(func(key keys.Key, _ string, _ bool) { served = append(served, key) })
	return append(served, b.scopeKeys()...)
}

// keyNames names every served key, in a map with room for more. A listing is its directory with a final slash.
func (b *Branch) keyNames(room int) map[keys.Key]string {
	names := make(map[keys.Key]string, b.readCount+room)
	b.eachServed(func(key keys.Key, name string, isDir bool) {
		if isDir {
			name += "/"
		}
		names[key] = name
	})
	return names
}
