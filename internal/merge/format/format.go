// Package format parses lockfiles and manifests into trees of entries that cover their bytes exactly.
//
// A parser says where each entry lies, how its tool sorts it, and what it refers to. It never prints:
// package merge compares two trees and copies bytes, so whatever was not changed stays as it was.
package format

import (
	"fmt"
	"regexp"
	"strings"
)

// A Format is all that merging needs to know about one kind of file.
type Format struct {
	Name string
	// files matches the base names that have this format.
	files *regexp.Regexp
	// parse is given a text that is empty or ends in a line feed, and the offset after any byte order mark.
	parse func(text string, start int) (*Node, error)
	// Unstated says that what an entry depends on is not written in the file,
	// so any new entry may rely on any old one.
	Unstated bool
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

	// Remark marks a comment or a blank line, whose key is its text and may be repeated.
	Remark bool
	// Fixed marks a node that the rest of the file depends on. To add, remove or replace it is to replace the file.
	Fixed bool
	// Count marks a value that two branches may each have advanced, so that even equal changes conflict.
	Count bool

	// Provides names the packages that this node defines, without their versions.
	Provides []string
	// Needs lists what it refers to.
	Needs []Need
}

// A Need is a reference to a package.
type Need struct {
	Package string
	// Which tells the package's versions apart, in any way that the format does.
	Which string
}

// ByteOrderMark may start any file.
const ByteOrderMark = "\ufeff"

// Parse returns the root of a text that is empty or ends in a line feed.
func (f *Format) Parse(text string) (*Node, error) {
	root, err := f.parse(text, len(text)-len(strings.TrimPrefix(text, ByteOrderMark)))
	if err == nil {
		root.Start, root.End = 0, len(text)
		err = root.checkKeys()
	}
	if err != nil {
		return nil, fmt.Errorf("not a valid %s: %w", f.Name, err)
	}
	return root, nil
}

func (n *Node) checkKeys() error {
	seen := make(map[string]bool, len(n.Children))
	for _, child := range n.Children {
		if child.Remark {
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

// OrderOf returns the bytes by which a child with this key is sorted.
func (n *Node) OrderOf(key string) string {
	if n.Order == nil {
		return key
	}
	return n.Order(key)
}

// Walk calls visit for the node and for everything under it.
func (n *Node) Walk(visit func(*Node)) {
	visit(n)
	for _, child := range n.Children {
		child.Walk(visit)
	}
}

var all = []*Format{keyValue}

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
		if f.Name == name || (f.files != nil && f.files.MatchString(name)) {
			return f.Name
		}
	}
	return KeyValueName
}
