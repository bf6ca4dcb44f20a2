package format

import (
	"slices"
	"strings"
)

// yarnLock covers both Yarn 1's own syntax and the YAML of later versions.
var yarnLock = &Format{Name: "yarn.lock", parse: parseYarnLock}

var yarnVersions = strings.Fields("4 5 6 7 8 9 10")

// parseYarnLock keys an entry by its whole header, a list of name@range patterns. When a header splits or joins,
// one entry goes and others come, and they all provide the same name.
//
// Yarn 1 does not record what the project itself needs.
func parseYarnLock(text string, start int) (*Node, error) {
	root := &Node{Unstated: true, Order: func(header string) string {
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
			node.Rank, root.Unstated = "\x00", false
			if version := b.get("version"); !slices.Contains(yarnVersions, version) {
				return nil, unknownVersion(version)
			}
		}
		node.Order = listedOrder("version", "resolution", "dependencies", "peerDependencies", "dependenciesMeta",
			"peerDependenciesMeta", "bin", "languageName", "linkType")
		if !strings.Contains(header, "@workspace:") {
			node.flatten()
		}
		for pattern := range strings.SplitSeq(node.Key, ", ") {
			node.Provides, node.Offers = append(node.Provides, npmName(pattern)), append(node.Offers, pattern)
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
		node.Needs = []Need{{Package: name, Which: versions, Range: versions}}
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
