package branch

import (
	"github.com/branchyard/branchyard/internal/edit"
	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/pb"
)

// Hold is a way of reserving a key.
type Hold uint8

// The holds, as bits.
const (
	Read       Hold = 1 << iota // shared
	BlindWrite                  // excludes only readers
	Write                       // exclusive
)

// Footprint yields what a later attempt should reserve so as not to lose as this one did, and each key's name.
// A key may come more than once. A branch that was never sealed yields no writes.
func (b *Branch) Footprint(yield func(key keys.Key, hold Hold, name string)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	names := b.allNames()
	reads, mutations := b.otherReads, []*pb.Mutation(nil)
	if b.sealed != nil {
		reads, mutations = b.sealed.Reads, b.sealed.Mutations
	}
	for _, key := range reads {
		if !b.data.awaited[key] {
			yield(key, Read, names[key])
		}
	}
	for _, m := range mutations {
		b.mutationFootprint(m, yield)
	}
	// Also what a lookup of each path will ask for, so that the next attempt waits once and not at each step.
	for _, e := range b.entries {
		if e.reliance != unread {
			yield(b.keyToHold(e.path, e.reliance), Read, e.path)
		}
		if e.dirRead {
			yield(keys.File(e.path), Read, e.path)
			yield(keys.Dir(e.path), Read, e.path)
		}
		if e.namesRead {
			yield(keys.Names(e.path), Read, e.path+"/")
		}
	}
}

func (b *Branch) mutationFootprint(m *pb.Mutation, yield func(keys.Key, Hold, string)) {
	keys.Changed(m, func(key keys.Key, blind bool) {
		if blind {
			yield(key, BlindWrite, m.Key)
		} else {
			yield(key, Write, m.Key)
		}
	})
	if m.Op != pb.Mutation_EDIT_FILE {
		return
	}
	for name := range edit.Reads(m.Edit) {
		yield(keys.Entry(m.Key, name), Read, m.Key)
	}
}

// Names returns what to call each key that the branch read or changed.
func (b *Branch) Names() map[keys.Key]string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.allNames()
}

func (b *Branch) allNames() map[keys.Key]string {
	names := b.keyNames(2 * len(b.entries))
	for _, e := range b.entries {
		names[keys.File(e.path)], names[keys.Base(e.path)], names[keys.Dir(e.path)] = e.path, e.path, e.path
	}
	if b.sealed == nil {
		return names
	}
	for _, m := range b.sealed.Mutations {
		name := func(key keys.Key, _ bool) {
			if names[key] == "" {
				names[key] = m.Key
			}
		}
		keys.Changed(m, name)
		if m.Op == pb.Mutation_EDIT_FILE {
			for entry := range edit.Reads(m.Edit) {
				name(keys.Entry(m.Key, entry), false)
			}
		}
	}
	return names
}
