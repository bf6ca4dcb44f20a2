// Package gitignore decides which paths a tree's .gitignore files ignore, and matches the patterns that
// .gitattributes shares with them. Both follow git 2.39, byte for byte.
package gitignore

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// MaxFileSize bounds a .gitignore file, whose patterns are all held in memory and tried on each new file.
const MaxFileSize = 4 << 20

// A Matcher reads each .gitignore file once, and only those that a question needs.
type Matcher struct {
	read  func(path string) ([]byte, error)
	rules map[string]Rules  // by directory
	dirs  map[string]string // what ignores returned for each directory
	lists Rules
}

type rule struct {
	Pattern
	negated, dirOnly bool
}

// New returns a Matcher. read returns a file's content, or nothing if there is no such file.
// The lists are a repository's own, such as info/exclude. A later one outranks an earlier, and any .gitignore them all.
func New(read func(path string) ([]byte, error), lists ...Rules) *Matcher {
	return &Matcher{read: read, rules: map[string]Rules{}, dirs: map[string]string{"": ""}, lists: slices.Concat(lists...)}
}

// InGitDir reports whether a path is named .git, or lies under one that is.
func InGitDir(path string) bool { return strings.Contains("/"+path+"/", "/.git/") }

// Ignores returns "" if git would add a new file at path. Otherwise it returns what is ignored: the highest such
// directory, with a final slash, or else the path. That includes anything named .git.
func (m *Matcher) Ignores(path string) (string, error) { return m.ignores(path, "") }

// IgnoresDir is Ignores for a directory.
func (m *Matcher) IgnoresDir(path string) (string, error) { return m.ignores(path, "/") }

// ignores takes "/" as the suffix of a directory.
func (m *Matcher) ignores(path, suffix string) (string, error) {
	parent := keys.Parent(path)
	above, known := m.dirs[parent]
	if !known {
		var err error
		if above, err = m.ignores(parent, "/"); err != nil {
			return "", err
		}
		m.dirs[parent] = above
	}
	if above != "" { // no pattern can bring back what lies under an ignored directory
		return above, nil
	}
	if InGitDir(path) {
		return path + suffix, nil
	}
	// The deepest file decides, and in it the last pattern.
	for dir := parent; ; dir = keys.Parent(dir) {
		rules, err := m.load(dir)
		if err != nil {
			return "", err
		}
		verdict := rules.Judge(strings.TrimPrefix(path[len(dir):], "/"), suffix != "")
		if verdict == Unmatched && dir == "" {
			verdict = m.lists.Judge(path, suffix != "")
		}
		switch verdict {
		case Excluded:
			return path + suffix, nil
		case Included:
			return "", nil
		case Unmatched:
		}
		if dir == "" {
			return "", nil
		}
	}
}

func (m *Matcher) load(dir string) (Rules, error) {
	rules, known := m.rules[dir]
	if known {
		return rules, nil
	}
	text, err := m.read(keys.Child(dir, ".gitignore"))
	if err != nil {
		return nil, err
	}
	m.rules[dir] = Parse(text)
	return m.rules[dir], nil
}

// Rules are the patterns of one ignore file.
type Rules []rule

// A Verdict is what some rules say of a path.
type Verdict uint8

// The verdicts. A pattern that starts with "!" includes.
const (
	Unmatched Verdict = iota
	Excluded
	Included
)

// Judge takes a path that is relative to the directory of the rules' file. The last pattern that matches decides.
func (rules Rules) Judge(path string, isDir bool) Verdict {
	for _, r := range slices.Backward(rules) {
		switch {
		case r.dirOnly && !isDir || !r.Matches(path):
		case r.negated:
			return Included
		default:
			return Excluded
		}
	}
	return Unmatched
}

// Parse reads an ignore file.
func Parse(text []byte) (rules Rules) {
	for line := range strings.SplitSeq(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		line, _, _ = strings.Cut(strings.TrimSuffix(line, "\r"), "\x00")
		if line = trimSpaces(line); line == "" || line[0] == '#' {
			continue
		}
		var r rule
		line, r.negated = strings.CutPrefix(line, "!")
		line, r.dirOnly = strings.CutSuffix(line, "/")
		var valid bool
		if r.Pattern, valid = Compile(line); valid {
			rules = append(rules, r)
		}
	}
	return rules
}

// trimSpaces drops the final spaces that no backslash protects.
func trimSpaces(line string) string {
	trimmed := strings.TrimRight(line, " ")
	if backslashes := len(trimmed) - len(strings.TrimRight(trimmed, `\`)); backslashes%2 == 1 && trimmed != line {
		return line[:len(trimmed)+1]
	}
	return trimmed
}
