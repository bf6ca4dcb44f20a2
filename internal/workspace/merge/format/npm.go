package format

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// dependencySections are the objects of a package.json that name other packages.
var dependencySections = []string{"dependencies", "devDependencies", "optionalDependencies", "peerDependencies"}

// resolverSections are those that change how the others are resolved.
var resolverSections = strings.Fields(`overrides resolutions pnpm workspaces packageManager packageExtensions
	patchedDependencies bundleDependencies bundledDependencies`)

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
	setting = func(m member) *Node {
		node := m.object(setting)
		node.Count = node.Count || isWholeNumber(strings.Trim(m.value, `"`))
		return node
	}
	return root.group(func(section member) *Node {
		switch {
		case slices.Contains(resolverSections, section.key):
			node := section.leaf()
			node.Fixed = true
			return node
		case slices.Contains(dependencySections, section.key) || section.key == "peerDependenciesMeta":
			list := section.object(func(dependency member) *Node {
				node := dependency.leaf()
				node.Provides = []string{dependency.key} // so that it cannot be added to two sections at once
				return node
			})
			if strings.HasPrefix(root.get("packageManager").value, `"yarn@`) { // it sorts by bytes
				list.Order = nil
			}
			return list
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
