package format

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

var packageLock = &Format{Name: "package-lock.json", files: lazy.Regexp(`^npm-shrinkwrap\.json$`), parse: parsePackageLock}

// parsePackageLock knows versions 1 to 4. The first does not record what the project itself needs.
func parsePackageLock(text string, start int) (*Node, error) {
	file, err := parseJSON(text, start)
	if err != nil {
		return nil, err
	}
	version := file.get("lockfileVersion").value
	if !slices.Contains([]string{"1", "2", "3", "4"}, version) {
		return nil, unknownVersion(version)
	}
	tree := installTree{paths: map[string]bool{}, links: map[string][]string{}}
	for _, entry := range file.get("packages").members {
		if tree.paths[entry.key] = true; entry.get("link").value == "true" {
			folder := unquoteJSON(entry.get("resolved").value)
			tree.links[folder] = append(tree.links[folder], installedName(entry.key))
		}
	}
	root := file.group(func(section member) *Node {
		switch section.key {
		case "packages":
			return section.object(tree.entry)
		case "dependencies":
			node := section.object(legacyEntry)
			if version == "1" {
				node.Order = nil
			}
			return node
		default:
			node := section.leaf()
			node.Fixed = section.key != "name" && section.key != "version"
			return node
		}
	})
	root.Unstated = version == "1"
	return root, nil
}

// An installTree describes a lockfile's "packages".
type installTree struct {
	paths map[string]bool
	// links has the names under which each of the project's own folders is installed.
	links map[string][]string
}

const nodeModules = "node_modules/"

// installedName returns the name of the package at a path, or "" for a folder of the project.
func installedName(path string) string {
	if index := strings.LastIndex(path, nodeModules); index >= 0 {
		return path[index+len(nodeModules):]
	}
	return ""
}

// flagsOf returns the flags that npm derives from the paths to a package, and hands down to what it needs.
func flagsOf(entry member) (flags string) {
	for _, flag := range []string{"dev", "optional", "devOptional", "peer", "inBundle", "extraneous"} {
		if entry.get(flag).value == "true" {
			flags += " " + flag
		}
	}
	return flags
}

// entry takes the project's own packages apart, since every new dependency is a change to one of them.
func (t installTree) entry(entry member) *Node {
	flags := flagsOf(entry)
	node := entry.object(func(field member) *Node { return t.field(entry, field, flags) })
	// npm writes the plain values first, which no sort by key alone can tell from the objects.
	node.Order = func(key string) string {
		if entry.get(key).isObject() {
			return "\xfe" + listedOrder("dependencies")(key)
		}
		return listedOrder("name", "version")(key)
	}
	name := installedName(entry.key)
	if name != "" || flags != "" {
		node.flatten()
	}
	if node.Provides = t.links[entry.key]; name == "" {
		return node
	}
	node.Provides = []string{name}
	// A nested copy is there for the sake of the package around it.
	if around := strings.TrimSuffix(entry.key, "/"+nodeModules+name); around != entry.key {
		for _, name := range append(slices.Clone(t.links[around]), installedName(around)) {
			if name != "" {
				node.Needs = append(node.Needs, Need{Package: name, Range: around, Weak: true})
			}
		}
	}
	return node
}

func (t installTree) field(entry, field member, flags string) *Node {
	if slices.Contains(dependencySections, field.key) || field.key == "peerDependenciesMeta" {
		return field.object(func(dependency member) *Node {
			node := dependency.leaf()
			node.Needs = []Need{{
				Package: dependency.key, Which: t.resolve(entry.key, dependency.key), Range: dependency.value,
				Kind: field.key + flags + entry.get("peerDependenciesMeta").get(dependency.key).get("optional").value,
			}}
			return node
		})
	}
	node := field.leaf()
	switch {
	case field.key == "name" || field.key == "version":
		node.Provides = t.links[entry.key]
	case entry.key == "":
		node.Fixed = !slices.Contains(descriptiveFields, field.key)
	}
	return node
}

// descriptiveFields are those of the project's root that have no bearing on what is installed.
var descriptiveFields = strings.Fields("license engines bin funding hasInstallScript deprecated os cpu libc")

// resolve returns the path at which Node.js finds a package from another's folder, or "".
func (t installTree) resolve(from, name string) string {
	for {
		if path := strings.TrimPrefix(from+"/"+nodeModules+name, "/"); t.paths[path] {
			return path
		}
		if from == "" {
			return ""
		}
		from = from[:max(0, strings.LastIndexByte(from, '/'))]
	}
}

// legacyEntry reads the nested "dependencies" of versions 1 and 2. A package and all under it are one entry.
func legacyEntry(entry member) *Node {
	node := entry.leaf()
	var collect func(member)
	collect = func(m member) {
		node.Provides = append(node.Provides, m.key)
		node.Offers = append(node.Offers, entry.key+" "+m.key+" "+m.get("version").value+flagsOf(m))
		for _, required := range m.get("requires").members {
			node.Needs = append(node.Needs, Need{Package: required.key, Kind: flagsOf(m)})
		}
		for _, nested := range m.get("dependencies").members {
			collect(nested)
		}
	}
	collect(entry)
	return node
}
