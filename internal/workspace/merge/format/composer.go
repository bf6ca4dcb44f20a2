package format

import "strings"

var composerLock = &Format{Name: "composer.lock", parse: parseComposerLock}

// parseComposerLock fixes everything but the packages. The content-hash digests composer.json, which alone says
// what the project needs, so only updates that leave the manifest as it is can be merged.
func parseComposerLock(text string, start int) (*Node, error) {
	root, err := parseJSON(text, start)
	if err != nil {
		return nil, err
	}
	return root.group(func(section member) *Node {
		node := section.leaf()
		if section.key == "packages" || section.key == "packages-dev" {
			node = section.group(func(entry member) *Node { return composerPackage(entry, section.key) })
			node.Order = nil
		}
		node.Fixed = true
		return node
	}), nil
}

func composerPackage(entry member, section string) *Node {
	node := entry.leaf()
	node.Key = strings.ToLower(unquoteJSON(entry.get("name").value))
	node.Provides = []string{node.Key}
	for _, field := range entry.members {
		for _, other := range field.members {
			switch name := strings.ToLower(other.key); field.key {
			case "provide", "replace":
				node.Provides = append(node.Provides, name)
			case "require", "conflict":
				if strings.Contains(name, "/") { // The rest are PHP and its extensions.
					node.Needs = append(node.Needs, Need{Package: name, Kind: section, Weak: field.key == "conflict"})
				}
			}
		}
	}
	return node
}
