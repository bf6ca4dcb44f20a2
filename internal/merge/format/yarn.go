package format

import "strings"

// yarnLock covers both Yarn 1's own syntax and the YAML of later versions.
var yarnLock = &Format{Name: "yarn.lock", parse: parseYarnLock}

// parseYarnLock keys an entry by its whole header, a list of name@range patterns. When a header splits or joins,
// one entry goes and others come, and they all provide the same name.
func parseYarnLock(text string, start int) (*Node, error) {
	root := &Node{Order: func(header string) string {
		first, _, _ := strings.Cut(header, ", ")
		return first
	}}
	for _, b := range blocksOf(afterHeader(splitLines(text, start))) {
		header, isHeader := strings.CutSuffix(b.head.text, ":")
		if !isHeader || b.head.isRemark() || b.head.indent() > 0 {
			return nil, b.head.unexpected("an entry's header")
		}
		node := b.group(yarnField)
		node.Key, node.Fixed = strings.ReplaceAll(header, `"`, ""), header == "__metadata"
		if node.Fixed {
			node.Rank = "\x00"
		}
		node.Order = listedOrder("version", "resolution", "dependencies", "peerDependencies", "dependenciesMeta",
			"peerDependenciesMeta", "bin", "languageName", "linkType")
		if !strings.Contains(header, "@workspace:") {
			node.flatten()
		}
		for pattern := range strings.SplitSeq(node.Key, ", ") {
			node.Provides = append(node.Provides, npmName(pattern))
		}
		root.Children = append(root.Children, node)
	}
	return root, nil
}

func yarnField(field block) *Node {
	if key := field.key(); key != "dependencies" && key != "optionalDependencies" {
		return field.leaf()
	}
	return field.group(func(dependency block) *Node {
		name, versions := dependency.field()
		node := dependency.leaf()
		node.Needs = []Need{{name, versions, versions}}
		return node
	})
}

// npmName returns the name that starts "name@version", "@scope/name@version" or "/name/version".
func npmName(reference string) string {
	reference = strings.TrimPrefix(reference, "/")
	from := 0
	if strings.HasPrefix(reference, "@") {
		from = max(1, strings.IndexByte(reference, '/')+1)
	}
	return reference[:from+strings.IndexAny(reference[from:]+"@", "@/")]
}
