package search

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/branchyard/branchyard/agent"
)

// An outcome is one path, and what an expression has done with it.
type outcome struct {
	path            string
	kind            agent.HitKind
	printed, pruned bool
}

// An expression is one of find's.
type expression func(*outcome) bool

// parseWhere returns nil for no words.
func parseWhere(words []string) (expression, error) {
	if len(words) == 0 {
		return nil, nil
	}
	p := whereParser{words: words}
	whole := p.or()
	if len(p.words) > 0 {
		p.fail(fmt.Errorf("%q is out of place", p.words[0]))
	}
	if p.prints == 0 {
		return func(o *outcome) bool { return whole(o) && printIt(o) }, p.err
	}
	return whole, p.err
}

func printIt(o *outcome) bool {
	o.printed = true
	return true
}

type whereParser struct {
	words  []string
	prints int
	err    error
}

func (p *whereParser) fail(err error) {
	p.err, p.words = cmp.Or(p.err, err), nil
}

func (p *whereParser) sees(words ...string) bool {
	return len(p.words) > 0 && slices.Contains(words, p.words[0])
}

func (p *whereParser) next() (word string) {
	if len(p.words) == 0 {
		p.fail(errors.New("the expression ends too soon"))
		return ""
	}
	word, p.words = p.words[0], p.words[1:]
	return word
}

func (p *whereParser) or() expression {
	left := p.and()
	if !p.sees("-o", "-or") {
		return left
	}
	p.next()
	right := p.or()
	return func(o *outcome) bool { return left(o) || right(o) }
}

func (p *whereParser) and() expression {
	left := p.term()
	if len(p.words) == 0 || p.sees("-o", "-or", ")") {
		return left
	} else if p.sees("-a", "-and") {
		p.next()
	}
	right := p.and()
	return func(o *outcome) bool { return left(o) && right(o) }
}

var typeLetters = map[string]agent.HitKind{"f": agent.HitFile, "d": agent.HitDirectory, "l": agent.HitLink}

func (p *whereParser) term() expression {
	switch word := p.next(); word {
	case "!", "-not":
		inner := p.term()
		return func(o *outcome) bool { return !inner(o) }
	case "(":
		inner := p.or()
		if p.next() != ")" {
			p.fail(errors.New("a bracket is not closed"))
		}
		return inner
	case "-true", "-false":
		return func(*outcome) bool { return word == "-true" }
	case "-print":
		if p.prints++; p.prints > 1 {
			p.fail(errors.New("an expression may have only one -print"))
		}
		return printIt
	case "-prune":
		return func(o *outcome) bool {
			o.pruned = true
			return true
		}
	case "-type":
		kind, known := typeLetters[p.next()]
		if !known {
			p.fail(errors.New("-type takes f, d or l"))
		}
		return func(o *outcome) bool { return o.kind == kind }
	case "-name", "-iname":
		matches := p.wildcards(word == "-iname")
		return func(o *outcome) bool { return matches(baseName(strings.TrimRight(o.path, "/"))) }
	case "-path", "-ipath", "-wholename":
		matches := p.wildcards(word == "-ipath")
		return func(o *outcome) bool { return matches(o.path) }
	default:
		p.fail(fmt.Errorf("%q is not a test that a search knows", word))
		return nil
	}
}

// wildcardPart is one element of a pattern of fnmatch(3). Sets with named classes or escapes are left out.
const wildcardPart = `(?s)^(?:\[[!^]?[^\]\[\\!^][^\]\[\\]*\]|\\.|[^\[\\])`

// wildcards reads a pattern as fnmatch(3) does with no flags, in a UTF-8 locale.
func (p *whereParser) wildcards(fold bool) func(string) bool {
	pattern := p.next()
	if literal := strings.Trim(pattern, "*"); !fold && !strings.ContainsAny(literal, `*?[\`) {
		return literalWildcards(literal, strings.HasPrefix(pattern, "*"), strings.HasSuffix(pattern, "*"))
	}
	parts, translated := regexp.MustCompile(wildcardPart), "(?s)^"
	if fold {
		translated = "(?is)^"
	}
	for rest, part := pattern, ""; rest != ""; rest = rest[len(part):] {
		switch part = parts.FindString(rest); {
		case part == "" || !utf8.ValidString(part):
			p.fail(fmt.Errorf("a search cannot read the wildcards in %q", pattern))
			return nil
		case part == "*":
			translated += ".*"
		case part == "?":
			translated += "."
		case strings.HasPrefix(part, "[!"):
			translated += "[^" + part[2:]
		case part[0] == '[':
			translated += part
		default:
			translated += regexp.QuoteMeta(strings.TrimPrefix(part[:1], `\`) + part[1:])
		}
	}
	compiled, err := regexp.Compile(translated + "$")
	if err != nil {
		p.fail(err)
	}
	return compiled.MatchString
}

func literalWildcards(literal string, before, after bool) func(string) bool {
	test := func(text, literal string) bool { return text == literal }
	switch {
	case before && after:
		test = strings.Contains
	case before:
		test = strings.HasSuffix
	case after:
		test = strings.HasPrefix
	}
	return func(text string) bool { return test(text, literal) }
}
