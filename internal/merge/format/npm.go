package format

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/lazy"
)

// dependencySections are the objects of a package.json that name other packages.
var dependencySections = []string{"dependencies", "devDependencies", "optionalDependencies", "peerDependencies"}

var packageJSON = &Format{Name: "package.json", parse: parsePackageJSON, Pairs: &Pairs{
	// A key is a member of the root, or of one of its objects: "version" or "dependencies/@scope/name".
	Path: func(_ *Node, key string) []string { return strings.SplitN(key, "/", 2) },
	Value: func(entry, _ string) (int, int) {
		scanner := jsonScanner{text: entry}
		scanner.skipSpace()
		scanner.skipString()
		return len(entry) - len(strings.TrimLeft(entry[scanner.at:], ": \t\r\n")), len(entry)
	},
	Entry: func(key, value, sibling string) string {
		var quoted strings.Builder
		encoder := json.NewEncoder(&quoted)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(key) // A string always encodes.
		return sibling[:strings.IndexByte(sibling, '"')] + strings.TrimSpace(quoted.String()) + ": " + value
	},
	Check: func(key, value string) error {
		if !json.Valid([]byte(value)) || value != strings.TrimSpace(value) {
			return fmt.Errorf("the value for %q must be JSON, such as a string in double quotes", key)
		}
		return nil
	},
}}

func parsePackageJSON(text string, start int) (*Node, error) {
	root, err := parseJSON(text, start)
	if err != nil {
		return nil, err
	}
	var setting func(member) *Node
	setting = func(m member) *Node { return m.object(setting) }
	return root.group(func(section member) *Node {
		switch {
		case slices.Contains(dependencySections, section.key):
			return section.object(func(dependency member) *Node {
				node := dependency.leaf()
				node.Provides = []string{dependency.key} // so that it cannot be added to two sections at once
				return node
			})
		case section.key == "exports" || section.key == "imports":
			return section.object(func(m member) *Node {
				node := m.leaf() // The first condition that matches wins, so their order is part of the value.
				if !strings.HasPrefix(m.key, ".") && !strings.HasPrefix(m.key, "#") {
					node.Claims = []string{"the conditions of " + section.key}
				}
				return node
			})
		default:
			return setting(section)
		}
	}), nil
}

var packageLock = &Format{Name: "package-lock.json", files: lazy.Regexp(`^npm-shrinkwrap\.json$`), parse: parsePackageLock}

func parsePackageLock(text string, start int) (*Node, error) {
	root, err := parseJSON(text, start)
	if err != nil {
		return nil, err
	}
	version := root.get("lockfileVersion").value
	if !slices.Contains([]string{"1", "2", "3"}, version) {
		return nil, fmt.Errorf("lockfileVersion is %q, and only 1, 2 and 3 are known", version)
	}
	tree := installTree{}
	for _, entry := range root.get("packages").members {
		tree[entry.key] = true
	}
	return root.group(func(section member) *Node {
		switch section.key {
		case "packages":
			return section.object(tree.entry)
		case "dependencies":
			node := section.object(legacyEntry)
			if version == "1" {
				node.Order = nil
			}
			return node
		default:
			node := section.leaf()
			node.Fixed = section.key != "name" && section.key != "version"
			return node
		}
	}), nil
}

// An installTree holds the paths in a lockfile's "packages".
type installTree map[string]bool

const nodeModules = "node_modules/"

// entry takes the project's own packages apart, since every new dependency is a change to one of them.
func (t installTree) entry(entry member) *Node {
	node := entry.object(func(field member) *Node {
		if !slices.Contains(dependencySections, field.key) {
			return field.leaf()
		}
		return field.object(func(dependency member) *Node {
			node := dependency.leaf()
			node.Needs = []Need{{dependency.key, t.resolve(entry.key, dependency.key), dependency.value}}
			return node
		})
	})
	// npm writes the plain values first, which no sort by key alone can tell from the objects.
	node.Order = func(key string) string {
		if entry.get(key).isObject() {
			return "\xfe" + localeOrder(key)
		}
		return listedOrder("name", "version")(key)
	}
	if index := strings.LastIndex(entry.key, nodeModules); index >= 0 {
		node.flatten()
		node.Provides = []string{entry.key[index+len(nodeModules):]}
	}
	return node
}

// resolve returns the path at which Node.js finds a package from another's folder, or "".
func (t installTree) resolve(from, name string) string {
	for {
		if path := strings.TrimPrefix(from+"/"+nodeModules+name, "/"); t[path] {
			return path
		}
		if from == "" {
			return ""
		}
		from = from[:max(0, strings.LastIndexByte(from, '/'))]
	}
}

// legacyEntry reads the nested "dependencies" of versions 1 and 2. A package and all under it are one entry.
func legacyEntry(entry member) *Node {
	node := entry.leaf()
	var collect func(member)
	collect = func(m member) {
		node.Provides = append(node.Provides, m.key)
		for _, required := range m.get("requires").members {
			node.Needs = append(node.Needs, Need{Package: required.key})
		}
		for _, nested := range m.get("dependencies").members {
			collect(nested)
		}
	}
	collect(entry)
	return node
}
