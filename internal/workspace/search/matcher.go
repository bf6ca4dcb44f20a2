package search

import (
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// maxProgram bounds a compiled pattern, and so the time that a byte can take.
const maxProgram = 4096

// A matcher tries patterns on lines.
type matcher struct {
	exact *regexp.Regexp
	// wide matches whatever any tool's reading of the patterns would, in any locale. It is nil if all read them alike.
	wide *regexp.Regexp
	// automaton is as exact, on lines of ASCII, and quicker.
	automaton *automaton
	literals
	instructions int
}

func newMatcher(patterns []string) (*matcher, error) {
	for _, pattern := range patterns {
		if _, err := syntax.Parse(pattern, syntax.Perl); err != nil {
			return nil, err
		}
	}
	whole := "(?:" + strings.Join(patterns, ")|(?:") + ")"
	tree, err := syntax.Parse(whole, syntax.Perl)
	if err != nil {
		return nil, err
	}
	if err := limits.Check("the size of a pattern", expandedSize(tree), maxProgram); err != nil {
		return nil, err
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil {
		return nil, err
	}
	m := &matcher{automaton: newAutomaton(program), literals: literalsOf(tree), instructions: len(program.Inst)}
	if m.exact, err = regexp.Compile(whole); err != nil {
		return nil, err
	}
	if wide := widen(tree); !wide.Equal(tree) {
		m.wide, err = regexp.Compile(wide.String())
	}
	return m, err
}

// expandedSize is about how many instructions a pattern compiles to.
func expandedSize(re *syntax.Regexp) int64 {
	size := int64(1)
	if re.Op == syntax.OpLiteral {
		size = int64(len(re.Rune))
	}
	for _, sub := range re.Sub {
		size += expandedSize(sub)
	}
	return size * int64(max(1, re.Min, re.Max))
}

// widen lets every class, and every letter whose other case may lie outside ASCII, stand for any character out there
// or part of one. It drops the boundaries of words.
func widen(re *syntax.Regexp) *syntax.Regexp {
	of := func(op syntax.Op, subs ...*syntax.Regexp) *syntax.Regexp { return &syntax.Regexp{Op: op, Sub: subs} }
	beyond := &syntax.Regexp{Op: syntax.OpCharClass, Rune: []rune{utf8.RuneSelf, unicode.MaxRune}}
	switch {
	case re.Op == syntax.OpCharClass || re.Op == syntax.OpAnyChar || re.Op == syntax.OpAnyCharNotNL:
		return of(syntax.OpAlternate, re, of(syntax.OpQuest, beyond))
	case re.Op == syntax.OpWordBoundary || re.Op == syntax.OpNoWordBoundary:
		return of(syntax.OpEmptyMatch)
	case re.Op == syntax.OpLiteral && (re.Flags&syntax.FoldCase != 0 || strings.ContainsRune(string(re.Rune), utf8.RuneError)):
		wide := of(syntax.OpConcat)
		for _, r := range re.Rune {
			letter := &syntax.Regexp{Op: syntax.OpLiteral, Flags: re.Flags, Rune: []rune{r}}
			if r >= utf8.RuneSelf || strings.ContainsRune("IKSiks", r) {
				letter = of(syntax.OpAlternate, letter, beyond)
			}
			wide.Sub = append(wide.Sub, letter)
		}
		return wide
	}
	wide := *re
	wide.Sub = nil
	for _, sub := range re.Sub {
		wide.Sub = append(wide.Sub, widen(sub))
	}
	return &wide
}

// matches takes a line without its newline. See agent.Query for portable and spans.
func (m *matcher) matches(line []byte, portable, spans bool) (matches, certain bool) {
	if isASCII(line) {
		return m.automaton.matches(line), true
	}
	if m.automaton.steps += len(line) * m.instructions; !portable || m.wide == nil {
		return m.exact.Match(line), true
	}
	if span := m.exact.FindIndex(line); span != nil {
		return true, !spans && isASCII(line[max(0, span[0]-1):min(len(line), span[1]+1)])
	}
	return false, !m.wide.Match(line)
}

// Slowness is about how many steps the search may take for each byte of a file.
func (s *Search) Slowness() int {
	if s.matcher == nil {
		return 0
	}
	return s.matcher.instructions
}

// Steps returns about how much work matching has taken so far, besides looking for literals.
func (s *Search) Steps() int {
	if s.matcher == nil {
		return 0
	}
	return s.matcher.automaton.steps
}
