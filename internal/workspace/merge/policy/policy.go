// Package policy reads the operator's merge policy and says which rule covers a path.
package policy

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/merge"
)

// MaxWildcards bounds a policy's wildcard patterns, each of which a worker tries on each file that is changed.
const MaxWildcards = 1000

// A Declaration is one [[merge]] table.
type Declaration struct {
	Path    string `toml:"path"`
	Rule    string `toml:"rule"`
	Format  string `toml:"format,omitempty"`
	Readers string `toml:"readers,omitempty"`
	Check   string `toml:"check,omitempty"`
}

type document struct {
	Merge []Declaration `toml:"merge,omitempty"`
}

// A Match is what a policy says about one path. The zero Match merges nothing.
type Match struct {
	Rule merge.Rule
	// Tolerate lets a branch that only read the file commit after merged edits to it.
	Tolerate bool
	// Check is a shell command that must pass on what a change to the file would land.
	// Only a caller that runs it may set Rule.Checked.
	Check string
}

// RuleWithoutChecks returns the rule for a caller that cannot run a check: one that needs it merges nothing.
func (m Match) RuleWithoutChecks() merge.Rule {
	if m.Check != "" {
		return merge.Rule{}
	}
	return m.Rule
}

// RuleWithChecks returns the rule for a caller whose change will have to pass the check.
func (m Match) RuleWithChecks() merge.Rule {
	m.Rule.Checked = m.Check != ""
	return m.Rule
}

// A Policy is immutable and safe for concurrent use. The nil Policy declares nothing.
type Policy struct {
	// matches[0] is the zero Match, and matches[n] belongs to the nth declaration. The rest hold such numbers.
	matches   []Match
	literals  map[literal]int
	wildcards []wildcard
	patterns  []string // as written; the first has the number 1
}

// Parse reads a policy's TOML. Empty text is a policy that declares nothing.
func Parse(text string) (*Policy, error) {
	if err := limits.Check("a policy's size", int64(len(text)), limits.PolicySize); err != nil {
		return nil, err
	}
	text = strings.TrimPrefix(text, "\ufeff")
	var parsed document
	decoder := toml.NewDecoder(bytes.NewReader(untilUnknownKey([]byte(text)))).DisallowUnknownFields()
	if err := decoder.Decode(&parsed); err != nil {
		return nil, explain(err, text)
	}
	p := &Policy{matches: []Match{{}}, literals: map[literal]int{}}
	for i, declaration := range parsed.Merge {
		match, err := declaration.match()
		if err == nil {
			err = p.addPattern(declaration.Path, i+1)
		}
		if err != nil {
			return nil, fmt.Errorf("policy: [[merge]] number %d (path %q): %w", i+1, declaration.Path, err)
		}
		p.matches = append(p.matches, match)
		p.patterns = append(p.patterns, declaration.Path)
	}
	return p, limits.Check("a policy's number of wildcard patterns", int64(len(p.wildcards)), MaxWildcards)
}

func explain(err error, text string) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("policy: line %d: unknown key %q: a policy has [[merge]] tables with path, rule, format, readers and check",
			line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := syntax.Position()
		return syntaxError(err, text, line, column)
	}
	return fmt.Errorf("policy: %w", err)
}

// syntaxError speaks of characters, where the decoder's column and message are about bytes.
func syntaxError(err error, text string, line, column int) error {
	lines := strings.Split(text, "\n")
	whole := lines[min(line, len(lines))-1]
	before := whole[:min(column-1, len(whole))]
	switch found, size := utf8.DecodeRuneInString(whole[len(before):]); {
	case found == utf8.RuneError && size == 1:
		err = errors.New("the file is not UTF-8: save it in that encoding")
	case size > 1:
		err = fmt.Errorf("the character %#U is allowed only inside quotes or a comment: type it again", found)
	}
	return fmt.Errorf("policy: line %d, column %d: %w", line, utf8.RuneCountInString(before)+1, err)
}

func (d Declaration) match() (Match, error) {
	match := Match{Rule: merge.Rule{Kind: merge.Kind(d.Rule), Format: d.Format}, Tolerate: d.Readers == "tolerate"}
	match.Check = strings.ReplaceAll(d.Check, "\r\n", "\n") // a string of several lines has the file's own line ends
	switch match.Rule.Kind {
	case merge.Append, merge.Lines, merge.Keys, merge.Changelog:
	case "none":
		match = Match{}
	default:
		return Match{}, fmt.Errorf("rule is %q, and must be append, lines, keys, changelog or none", d.Rule)
	}
	switch {
	case d.Format != "" && match.Rule.Kind != merge.Keys:
		return Match{}, errors.New(`only rule "keys" takes a format`)
	case d.Format != "" && !slices.Contains(merge.Formats(), d.Format):
		return Match{}, fmt.Errorf("format is %q, and must be one of %s", d.Format, strings.Join(merge.Formats(), ", "))
	case d.Check != "" && (match.Rule.Kind == merge.None || match.Rule.Kind == merge.Append):
		return Match{}, errors.New(`only the rules "lines", "keys" and "changelog" take a check`)
	case d.Check != "" && (strings.TrimSpace(d.Check) == "" || strings.Contains(d.Check, "\x00")):
		return Match{}, fmt.Errorf("check is %q, and must be a shell command", d.Check)
	case d.Readers != "" && d.Readers != "tolerate" && d.Readers != "validate":
		return Match{}, fmt.Errorf("readers is %q, and must be tolerate or validate", d.Readers)
	}
	return match, nil
}

// Lookup returns what the last pattern that matches a file's path declares.
func (p *Policy) Lookup(file string) Match {
	if p == nil {
		return Match{}
	}
	match := p.matches[p.lastMatch(file)]
	if match.Rule.Kind == merge.Keys && match.Rule.Format == "" {
		match.Rule.Format = merge.FormatOf(path.Base(file))
	}
	return match
}

// HasChecks reports whether any rule has a check.
func (p *Policy) HasChecks() bool {
	return p != nil && slices.ContainsFunc(p.matches, func(m Match) bool { return m.Check != "" })
}

// Render returns the TOML that makes these declarations.
func Render(declarations []Declaration) string {
	text, _ := toml.Marshal(document{declarations}) // Strings always encode.
	return string(text)
}

// untilUnknownKey cuts a text after its first unknown key and value. The decoder would go through all of it again for each.
func untilUnknownKey(text []byte) []byte {
	var parser unstable.Parser
	parser.Reset(text)
	for unknown := false; parser.NextExpression(); {
		key := parser.Expression().Key()
		if key.Next(); unknown {
			return text[:bytes.LastIndexByte(text[:key.Node().Raw.Offset], '\n')+1]
		}
		name := strings.ToLower(string(key.Node().Data))
		unknown = !key.IsLast() || !slices.Contains([]string{"merge", "path", "rule", "format", "readers", "check"}, name)
	}
	return text
}
