package format

import (
	"errors"
	"slices"
	"strings"
)

// pnpmLock covers the subset of YAML that pnpm writes, for lockfile versions 5 to 9.
var pnpmLock = &Format{Name: "pnpm-lock.yaml", parse: parsePnpmLock}

var pnpmDependencyFields = []string{"dependencies", "optionalDependencies", "devDependencies"}

func parsePnpmLock(text string, start int) (*Node, error) {
	lines := afterHeader(splitLines(text, start))
	for i, l := range slices.Backward(lines) {
		if strings.HasPrefix(l.text, "  ? ") {
			return nil, l.unexpected("a plain key")
		}
		if l.text == "---" { // An earlier document locks pnpm itself.
			lines = lines[i+1:]
			break
		}
	}
	root := &Node{Order: listedOrder("lockfileVersion", "settings", "catalogs", "overrides", "specifiers",
		"dependencies", "optionalDependencies", "devDependencies", "importers", "packages", "snapshots")}
	for _, section := range blocksOf(lines) {
		root.Children = append(root.Children, pnpmSection(section))
	}
	if root.Child("lockfileVersion") == nil {
		return nil, errors.New("it has no lockfileVersion")
	}
	return root, nil
}

func pnpmSection(section block) *Node {
	switch key := section.key(); {
	case key == "importers":
		return section.group(func(importer block) *Node {
			node := importer.group(pnpmField)
			node.Order = listedOrder(append([]string{"specifiers"}, pnpmDependencyFields...)...)
			return node
		})
	case key == "packages" || key == "snapshots":
		return section.group(func(entry block) *Node {
			node := entry.group(pnpmField)
			node.flatten()
			node.Provides = []string{npmName(node.Key)}
			return node
		})
	case key == "catalogs":
		return section.group(func(catalog block) *Node {
			return catalog.group(func(entry block) *Node {
				node := entry.leaf()
				node.Provides = []string{node.Key}
				return node
			})
		})
	case key == "overrides" || key == "patchedDependencies":
		node := section.group(func(rule block) *Node {
			node := rule.leaf()
			for selector := range strings.SplitSeq(node.Key, ">") { // "parent>name@range"
				node.Provides = append(node.Provides, npmName(selector))
			}
			return node
		})
		node.Fixed = len(node.Children) == 0
		return node
	case key == "specifiers" || slices.Contains(pnpmDependencyFields, key):
		return pnpmField(section) // Before version 9, a lone project has no importers.
	default:
		node := section.leaf()
		node.Fixed = true
		return node
	}
}

func pnpmField(field block) *Node {
	switch key := field.key(); {
	case slices.Contains(pnpmDependencyFields, key):
		return field.group(pnpmDependency)
	case key == "specifiers":
		return field.group(block.leaf)
	default:
		return field.leaf()
	}
}

func pnpmDependency(dependency block) *Node {
	name, version := dependency.field()
	for _, detail := range blocksOf(dependency.body) {
		if key, value := detail.field(); key == "version" {
			version = value
		}
	}
	node := dependency.leaf()
	node.Needs = []Need{{Package: name, Which: version}}
	if version != "" && (version[0] < '0' || version[0] > '9') && !strings.HasPrefix(version, "link:") {
		node.Needs = append(node.Needs, Need{Package: npmName(version), Which: version}) // an alias of another package
	}
	return node
}
