// Package format parses lockfiles and manifests into trees of entries that cover their bytes exactly.
//
// A parser says where each entry lies, how its tool sorts it, and what it refers to. It never prints:
// package merge compares two trees and copies bytes, so whatever was not changed stays as it was.
package format

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// A Format is all that merging needs to know about one kind of file.
type Format struct {
	Name string
	// files matches the base names that have this format.
	files func() *regexp.Regexp
	// parse is given a text that is empty or ends in a line feed, and the offset after any byte order mark.
	parse func(text string, start int) (*Node, error)
	// Plain says that no node is ever Fixed, or has to do with packages.
	Plain bool
	// Pairs is set if an entry is naturally a key with a one-line value.
	Pairs *Pairs
}

// A Node is an entry, or a group of them.
type Node struct {
	// Key tells a node from its siblings in every version of the file.
	Key string
	// Start and End are offsets in the text.
	Start, End int
	// Children lie end to end, apart from commas. The bytes before and after them identify the group:
	// if those change, it counts as replaced. A node with no children is changed only as a whole.
	Children []*Node
	// Commas says that one comma lies between each child and the next.
	Commas bool
	// Order returns bytes that sort the children as the format's own tool does. Nil sorts them by key.
	Order func(key string) string
	// MayBeEmpty says that the node is a group even with no children, which would go at its end.
	MayBeEmpty bool

	// Rank, if set, sorts the node in place of its parent's Order.
	Rank string
	// Follows keeps it with the node before it, if one edit adds both.
	Follows bool
	// Repeats marks a comment, a blank line or a list item. Its key is its text, and equal ones are all kept.
	// Without a Rank it stays with the entry after it.
	Repeats bool
	// Fixed marks a node that the rest of the file depends on. To add, remove or replace it
	// conflicts with every other change. So does a change to the text around the root's children.
	Fixed bool
	// Shared marks a node that other files may refer to, so that removing it counts as a change to a Fixed node.
	Shared bool
	// Options is the part of a node that, if it changes, makes the change count as one to a Fixed node.
	Options string
	// Count marks a value that two branches may each have advanced, so that even equal changes conflict.
	Count bool
	// Claims names things that only one of two concurrent edits may change by adding or removing such a node.
	Claims []string
	// Asserts and Opposes name what an edit that adds the node says, and what no concurrent one may have said.
	Asserts, Opposes []string
	// Aliases are the other keys that a program may take an entry to set. A change to it is a change to them.
	Aliases []string
	// Irregular marks an entry that is not its key and then a value on one line.
	Irregular bool

	// Provides names the packages that this node defines, without their versions.
	Provides []string
	// Needs lists what it refers to.
	Needs []Need
	// Own marks a package of the project itself.
	Own bool

	// Opaque marks a requirement whose own needs are not in the file, so that any two may disagree.
	Opaque bool
	// Unstated, on the root, says that the file leaves out some of what relies on its entries' Offers.
	Unstated bool
	// Offers lists what can be relied on in an entry.
	Offers []string
	// Features, on the root, says that a package's Needs depend on features which its users ask for unseen.
	Features bool
	// Extras, on the root, says that a package may be there for a feature of its user's, which that one's users ask for unseen.
	Extras bool
	// Links, on the root, says that a package may claim a native library unseen, which only one may do.
	Links bool
	// Acyclic, on the root, says that the project's own packages may not need each other, except in ways that the file does not show.
	Acyclic bool
	// Rehoists, on the root, says that the shortest paths to a package decide where each of its versions is installed.
	Rehoists bool
}

// A Need is a reference to a package.
type Need struct {
	Package string
	// Which tells the package's versions apart, in any way that the format does.
	Which string
	// Range is the versions that would do, where the file records them.
	Range string
	// Kind is whatever else the tool derives the package's flags from: the sort of need, and the user's own flags.
	Kind string
	// Weak says that the package has to suit this need, but is not kept for its sake.
	Weak bool
}

// ByteOrderMark may start any file.
const ByteOrderMark = "\ufeff"

// Parse returns the root of a text that is empty or ends in a line feed.
func (f *Format) Parse(text string) (*Node, error) {
	root, err := f.parse(text, len(text)-len(strings.TrimPrefix(text, ByteOrderMark)))
	if err == nil {
		root.Start, root.End = 0, len(text)
		err = errors.Join(checkEndings(text), root.checkKeys())
	}
	if err != nil {
		return nil, fmt.Errorf("not a valid %s: %w", f.Name, err)
	}
	return root, nil
}

var errNotText = errors.New("it has zero bytes, as UTF-16 does")

func isText(text string) bool { return strings.IndexByte(text, 0) < 0 }

func unknownVersion(version string) error {
	return fmt.Errorf("version %q of the format is not known", version)
}

func (n *Node) checkKeys() error {
	seen := make(map[string]bool, len(n.Children))
	for _, child := range n.Children {
		if child.Repeats {
			continue
		}
		if seen[child.Key] {
			return fmt.Errorf("%q appears twice", child.Key)
		}
		seen[child.Key] = true
		if len(child.Children) > 0 {
			if err := child.checkKeys(); err != nil {
				return err
			}
		}
	}
	return nil
}

// OrderOf returns the bytes by which a child is sorted, or false if it stays with the entry after it.
func (n *Node) OrderOf(child *Node) (string, bool) {
	switch {
	case child.Rank != "":
		return child.Rank, true
	case child.Repeats:
		return "", false
	case n.Order != nil:
		return n.Order(child.Key), true
	default:
		return child.Key, true
	}
}

// Child returns the entry with this key, or nil.
func (n *Node) Child(key string) *Node {
	for _, child := range n.Children {
		if !child.Repeats && child.Key == key {
			return child
		}
	}
	return nil
}

// flatten makes a group one entry, which provides and needs all that its parts did.
func (n *Node) flatten() {
	for _, child := range n.Children {
		child.flatten()
		n.Provides, n.Needs = append(n.Provides, child.Provides...), append(n.Needs, child.Needs...)
	}
	n.Children = nil
}

// Walk calls visit for the node and for everything under it.
func (n *Node) Walk(visit func(*Node)) {
	visit(n)
	for _, child := range n.Children {
		child.Walk(visit)
	}
}

var all = []*Format{
	keyValue, goSum, goMod, packageJSON, packageLock, yarnLock, pnpmLock,
	cargoManifest, cargoLock, pyproject, uvLock, poetryLock, requirements, gemfileLock, composerLock, requirementsIn,
	bunLock, pnpmWorkspace, gradleCatalog,
}

// Names returns the name of every format.
func Names() []string {
	names := make([]string, len(all))
	for i, f := range all {
		names[i] = f.Name
	}
	return names
}

// Named returns the format with this name, or else that of key=value lines.
func Named(name string) *Format {
	for _, f := range all {
		if f.Name == name {
			return f
		}
	}
	return keyValue
}

// OfFile returns the name of the format that a file's base name implies, or else that of key=value lines.
func OfFile(name string) string {
	for _, f := range all {
		if f.Name == name || (f.files != nil && f.files().MatchString(name)) {
			return f.Name
		}
	}
	return KeyValueName
}
