// Package gitignore decides which paths a tree's .gitignore files ignore.
package gitignore

import (
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/branchyard/branchyard/internal/keys"
)

// A Matcher reads each .gitignore file once, and only those that a question needs.
type Matcher struct {
	read     func(path string) ([]byte, error)
	patterns map[string][]pattern // by directory
	dirs     map[string]bool      // whether each directory is ignored
}

type pattern struct {
	glob     string
	negated  bool
	dirOnly  bool
	anchored bool // matches the path from its file's directory, and not just the last name
}

// New returns a Matcher. read returns a file's content, or nothing if there is no such file.
func New(read func(path string) ([]byte, error)) *Matcher {
	return &Matcher{read: read, patterns: map[string][]pattern{}, dirs: map[string]bool{"": false}}
}

// Ignores reports whether git would leave a new file at path untracked. That includes anything named .git.
func (m *Matcher) Ignores(path string) (bool, error) { return m.ignores(path, false) }

func (m *Matcher) ignores(path string, isDir bool) (bool, error) {
	parent := keys.Parent(path)
	ignored, known := m.dirs[parent]
	if !known {
		var err error
		if ignored, err = m.ignores(parent, true); err != nil {
			return false, err
		}
		m.dirs[parent] = ignored
	}
	// No pattern can bring back what lies under an ignored directory.
	name := path[strings.LastIndexByte(path, '/')+1:]
	if ignored || name == ".git" {
		return true, nil
	}
	// The deepest file decides, and in it the last pattern.
	for dir := parent; ; dir = keys.Parent(dir) {
		patterns, err := m.load(dir)
		if err != nil {
			return false, err
		}
		relative := strings.TrimPrefix(path[len(dir):], "/")
		for i := len(patterns) - 1; i >= 0; i-- {
			p, subject := patterns[i], name
			if p.anchored {
				subject = relative
			}
			if (isDir || !p.dirOnly) && doublestar.MatchUnvalidated(p.glob, subject) {
				return !p.negated, nil
			}
		}
		if dir == "" {
			return false, nil
		}
	}
}

func (m *Matcher) load(dir string) ([]pattern, error) {
	patterns, known := m.patterns[dir]
	if known {
		return patterns, nil
	}
	text, err := m.read(strings.TrimPrefix(dir+"/.gitignore", "/"))
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(strings.TrimPrefix(string(text), "\ufeff")) {
		if p, ok := parse(strings.TrimRight(line, "\r\n")); ok {
			patterns = append(patterns, p)
		}
	}
	m.patterns[dir] = patterns
	return patterns, nil
}

// Braces are alternatives to doublestar, and plain characters to git.
var escapeBraces = strings.NewReplacer(`\\`, `\\`, `\{`, `\{`, `\}`, `\}`, `{`, `\{`, `}`, `\}`)

func parse(line string) (p pattern, ok bool) {
	for strings.HasSuffix(line, " ") && !strings.HasSuffix(line, `\ `) {
		line = line[:len(line)-1]
	}
	if line == "" || line[0] == '#' {
		return p, false
	}
	line, p.negated = strings.CutPrefix(line, "!")
	line, p.dirOnly = strings.CutSuffix(line, "/")
	p.anchored = strings.Contains(line, "/")
	p.glob = escapeBraces.Replace(strings.TrimPrefix(line, "/"))
	if strings.HasSuffix(p.glob, "/**") {
		p.glob += "/*" // to git it is everything inside, and not the directory itself
	}
	return p, doublestar.ValidatePattern(p.glob)
}
