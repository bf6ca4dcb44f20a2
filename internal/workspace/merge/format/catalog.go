package format

import (
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// A catalog names versions of packages once, for all of a project's manifests or build scripts.
var (
	pnpmWorkspace = &Format{Name: "pnpm-workspace.yaml", parse: parsePnpmWorkspace}
	gradleCatalog = &Format{Name: "libs.versions.toml", files: lazy.Regexp(`\.versions\.toml$`), parse: parseGradleCatalog}
)

var (
	yamlSection = lazy.Regexp(`^[\w-]+:( |$)`)
	// catalogEntry leaves out anchors, aliases, tags and values that span lines.
	catalogEntry = lazy.Regexp(`^ +(\w[\w.-]*|'[^' ]+'|"[^" \\]+"): +([\w^~<=][^#]*|'[^']*'|"[^"\\]*") *(#.*)?$`)
	catalogName  = lazy.Regexp(`^ *[\w.-]+: *(#.*)?$`)
)

// parsePnpmWorkspace takes only the catalogs apart. All else is a setting.
func parsePnpmWorkspace(text string, start int) (*Node, error) {
	root := &Node{}
	for _, section := range blocksOf(splitLines(text, start)) {
		var node *Node
		switch {
		case section.head.isRemark() && len(section.body) == 0:
			node = section.remark()
		case !yamlSection().MatchString(section.head.text):
			return nil, section.head.unexpected("a plain key")
		case section.key() == "catalog":
			node = pnpmCatalog(section)
		case section.key() == "catalogs" && catalogName().MatchString(section.head.text):
			node = section.group(pnpmCatalog)
		default:
			node = section.leaf()
			node.Fixed = true
		}
		root.Children = append(root.Children, node)
	}
	return root, nil
}

func pnpmCatalog(catalog block) *Node {
	unknown := func(entry block) bool {
		return len(entry.body) > 0 || !entry.head.isRemark() && !catalogEntry().MatchString(entry.head.text)
	}
	if !catalogName().MatchString(catalog.head.text) || slices.ContainsFunc(blocksOf(catalog.body), unknown) {
		node := catalog.leaf()
		node.Fixed, node.Repeats = true, catalog.head.isRemark()
		return node
	}
	return catalog.group(func(entry block) *Node {
		if entry.head.isRemark() {
			return entry.remark()
		}
		node := entry.leaf()
		node.Provides = []string{node.Key}
		return node
	})
}

// parseGradleCatalog does not know which entries the build scripts use, nor whether two versions work together.
// So it lets additions merge, and leaves any other change to a check.
func parseGradleCatalog(text string, start int) (*Node, error) {
	root, err := parseManifest(text, start)
	if err != nil {
		return nil, err
	}
	root.Unstated = true
	for _, name := range []string{"versions", "libraries", "bundles", "plugins"} {
		table := root.Child("[" + name + "]")
		if table == nil {
			continue
		}
		table.Fixed = false
		for _, entry := range table.Children {
			if !entry.Repeats && !strings.Contains(entry.Key, ".") { // a dotted key is part of an entry
				describeAlias(entry, name, text[entry.Start:entry.End])
			}
		}
		describeGroups(table, name)
	}
	return root, nil
}

var aliasSeparators = strings.NewReplacer("-", "", "_", "", ".", "")

// gradleAlias is equal for aliases from which Gradle could make the same accessor, such as foo-bar and fooBar.
func gradleAlias(table, alias string) string {
	return strings.ToLower(aliasSeparators.Replace(alias)) + " among the " + table
}

// describeGroups ties each alias to those that it begins with. Gradle makes a group of such a one, so that a script
// which uses kotlin must say so differently once there is a kotlin-coroutines.
func describeGroups(table *Node, name string) {
	members := map[string][]*Node{}
	for _, entry := range table.Children {
		for i, letter := range entry.Key {
			if len(entry.Provides) > 0 && (letter == '-' || letter == '_') {
				group := gradleAlias(name, entry.Key[:i])
				entry.Needs, members[group] = append(entry.Needs, Need{Package: group, Weak: true}), append(members[group], entry)
			}
		}
	}
	for _, entry := range table.Children {
		for _, alias := range entry.Provides {
			if group := members[alias]; len(group) > 0 { // whoever starts the group adds its first member
				group[0].Fixed = true
			}
		}
	}
}

func describeAlias(entry *Node, table, text string) {
	var statement map[string]any
	_ = toml.Unmarshal([]byte(text), &statement) // the whole file has parsed
	name := gradleAlias(table, entry.Key)
	entry.Fixed, entry.Provides, entry.Offers = false, []string{name}, []string{name + text}
	switch value := statement[entry.Key].(type) {
	case []any:
		for _, library := range value {
			alias, _ := library.(string)
			entry.Needs = append(entry.Needs, Need{Package: gradleAlias("libraries", alias)})
		}
	case map[string]any:
		version, _ := value["version"].(map[string]any)
		if alias, isReference := version["ref"].(string); isReference {
			entry.Needs = []Need{{Package: gradleAlias("versions", alias)}}
		}
	}
}
