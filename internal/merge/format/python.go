package format

import "github.com/branchyard/branchyard/internal/lazy"

var uvLock = &Format{Name: "uv.lock", parse: parseUVLock}

func parseUVLock(text string, start int) (*Node, error) {
	tables, err := parseTables(text, start)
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
	tables, err := parseTables(text, start)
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
		}
		for _, subtable := range table.subtables {
			for _, field := range subtable.fields {
				if subtable.header == "[package.dependencies]" {
					node.Needs = append(node.Needs, Need{Package: pythonName(field.key)})
				}
			}
		}
	}
	return root, nil
}
