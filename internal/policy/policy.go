// Package policy reads the operator's merge policy and says which rule covers a path.
package policy

import "github.com/branchyard/branchyard/internal/merge"

// A Policy is immutable and safe for concurrent use. The nil Policy declares nothing.
type Policy struct{}

// A Match is what a policy says about one path. The zero Match merges nothing.
type Match struct {
	Rule merge.Rule
	// Tolerate lets a branch that only read the file commit after merged edits to it.
	Tolerate bool
}

// Parse reads a policy's TOML. Empty text is a policy that declares nothing.
func Parse(text string) (*Policy, error) { return &Policy{}, nil }

// Lookup returns what the last pattern that matches path declares.
func (p *Policy) Lookup(path string) Match { return Match{} }

// Suggest returns the rule that suits a file of this name, or the zero Rule.
func Suggest(path string) merge.Rule { return merge.Rule{} }

// A Declaration is one [[merge]] table.
type Declaration struct {
	Path    string `toml:"path"`
	Rule    string `toml:"rule"`
	Format  string `toml:"format,omitempty"`
	Readers string `toml:"readers,omitempty"`
}

// Render returns the TOML that makes these declarations.
func Render(declarations []Declaration) string { return "" }

// Literal returns the pattern that matches only path, or everything under it if it ends in a slash.
func Literal(path string) string { return "" }

// Starter returns a policy, as TOML, that gives each of these files its suggested rule.
func Starter(paths []string) string { return "" }
