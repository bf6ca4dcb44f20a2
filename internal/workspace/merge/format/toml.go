package format

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// The TOML here is what lockfile writers print: a header or a key at the start of each line,
// and the elements of a long array indented below it, with the closing bracket on a line of its own.

// A tomlTable is a header, the blank lines before it, and its fields.
type tomlTable struct {
	header     string
	start, end int
	fields     []tomlField
	// subtables are the [package.x] tables that follow a [[package]].
	subtables []tomlTable
}

type tomlField struct {
	key, value string // as far as the first line goes
	start, end int
	elements   []line
}

const packageHeader = "[[package]]"

// packageFields sorts the parts of a package in both Cargo.lock and uv.lock.
var packageFields = listedOrder("name", "version", "source", "checksum", "resolution-markers", "dependencies", "sdist", "wheels",
	"[package.optional-dependencies]", "[package.dev-dependencies]", "[package.metadata]", "[package.metadata.requires-dev]")

// parseTables returns the tables from the first package or [manifest] on. What precedes it applies to the whole file,
// and may give a version of the format, up to the newest that is known.
func parseTables(text string, start, newest int) ([]tomlTable, error) {
	var tables []tomlTable
	var table *tomlTable
	var array *tomlField
	for _, l := range splitLines(text, start) {
		key, value, isField := strings.Cut(l.text, " = ")
		switch {
		case l.blank():
			continue
		case table == nil && l.text != packageHeader && l.text != "[manifest]":
			if version, _ := strconv.Atoi(value); key == "version" && version > newest {
				return nil, unknownVersion(value)
			}
		case array != nil && l.text == "]":
			array.end, array = l.end, nil
		case array != nil:
			array.elements = append(array.elements, l)
		case strings.HasPrefix(l.text, "[package.") || strings.HasPrefix(l.text, "[[package."):
			owner := &tables[len(tables)-1]
			owner.subtables = append(owner.subtables, tomlTable{header: l.text, start: start})
			table = &owner.subtables[len(owner.subtables)-1]
		case l.text[0] == '[':
			tables = append(tables, tomlTable{header: l.text, start: start})
			table = &tables[len(tables)-1]
		case isField && !strings.HasPrefix(value, `"""`) && !strings.HasPrefix(value, "'''"):
			table.fields = append(table.fields, tomlField{key: unquote(key), value: value, start: start, end: l.end})
			if value == "[" {
				array = &table.fields[len(table.fields)-1]
			}
		default:
			return nil, l.unexpected("a table's header or a key")
		}
		if start = l.end; table != nil {
			table.end, tables[len(tables)-1].end = l.end, l.end
		}
	}
	if array != nil {
		return nil, fmt.Errorf("the array %s is not closed", array.key)
	}
	return tables, nil
}

// get returns a field's value without its quotes.
func (t tomlTable) get(key string) string {
	for _, field := range t.fields {
		if field.key == key {
			return unquote(field.value)
		}
	}
	return ""
}

func (t tomlTable) leaf() *Node { return &Node{Key: t.header, Start: t.start, End: t.end} }

// group returns the table with a child for each field.
func (t tomlTable) group(child func(tomlField) *Node) *Node {
	node := t.leaf()
	for _, field := range t.fields {
		node.Children = append(node.Children, child(field))
	}
	return node
}

// pinned returns a package as one entry. Its key has its version and source, since several can share a name.
func (t tomlTable) pinned() *Node {
	node := t.leaf()
	node.Key = strings.TrimSpace(t.get("name") + " " + t.get("version") + " " + t.get("source"))
	node.Provides = []string{t.get("name")}
	return node
}

// entry returns a package whose dependencies come and go one by one. One of the project's own packages
// stays the same entry when its version changes.
func (t tomlTable) entry(own bool, needsOf func(text string) []Need) *Node {
	node := t.pinned()
	node.Order, node.Own = packageFields, own
	if own {
		node.Key = t.get("name")
	}
	if found := gitURL().FindStringSubmatch(t.get("source")); found != nil {
		node.Claims = gitSource(found[1])
	}
	for _, field := range t.fields {
		child := field.leaf()
		switch field.key {
		case "dependencies":
			child = field.references(needsOf)
		case "name", "version", "source", "checksum":
			child.Provides, child.Count = node.Provides, own
		}
		node.Children = append(node.Children, child)
	}
	return node
}

var gitURL = lazy.Regexp(`^(?:git\+|\{ git = ")([^?#"]*)`)

// gitSource claims a repository, all of whose packages are locked at one commit.
func gitSource(url string) []string {
	return []string{"the git source " + strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(url), "/"), ".git")}
}

func (f tomlField) leaf() *Node { return &Node{Key: f.key, Start: f.start, End: f.end} }

// references returns an array of references to packages, with a child for each run of lines that name one.
// Keying them by name alone makes two different changes to one reference meet.
func (f tomlField) references(needsOf func(text string) []Need) *Node {
	node := f.leaf()
	node.Needs = needsOf(f.value)
	regular := true
	for i, l := range f.elements {
		needs, last := needsOf(l.text), len(node.Children)-1
		regular = regular && len(needs) == 1 && strings.HasSuffix(l.text, ",") && (i == 0 || l.start == f.elements[i-1].end)
		if len(needs) == 0 {
			continue
		}
		if last < 0 || node.Children[last].Key != needs[0].Package {
			node.Children, last = append(node.Children, l.node(needs[0].Package)), last+1
		}
		node.Children[last].End, node.Children[last].Needs = l.end, append(node.Children[last].Needs, needs...)
	}
	if !regular || node.checkKeys() != nil {
		node.flatten()
	}
	return node
}

// packagesOf returns a root with a child for each package. Any other table is fixed.
func packagesOf(tables []tomlTable, entry func(tomlTable) *Node) *Node {
	root := &Node{}
	for _, table := range tables {
		node := table.leaf()
		if table.header == packageHeader {
			node = entry(table)
		} else {
			node.Key, node.Fixed = strings.TrimSpace(node.Key+" "+table.get("name")), true
			if len(root.Children) > 0 {
				node.Rank = "\xff"
			}
		}
		root.Children = append(root.Children, node)
	}
	return root
}

// quotedNeeds reads quoted references: "name", "name version" or "name version (source)".
func quotedNeeds(text string) (needs []Need) {
	for i, part := range strings.Split(text, `"`) {
		if i%2 == 1 {
			name, which, _ := strings.Cut(part, " ")
			needs = append(needs, Need{Package: name, Which: which})
		}
	}
	return needs
}
