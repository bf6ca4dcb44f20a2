package format

import (
	"fmt"
	"strings"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/semver"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// Which lines of a go.sum a module needs is known only to the modules' own go.mod files.
var goSum = &Format{Name: "go.sum", files: lazy.Regexp(`^go\.work\.sum$`), parse: parseGoSum, Pairs: &Pairs{
	Path:  topLevel,
	Value: lastField,
	Entry: func(key, value, _ string) string { return key + " " + value + "\n" },
	Check: func(key, value string) error {
		if !goSumLine().MatchString(key+" "+value) || strings.Contains(value, " ") {
			return fmt.Errorf("%q and %q are not a module with its version, and a hash", key, value)
		}
		return nil
	},
}}

var goSumLine = lazy.Regexp(`^\S+ v\S+ \S+$`)

func parseGoSum(text string, start int) (*Node, error) {
	root := &Node{Unstated: true, Order: func(key string) string {
		module, version, _ := strings.Cut(key, " ")
		version, file, _ := strings.Cut(version, "/")
		return module + "\x00" + versionOrder(version) + version + "\x00" + file
	}}
	for _, l := range splitLines(text, start) {
		switch fields := strings.Fields(l.text); len(fields) {
		case 0:
			root.Children = append(root.Children, l.remark())
		case 3:
			node := l.node(fields[0] + " " + fields[1])
			node.Offers = []string{node.Key}
			root.Children = append(root.Children, node)
		default:
			return nil, l.unexpected("a module, a version and a hash")
		}
	}
	return root, nil
}

// lastField finds the last word of a line, before any comment.
func lastField(entry, _ string) (from, to int) {
	code, _, _ := strings.Cut(entry, " //")
	code = strings.TrimRight(code, " \t\r\n")
	return strings.LastIndexAny(code, " \t") + 1, len(code)
}

var goMod = &Format{Name: "go.mod", parse: parseGoMod, Pairs: &Pairs{
	// A key is a required module. A new one goes into the first require block.
	Path: func(root *Node, module string) []string {
		for _, statement := range root.Children {
			if statement.Key == "require "+module {
				return []string{statement.Key}
			}
			if strings.HasPrefix(statement.Key, "require block") && statement.Child(module) != nil {
				return []string{statement.Key, module}
			}
		}
		return []string{blockKey("require", 1), module}
	},
	Scattered: true,
	Value:     lastField,
	Entry:     func(module, version, _ string) string { return "\t" + module + " " + version + "\n" },
	Check: func(module, version string) error {
		if module == "" || modfile.MustQuote(module) || !semver.IsValid(version) {
			return fmt.Errorf("%q and %q are not a module and a version", module, version)
		}
		return nil
	},
}}

func blockKey(verb string, number int) string { return fmt.Sprintf("%s block %d", verb, number) }

// parseGoMod numbers the blocks, which have no names. They are fixed, so the numbers never change under an edit.
func parseGoMod(text string, start int) (*Node, error) {
	root := &Node{}
	group, verb := root, ""
	blocks := map[string]int{}
	for _, l := range splitLines(text, start) {
		code, _, _ := strings.Cut(l.text, "//")
		words := strings.Fields(strings.Replace(code, "(", " (", 1))
		switch {
		case len(words) == 0:
			group.Children = append(group.Children, l.remark())
		case group != root && words[0] == ")":
			group.End, group = l.end, root
		case group != root:
			group.Children = append(group.Children, goDirective(l, "", verb, words))
		case len(words) == 2 && words[1] == "(":
			verb = words[0]
			blocks[verb]++
			group = &Node{Key: blockKey(verb, blocks[verb]), Start: l.start, Fixed: true}
			root.Children = append(root.Children, group)
		case len(words) >= 2:
			root.Children = append(root.Children, goDirective(l, words[0]+" ", words[0], words[1:]))
		default:
			return nil, l.unexpected("a directive")
		}
	}
	if group != root {
		return nil, fmt.Errorf("%s is not closed", group.Key)
	}
	return root, nil
}

// goDirective makes a directive provide its subject, so that it cannot be added to two blocks at once,
// and a module cannot be required by one edit while another replaces or excludes it.
//
// What a module or a tool needs of other modules is written in its own go.mod and its source, and so is which modules
// the project imports. That makes every directive opaque that bears on the choice of versions.
func goDirective(l line, prefix, verb string, arguments []string) *Node {
	subject := strings.Trim(arguments[0], `"`)
	key := strings.Join(arguments, " ")
	switch verb {
	case "module", "go", "toolchain":
		node := l.node(verb)
		node.Fixed, node.Opaque = verb == "module", true
		return node
	case "require":
		key = subject
	case "replace":
		key, _, _ = strings.Cut(key, " =>")
	case "godebug":
		key, _, _ = strings.Cut(key, "=")
		subject = key
	}
	node := l.node(prefix + key)
	node.Provides, node.Opaque = []string{subject}, verb != "godebug" && verb != "retract"
	return node
}
