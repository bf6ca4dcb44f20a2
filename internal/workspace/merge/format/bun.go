package format

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// bunLock is JSON with a comma after each member of an object that spans lines, the last one too.
var bunLock = &Format{Name: "bun.lock", parse: parseBunLock}

var (
	// No JSON string holds a line feed, so trailingComma matches in none.
	trailingComma = lazy.Regexp(`,\r?\n\s*[}\]]`)
	// A package's key is the names on its install path, joined by slashes.
	bunPathName = lazy.Regexp(`(@[^/]*/)?[^/]+`)
)

func parseBunLock(text string, start int) (*Node, error) {
	strict := trailingComma().ReplaceAllStringFunc(text, func(found string) string { return " " + found[1:] })
	file, err := parseJSON(strict, start)
	if err != nil {
		return nil, err
	}
	if version := file.get("lockfileVersion").value; version != "1" && version != "2" {
		return nil, unknownVersion(version)
	}
	lock := bunTree{text: text, resolved: map[string]string{}}
	for _, entry := range file.get("packages").members {
		lock.resolved[entry.key] = bunResolution(entry)
	}
	root := file.group(func(section member) *Node {
		switch section.key {
		case "workspaces":
			return lock.object(section, lock.workspace)
		case "packages":
			node := lock.object(section, lock.entry)
			node.Order = bunOrder
			return node
		default:
			node := section.leaf()
			node.Fixed = true
			return node
		}
	})
	root.Rehoists = true
	return root, nil
}

// bunResolution returns a package's "name@version".
func bunResolution(entry member) string {
	if len(entry.members) == 0 {
		return ""
	}
	return unquoteJSON(entry.members[0].value)
}

// bunOrder sorts packages by the length of their paths first.
func bunOrder(key string) string {
	names := bunPathName().FindAllString(key, -1)
	return string(rune(len(names))) + strings.Join(names, "\x00")
}

// A bunTree has what is installed at each path.
type bunTree struct {
	text     string
	resolved map[string]string
}

// object gives each member the comma after it. If one has none, the object is changed only as a whole.
func (t bunTree) object(m member, child func(member) *Node) *Node {
	node := m.object(child)
	node.Commas, node.Order = false, nil
	if slices.ContainsFunc(node.Children, func(n *Node) bool { return t.text[n.End] != ',' }) {
		node.flatten()
	}
	for _, n := range node.Children {
		n.End++
	}
	return node
}

func (t bunTree) workspace(m member) *Node {
	name := ""
	if m.key != "" {
		name = unquoteJSON(m.get("name").value)
	}
	node := t.object(m, func(field member) *Node {
		if !slices.Contains(dependencySections, field.key) {
			node := field.leaf()
			node.Fixed = true
			return node
		}
		return t.object(field, func(dependency member) *Node {
			node := dependency.leaf()
			node.Needs = []Need{t.need(name, field.key, dependency)}
			return node
		})
	})
	node.Order = listedOrder(append([]string{"name", "version", "bin"}, dependencySections...)...)
	if name != "" {
		node.Provides, node.Own = []string{name}, true
	}
	return node
}

func (t bunTree) entry(m member) *Node {
	node := m.leaf()
	names := bunPathName().FindAllString(m.key, -1)
	if len(names) == 0 {
		node.Fixed = true
		return node
	}
	last := len(names) - 1
	node.Provides = slices.Compact([]string{names[last], npmName(bunResolution(m))}) // they differ for an alias
	for _, around := range names[:last] {
		node.Needs = append(node.Needs, Need{Package: around, Range: m.key, Weak: true})
	}
	for _, details := range m.members {
		for _, section := range dependencySections {
			for _, dependency := range details.get(section).members {
				node.Needs = append(node.Needs, t.need(m.key, section, dependency))
			}
		}
	}
	return node
}

// need finds a dependency as Node.js would, from the package at a path.
func (t bunTree) need(from, section string, dependency member) Need {
	need := Need{Package: dependency.key, Range: dependency.value, Kind: section}
	need.Which = t.resolved[dependency.key]
	for _, name := range bunPathName().FindAllStringIndex(from, maxJSONDepth) {
		if nested, found := t.resolved[from[:name[1]]+"/"+dependency.key]; found {
			need.Which = nested
		}
	}
	return need
}
