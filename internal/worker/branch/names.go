package branch

import (
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Names
//
// Debts and dropped writes are kept, saved and reported by name, so a name must stand for one thing. A path is its own
// name, unless it begins as a value's does. It then has "./" before it, which no path has.
//
// Only a context key that ends in "*" shares its name, with a listing. That name is owed until both have been read.

const (
	searchKind = "search:"
	pathMark   = "./"
)

func namesValue(name string) bool {
	kind := name[:strings.IndexByte(name, ':')+1]
	return kind == contextKind || kind == counterKind || kind == mailboxKind || kind == searchKind
}

// NameOfPath returns what a report calls a path.
func NameOfPath(path string) string {
	if namesValue(path) {
		return pathMark + path
	}
	return path
}

func (e *entry) name() string { return NameOfPath(e.path) }

// pathOf undoes NameOfPath. A value's name gives a path at which nothing can be.
func pathOf(name string) string {
	if namesValue(name) {
		return pathMark
	}
	return strings.TrimPrefix(name, pathMark)
}

func nameOf(m *pb.Mutation) string {
	if m.Op <= pb.Mutation_DELETE_FILE {
		return NameOfPath(m.Key)
	}
	return kindOf(m) + m.Key
}

// NameOfDropped returns what a report calls a dropped write. The copy of one to a file has its plain path.
func NameOfDropped(d *pb.Dropped) string {
	if d.Before != nil {
		return NameOfPath(d.Name)
	}
	return d.Name
}

// sharesName reports whether a key is that of a context key which is named like a listing.
func sharesName(key keys.Key, name string) bool {
	return strings.HasSuffix(name, "*") && key == keys.Context(strings.TrimPrefix(name, contextKind))
}
