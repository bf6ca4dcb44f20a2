package format

import (
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

var uvLock = &Format{Name: "uv.lock", parse: parseUVLock}

func parseUVLock(text string, start int) (*Node, error) {
	tables, err := parseTables(text, start, 1)
	if err != nil {
		return nil, err
	}
	references := func(field tomlField) *Node { return field.references(uvNeeds) }
	root := packagesOf(tables, func(table tomlTable) *Node {
		node := table.entry(uvLocal().MatchString(table.get("source")), uvNeeds)
		for _, subtable := range table.subtables {
			child := subtable.group(references)
			if subtable.header == "[package.metadata]" {
				child.Order = listedOrder("requires-dist")
			}
			node.Children = append(node.Children, child)
		}
		return node
	})
	root.Features = true // extras, and markers that are simplified by those of the users
	for i, table := range tables {
		if table.header == "[manifest]" {
			root.Children[i].Children = table.group(uvManifestField).Children
		}
	}
	return root, nil
}

func uvManifestField(field tomlField) *Node {
	if field.key == "members" {
		return field.references(quotedNeeds)
	}
	node := field.leaf()
	node.Fixed = true
	return node
}

var (
	uvLocal     = lazy.Regexp(`^\{ (editable|virtual) = `)
	uvReference = lazy.Regexp(`\{ name = "([^"]+)"(?:, version = "([^"]+)")?`)
)

func uvNeeds(text string) (needs []Need) {
	for _, found := range uvReference().FindAllStringSubmatch(text, -1) {
		needs = append(needs, Need{Package: found[1], Which: found[2]})
	}
	return needs
}

var poetryLock = &Format{Name: "poetry.lock", parse: parsePoetryLock}

// parsePoetryLock leaves [metadata] fixed. Its content-hash digests pyproject.toml, which alone says
// what the project needs, so only updates that leave the manifest as it is can be merged.
func parsePoetryLock(text string, start int) (*Node, error) {
	tables, err := parseTables(text, start, 0)
	if err != nil {
		return nil, err
	}
	root := packagesOf(tables, tomlTable.pinned)
	root.Order = pythonName
	for i, table := range tables {
		node := root.Children[i]
		switch table.header {
		case "[metadata.files]":
			node.Children = table.group(tomlField.leaf).Children
		case packageHeader:
			node.Provides = []string{pythonName(table.get("name"))}
		case "[metadata]":
			if version := table.get("lock-version"); version != "" && !strings.HasPrefix(version, "1.") && !strings.HasPrefix(version, "2.") {
				return nil, unknownVersion(version)
			}
		}
		for _, subtable := range table.subtables {
			for _, field := range subtable.fields {
				if subtable.header == "[package.dependencies]" {
					node.Needs = append(node.Needs, Need{Package: pythonName(field.key), Kind: poetryKind(table, field)})
				}
				if subtable.header == "[package.source]" && field.key == "url" && subtable.get("type") == "git" {
					node.Claims = gitSource(unquote(field.value))
				}
			}
		}
	}
	return root, nil
}

// poetryKind returns what a package's groups and markers are derived from. A plain range is not part of that.
func poetryKind(user tomlTable, dependency tomlField) string {
	kind := user.get("category") + user.get("groups") + user.get("optional") + user.get("markers")
	if !strings.HasPrefix(dependency.value, `"`) {
		kind += dependency.value
		for _, l := range dependency.elements {
			kind += l.text
		}
	}
	return kind
}
