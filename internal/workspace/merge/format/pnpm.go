package format

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// pnpmLock covers the subset of YAML that pnpm writes, for lockfile versions 5 to 9.
var pnpmLock = &Format{Name: "pnpm-lock.yaml", parse: parsePnpmLock}

var pnpmVersion = lazy.Regexp(`^[5-9](\.|$)`)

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
	fields := append([]string{"specifiers"}, pnpmDependencyFields...)
	for _, section := range blocksOf(lines) {
		if key, version := section.field(); key == "lockfileVersion" && !pnpmVersion().MatchString(version) {
			return nil, unknownVersion(version)
		} else if key == "lockfileVersion" && version >= "9" {
			fields = nil // an importer's are sorted by name
		}
		root.Children = append(root.Children, pnpmSection(section, fields))
	}
	if root.Child("lockfileVersion") == nil {
		return nil, errors.New("it has no lockfileVersion")
	}
	return root, nil
}

func pnpmSection(section block, importerFields []string) *Node {
	switch key := section.key(); {
	case key == "importers":
		return section.group(func(importer block) *Node {
			node := importer.group(pnpmField)
			node.Provides = []string{importerName(node.Key)}
			node.Walk(func(dependency *Node) {
				for _, need := range dependency.Needs {
					if folder, isLink := strings.CutPrefix(need.Which, "link:"); isLink {
						dependency.Needs = append(dependency.Needs, Need{Package: importerName(path.Join(node.Key, folder)), Weak: true})
					}
				}
			})
			node.Order = listedOrder(importerFields...)
			return node
		})
	case key == "packages" || key == "snapshots":
		return section.group(func(entry block) *Node {
			node := entry.group(pnpmField)
			node.flatten()
			node.Provides = []string{npmName(node.Key)}
			for i := range node.Needs {
				node.Needs[i].Kind += " " + entry.get("dev") + " " + entry.get("optional")
			}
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
		return field.group(func(dependency block) *Node { return pnpmDependency(dependency, key) })
	case key == "peerDependencies" || key == "transitivePeerDependencies":
		return field.group(func(peer block) *Node { // One that is missing now is used once anything brings it.
			node := peer.leaf()
			if name, isItem := strings.CutPrefix(strings.TrimSpace(peer.head.text), "- "); isItem {
				node.Key = unquote(name)
			}
			node.Needs = []Need{{Package: node.Key, Range: peer.head.text, Weak: true}}
			return node
		})
	case key == "specifiers":
		return field.group(block.leaf)
	default:
		return field.leaf()
	}
}

func importerName(folder string) string { return "in the folder " + folder }

func pnpmDependency(dependency block, kind string) *Node {
	name, version := dependency.field()
	version = cmp.Or(dependency.get("version"), version)
	node := dependency.leaf()
	node.Needs = []Need{{Package: name, Which: version, Kind: kind}}
	if version != "" && (version[0] < '0' || version[0] > '9') && !strings.HasPrefix(version, "link:") {
		node.Needs = append(node.Needs, Need{Package: npmName(version), Which: version, Kind: kind}) // an alias of another package
	}
	return node
}
