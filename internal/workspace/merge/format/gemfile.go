package format

import "strings"

var gemfileLock = &Format{Name: "Gemfile.lock", parse: parseGemfileLock}

func parseGemfileLock(text string, start int) (*Node, error) {
	root := &Node{}
	for _, section := range blocksOf(splitLines(text, start)) {
		node := section.leaf()
		switch title := section.head.text; title {
		case "GEM", "GIT", "PATH":
			if node = section.group(gemSourceField); len(section.body) > 0 {
				node.Key += " " + strings.TrimPrefix(strings.TrimSpace(section.body[0].text), "remote: ")
			}
			if title == "GIT" {
				node.flatten() // Its gems are those of one revision.
			}
			node.Claims = []string{"the list of sources"}
		case "DEPENDENCIES":
			node = section.group(gemDependency)
		case "CHECKSUMS":
			node = section.group(gemSpec)
		case "BUNDLED WITH":
			node.Key = title
		case "PLATFORMS", "RUBY VERSION":
			node.Key, node.Fixed = title, true
		default:
			return nil, section.head.unexpected("a section's title")
		}
		root.Children = append(root.Children, node)
	}
	return root, nil
}

func gemSourceField(field block) *Node {
	if field.key() == "specs" {
		return field.group(gemSpec)
	}
	node := field.leaf()
	node.Key, node.Fixed = strings.TrimSpace(field.head.text), true
	return node
}

// gemSpec keys a gem by its version too, since there is one for each platform.
func gemSpec(spec block) *Node {
	node := spec.group(gemDependency)
	node.flatten()
	node.Provides = []string{node.Key}
	node.Key, _, _ = strings.Cut(strings.TrimSpace(spec.head.text), " sha256=")
	return node
}

func gemDependency(dependency block) *Node {
	node := dependency.leaf()
	node.Key = strings.TrimSuffix(node.Key, "!")
	node.Needs = []Need{{Package: node.Key, Range: dependency.head.text}}
	return node
}
