package policy

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// Unmatched holds those of a policy's patterns that match none of the files that it has been shown.
type Unmatched struct {
	left Policy
}

// Unmatched returns all the policy's patterns, before any file has been shown.
func (p *Policy) Unmatched() *Unmatched {
	left := Policy{literals: maps.Clone(p.literals), wildcards: slices.Clone(p.wildcards), patterns: p.patterns}
	return &Unmatched{left: left}
}

// Show removes the patterns that match a file, and reports whether any are left.
func (u *Unmatched) Show(file string) bool {
	eachLiteral(file, func(l literal) { delete(u.left.literals, l) })
	u.left.wildcards = slices.DeleteFunc(u.left.wildcards, func(w wildcard) bool { return w.Matches(file) })
	return len(u.left.literals)+len(u.left.wildcards) > 0
}

// Warnings has a sentence for each pattern that is left, in the policy's order.
func (u *Unmatched) Warnings() (warnings []string) {
	numbers := slices.Collect(maps.Values(u.left.literals))
	for _, w := range u.left.wildcards {
		numbers = append(numbers, w.number)
	}
	slices.Sort(numbers)
	for _, number := range numbers {
		pattern := u.left.patterns[number-1]
		warnings = append(warnings, fmt.Sprintf("the pattern %q matches no file yet%s", pattern, likelyMistake(pattern)))
	}
	return warnings
}

var (
	alternatives = lazy.Regexp(`\{.*,.*\}`)
	windowsPath  = lazy.Regexp(`\\[\pL\pN.]`)
)

func likelyMistake(pattern string) string {
	switch {
	case alternatives().MatchString(pattern):
		return ": braces list no alternatives here, so give each its own table"
	case strings.TrimFunc(pattern, unicode.IsSpace) != pattern:
		return ": it starts or ends with a space"
	case windowsPath().MatchString(pattern):
		return ": directories are separated by /"
	case strings.HasPrefix(pattern, "/workspace/"):
		return ": a leading / is already the workspace's root"
	case literalPattern().MatchString(pattern) && !strings.Contains(pattern, "."):
		return ": if it is a directory, add /** for the files under it"
	}
	return ""
}
