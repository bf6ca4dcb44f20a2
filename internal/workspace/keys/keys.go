// Package keys names everything that an attempt can read, and says which names a mutation changes.
//
// The branch, the validator, the reservation table and verify all use these keys and no others. A key is
// a 64-bit hash, so a collision can cause a needless conflict but never a wrong commit. Keys are stored
// in the history: changing how one is computed changes the stored format.
package keys

import (
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Key stands for one thing that can be read.
type Key = uint64

// QueuePrefix begins the context keys that hold the durable queue. No listing shows them, so they change no ContextRange.
const QueuePrefix = "private/(branchyard)/queue/"

// ImagePrefix likewise begins those that hold images.
const ImagePrefix = "private/(branchyard)/image/"

// hash mixes in the kind afterwards, so that naming a key allocates nothing.
func hash(kind uint64, name string) Key { return xxhash.Sum64String(name) + kind*0x9e3779b97f4a7c15 }

// File is the content, metadata and existence of the file or link at path.
func File(path string) Key { return hash(1, path) }

// Base is like File, but merged edits leave it alone.
func Base(path string) Key { return hash(2, path) }

// Entry is one entry inside a merged file.
func Entry(path, name string) Key { return hash(3, path+"\x00"+name) }

// Dir is whether a directory exists at path.
func Dir(path string) Key { return hash(4, path) }

// Names is the set of names in a directory, each with its type. The root is "".
func Names(dir string) Key { return hash(5, dir) }

// Tree is everything at any depth under a directory.
func Tree(dir string) Key { return hash(6, dir) }

// Context is one key of the context store.
func Context(key string) Key { return hash(7, key) }

// ContextRange covers every context key with the prefix, and those that share it up to its last slash.
func ContextRange(prefix string) Key { return hash(8, Parent(prefix)) }

// Counter is a counter's value.
func Counter(key string) Key { return hash(9, key) }

// Oldest is which message is the oldest in a mailbox. Receiving changes it.
func Oldest(mailbox string) Key { return hash(10, mailbox) }

// Newest is which message is the newest in a mailbox. Sending changes it.
func Newest(mailbox string) Key { return hash(11, mailbox) }

// Policy is the merge policy.
func Policy() Key { return hash(12, "") }

// Search is the result of a search, which is described by some text. No mutation changes it: see package search.
func Search(description string) Key { return hash(13, description) }

// CommitsOf is the list of a tenant's commits. Each of them changes it blindly, whatever its mutations.
func CommitsOf(tenant string) Key { return hash(32, tenant) }

// Run is whether the leader lets a run's attempt go on. Nothing reads it, and only invalidations carry it.
func Run(serial uint64) Key { return hash(64, "") ^ serial*0x9e3779b97f4a7c15 }

// Short cuts a key to the form that invalidations carry.
func Short(key Key) uint32 { return uint32(key) }

// Parent returns the directory that holds path.
func Parent(path string) string { return path[:max(0, strings.LastIndexByte(path, '/'))] }

// Child returns the path of a name in a directory. The root is "".
func Child(dir, name string) string {
	if dir == "" {
		return name
	}
	return dir + "/" + name
}

// Changed calls yield for each key that m changes, perhaps more than once. A blind change
// commutes with other blind changes of that key, and conflicts only with its readers.
func Changed(m *pb.Mutation, yield func(key Key, blind bool)) {
	switch m.Op {
	case pb.Mutation_PUT_FILE, pb.Mutation_DELETE_FILE:
		yield(File(m.Key), false)
		yield(Base(m.Key), false)
		if m.Creates || m.Retypes || m.Op == pb.Mutation_DELETE_FILE {
			yield(Names(Parent(m.Key)), true)
		}
		ancestors(m.Key, Tree, yield)
	case pb.Mutation_EDIT_FILE:
		yield(File(m.Key), true)
		for _, splice := range m.Edit.GetSplices() {
			for _, name := range splice.Writes {
				yield(Entry(m.Key, name), true)
			}
		}
		ancestors(m.Key, Tree, yield)
	case pb.Mutation_ADD_DIR, pb.Mutation_REMOVE_DIR:
		yield(Dir(m.Key), true)
		yield(Names(Parent(m.Key)), true)
	case pb.Mutation_PUT_CONTEXT, pb.Mutation_DELETE_CONTEXT:
		yield(Context(m.Key), true)
		if !strings.HasPrefix(m.Key, QueuePrefix) && !strings.HasPrefix(m.Key, ImagePrefix) {
			ancestors(m.Key, func(dir string) Key { return hash(8, dir) }, yield)
		}
	case pb.Mutation_ADD_COUNTER:
		yield(Counter(m.Key), true)
	case pb.Mutation_SEND:
		yield(Newest(m.Key), true)
	case pb.Mutation_RECEIVE:
		yield(Oldest(m.Key), false)
	}
}

// FitsChunk reports whether a mutation's outcome is the same whatever it replaces, so that it can be logged ahead of its commit.
func FitsChunk(m *pb.Mutation) bool {
	return m.Op == pb.Mutation_PUT_FILE || m.Op == pb.Mutation_DELETE_FILE || m.Op == pb.Mutation_PUT_CONTEXT || m.Op == pb.Mutation_DELETE_CONTEXT
}

func ancestors(path string, key func(string) Key, yield func(Key, bool)) {
	for path != "" {
		path = Parent(path)
		yield(key(path), true)
	}
}
