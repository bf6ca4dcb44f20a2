package format

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// A lockfile merges only in a commit whose manifest merges too, so the TOML manifests are formats as well.
var (
	cargoManifest = &Format{Name: "Cargo.toml", parse: parseManifest}
	pyproject     = &Format{Name: "pyproject.toml", parse: parseManifest}
)

// A statement is a table's header or a key with its value.
type statement struct {
	kind unstable.Kind
	path []string
	// first and last are indexes of lines.
	first, last int
	hasNumber   bool
	// hasDigits is for a whole number in quotes.
	hasDigits bool
	// hasVersion is for a key of that name, which may be dotted or in an inline table.
	hasVersion bool
}

// longestKey bounds a key with all its parts. Names are made of each of its beginnings, for every entry under it.
const longestKey = 512

// isWholeNumber recognizes a count that is written as a string.
func isWholeNumber(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

func isNumber(value *unstable.Node) bool {
	return value.Kind == unstable.Integer || value.Kind == unstable.Float
}

func isDigits(value *unstable.Node) bool {
	return value.Kind == unstable.String && isWholeNumber(string(value.Data))
}

func isVersionKey(node *unstable.Node) bool {
	return node.Kind == unstable.Key && string(node.Data) == "version"
}

func holds(value *unstable.Node, wanted func(*unstable.Node) bool) bool {
	for children := value.Children(); children.Next(); {
		if holds(children.Node(), wanted) {
			return true
		}
	}
	return wanted(value)
}

// statementsOf finds where each statement starts with a full parser, since people write these files.
func statementsOf(text []byte, lineCount int) ([]statement, error) {
	var statements []statement
	var parser unstable.Parser
	number, counted := 0, 0
	for parser.Reset(text); parser.NextExpression(); {
		expression := parser.Expression()
		s := statement{kind: expression.Kind, last: lineCount - 1}
		for keys, size := expression.Key(), 0; keys.Next(); {
			if size += len(keys.Node().Data) + 1; size > longestKey {
				return nil, fmt.Errorf("a key has over %d bytes", longestKey)
			}
			for ; counted < int(keys.Node().Raw.Offset); counted++ {
				if text[counted] == '\n' {
					number++
				}
			}
			s.path, s.first = append(s.path, string(keys.Node().Data)), number
		}
		if s.kind == unstable.KeyValue {
			s.hasNumber, s.hasDigits = holds(expression.Value(), isNumber), holds(expression.Value(), isDigits)
			s.hasVersion = holds(expression, isVersionKey)
		}
		if len(statements) > 0 {
			statements[len(statements)-1].last = s.first - 1
		}
		statements = append(statements, s)
	}
	return statements, toml.Unmarshal(text, new(map[string]any))
}

func parseManifest(text string, start int) (*Node, error) {
	lines := splitLines(text, start)
	statements, err := statementsOf([]byte(text[start:]), len(lines))
	if err != nil {
		return nil, err
	}
	root := &Node{}
	group, table, next := root, []string(nil), 0
	add := func(node *Node) { group.Children, group.End = append(group.Children, node), node.End }
	headers, arrays, inArray := map[string]int{}, map[string]bool{}, false
	for _, s := range statements {
		for ; next < s.first; next++ {
			add(lines[next].remark())
		}
		// A line with a closing quote of a long string may look like a comment.
		for s.last > s.first && lines[s.last].isRemark() && !strings.Contains(lines[s.last].text, `"""`) && !strings.Contains(lines[s.last].text, "'''") {
			s.last--
		}
		if next = s.last + 1; s.kind == unstable.KeyValue {
			// Only its position tells one table of an array from another, so no change within one can be placed.
			entry := manifestEntry(table, s, lines[s.first:next])
			if inArray {
				entry.flatten()
			}
			entry.Fixed = entry.Fixed || inArray
			group.Fixed, group.Shared = group.Fixed || entry.Fixed && group != root, group.Shared || entry.Shared
			add(entry)
			continue
		}
		table = s.path
		header := "[" + strings.Join(table, ".") + "]"
		if s.kind == unstable.ArrayTable {
			arrays[definitions(table, len(table))[0]] = true
		}
		inArray = slices.ContainsFunc(definitions(table, 1), func(name string) bool { return arrays[name] })
		group = &Node{Key: header, Start: lines[s.first].start, End: lines[s.last].end, MayBeEmpty: true, Rank: "\xfe" + header, Claims: definitions(table, 1)}
		if headers[header]++; inArray || headers[header] > 1 {
			group.Key, group.Fixed = fmt.Sprint(header, " ", headers[header]), true
		}
		if len(table) > 1 && strings.HasSuffix(table[len(table)-2], "dependencies") {
			group.Provides = table[len(table)-1:]
		}
		group.Fixed = group.Fixed || !independent().MatchString(strings.Join(table, ".")) && !holder().MatchString(strings.Join(table, "."))
		root.Children = append(root.Children, group)
	}
	for ; next < len(lines); next++ {
		add(lines[next].remark())
	}
	return root, nil
}

// definitions names the tables that a path defines from some length on. TOML can define one by a header,
// by a dotted key or by an inline table, and does not allow two of them.
func definitions(path []string, from int) (names []string) {
	for length := from; length <= len(path); length++ {
		names = append(names, "the definition of "+strings.Join(path[:length], "."))
	}
	return names
}

var (
	requirementList = lazy.Regexp(`^(project\.dependencies|project\.optional-dependencies\..*|dependency-groups\..*|tool\.uv\.dev-dependencies)$`)
	quotedName      = lazy.Regexp(`["'](?:dep:)?([A-Za-z0-9][\w.-]*)`)
)

func manifestEntry(table []string, s statement, lines []line) *Node {
	path := slices.Concat(table, s.path)
	field := tomlField{key: strings.Join(s.path, "."), start: lines[0].start, end: lines[len(lines)-1].end}
	node := field.leaf()
	switch name := strings.Join(path, "."); {
	case len(lines) > 2 && strings.HasSuffix(lines[0].text, "= [") && lines[len(lines)-1].text == "]" &&
		(requirementList().MatchString(name) || name == "workspace.members"):
		field.elements = lines[1 : len(lines)-1]
		node = field.references(soleRequirement)
	case len(path) == 2 && path[0] == "features":
		node.Provides, node.Needs = path[1:], quotedNames(lines)
	case len(table) > 0 && strings.HasSuffix(table[len(table)-1], "dependencies"):
		node.Provides = s.path[:1]
	case len(table) > 1 && strings.HasSuffix(table[len(table)-2], "dependencies"):
		node.Needs = []Need{{Package: table[len(table)-1]}}
	}
	if len(node.Children) == 0 && requirementList().MatchString(strings.Join(path, ".")) {
		node.Needs = quotedNames(lines)
	}
	steer(node, path, lines)
	isRequirement := slices.ContainsFunc(path, func(key string) bool { return strings.HasSuffix(key, "dependencies") })
	node.Count = s.hasNumber || (s.hasDigits || s.hasVersion) && !isRequirement || field.key == "version"
	node.Claims = definitions(path, len(table)+1)
	return node
}

func quotedNames(lines []line) (needs []Need) {
	for _, l := range lines {
		for _, found := range quotedName().FindAllStringSubmatch(l.text, -1) {
			needs = append(needs, Need{Package: found[1]})
		}
	}
	return needs
}

var (
	// independent matches the keys on which nothing else in a project depends, or only in ways that have names. Any other is a setting.
	independent = lazy.Regexp(`^(` +
		`((workspace|target\..+)\.)?((dev|build)[-_])?dependencies|features|workspace\.members|` +
		`(project|tool\.poetry)\.(optional-|dev-|group\.[^.]+\.)?dependencies|dependency-groups|tool\.uv\.dev-dependencies|` +
		`(package|project|tool\.poetry)\.(version|description|readme|authors|maintainers|license|license-files?|homepage|repository|` +
		`documentation|keywords|categories|classifiers|urls|scripts|gui-scripts|entry-points|include|exclude|publish)|` +
		`(package|workspace)\.metadata|badges|(workspace\.)?lints|` +
		`tool\.(ruff|black|isort|mypy|pyright|pylint|pytest|coverage|codespell|bandit|flake8|tox|towncrier|typos)` +
		`)(\.|$)`)
	// holder matches the tables that are whatever their keys are.
	holder = lazy.Regexp(`^(package|project|tool|tool\.(uv|poetry))$`)
	// shared matches what a project's other manifests may refer to.
	shared = lazy.Regexp(`^(features|workspace\.(dependencies|lints))\.`)
	// These lie among the independent keys, and are not.
	dependent      = lazy.Regexp(`^tool\.poetry\.dependencies\.python$`)
	featureKey     = lazy.Regexp(`dependencies\.[^.]+\.(default[-_])?features$`)
	inlineFeatures = lazy.Regexp(`default[-_]features\s*=\s*\w+|\bfeatures\s*=\s*\[[^\]]*`)
	foreignFeature = lazy.Regexp(`["'][\w-]+\??/[^"']+`)
)

// steer marks what changes the resolution of other entries. That includes the features asked of a dependency:
// they may turn on what is locked only for another's sake, and Cargo.lock does not show them.
func steer(node *Node, path []string, lines []line) {
	var joined strings.Builder
	for _, l := range lines {
		joined.WriteString(l.text)
	}
	name, text := strings.Join(path, "."), joined.String()
	node.Fixed = !independent().MatchString(name) || dependent().MatchString(name) || featureKey().MatchString(name)
	switch node.Shared = shared().MatchString(name); {
	case path[0] == "dependency-groups" && strings.Contains(text, "include-group"): // the lockfile repeats what it includes
		node.flatten()
		node.Fixed = true
	case path[0] == "features":
		node.Fixed = foreignFeature().MatchString(text)
	case len(node.Provides) > 0:
		node.Options = strings.Join(inlineFeatures().FindAllString(text, -1), " ")
	}
}

var soleString = lazy.Regexp(`^\s*"([A-Za-z0-9][\w./-]*)[^"]*",$`)

// soleRequirement returns the project on a line that holds one string and nothing else.
func soleRequirement(text string) []Need {
	if found := soleString().FindStringSubmatch(text); found != nil {
		return []Need{{Package: pythonName(found[1])}}
	}
	return nil
}
