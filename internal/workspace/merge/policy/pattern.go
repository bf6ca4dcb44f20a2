package policy

import (
	"errors"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
)

// A scope says which part of a path a pattern is compared with.
type scope int

const (
	baseName  scope = iota // the pattern has no slash
	wholePath              // it has one, so it starts at the root
	directory              // it is a literal directory followed by /**
)

// A literal is a pattern that a map can find.
type literal struct {
	scope scope
	text  string
}

type wildcard struct {
	gitignore.Pattern
	number int
}

var (
	// literalPattern matches a pattern whose special characters are all escaped.
	literalPattern = lazy.Regexp(`(?s)^([^*?[\\]|\\.)+$`)
	escaped        = lazy.Regexp(`(?s)\\(.)`)
	special        = lazy.Regexp(`[*?[\\]`)
)

func (p *Policy) addPattern(pattern string, number int) error {
	switch {
	case pattern == "":
		return errors.New("path is missing")
	case strings.HasPrefix(pattern, "!"):
		return errors.New(`a pattern cannot be negated: declare it later with rule = "none"`)
	case strings.HasSuffix(pattern, "/"):
		return errors.New("a pattern matches files: add ** for everything under a directory")
	}
	compiled, valid := gitignore.Compile(pattern)
	if !valid {
		return errors.New("the pattern has an unclosed [ or an unknown class, or ends in a backslash")
	}
	where := baseName
	if strings.Contains(pattern, "/") {
		where, pattern = wholePath, strings.TrimPrefix(pattern, "/")
	}
	for name := range strings.SplitSeq(pattern, "/") {
		if name == "" || name == "." || name == ".." {
			return errors.New(`no path has an empty, "." or ".." part: a leading / means the workspace's root`)
		}
	}
	text, recursive := strings.CutSuffix(pattern, "/**")
	if literalPattern().MatchString(text) {
		if recursive {
			where = directory
		}
		p.literals[literal{where, escaped().ReplaceAllString(text, "$1")}] = number
		return nil
	}
	p.wildcards = append(p.wildcards, wildcard{compiled, number})
	return nil
}

// eachLiteral visits the literals that match a file.
func eachLiteral(file string, visit func(literal)) {
	visit(literal{baseName, path.Base(file)})
	visit(literal{wholePath, file})
	for i := range len(file) {
		if file[i] == '/' {
			visit(literal{directory, file[:i]})
		}
	}
}

// lastMatch returns the number of the last declaration that matches a file, or 0.
func (p *Policy) lastMatch(file string) int {
	last := 0
	eachLiteral(file, func(l literal) { last = max(last, p.literals[l]) })
	for _, w := range slices.Backward(p.wildcards) {
		if w.number < last {
			break
		}
		if w.Matches(file) {
			return w.number
		}
	}
	return last
}

// Literal returns the pattern that matches only one file, or everything under it if it ends in a slash.
// TOML cannot hold a byte that is not UTF-8, so one of those becomes a class that matches any byte outside ASCII.
func Literal(file string) string {
	pattern := "/" + special().ReplaceAllString(file, `\$0`)
	if strings.HasSuffix(pattern, "/") {
		pattern += "**"
	}
	var text strings.Builder
	for pattern != "" {
		r, size := utf8.DecodeRuneInString(pattern)
		if r == utf8.RuneError && size == 1 {
			text.WriteString("[![:print:][:cntrl:]]")
		} else {
			text.WriteRune(r)
		}
		pattern = pattern[size:]
	}
	return text.String()
}
