package policy

import (
	"maps"
	"path"
	"slices"

	"github.com/branchyard/branchyard/internal/lazy"
	"github.com/branchyard/branchyard/internal/merge"
)

var changelogName = lazy.Regexp(`(?i)^(change_?log|changes|history|news|release[-_]?notes|releases)(\.(md|markdown|rst|txt))?$`)

// Suggest returns the rule that suits a file of this name, or the zero Rule.
func Suggest(file string) merge.Rule {
	name := path.Base(file)
	if format := merge.FormatOf(name); format != merge.KeyValue {
		return merge.Rule{Kind: merge.Keys, Format: format}
	}
	if changelogName().MatchString(name) {
		return merge.Rule{Kind: merge.Changelog}
	}
	return merge.Rule{}
}

// Starter returns a policy, as TOML, that gives each of these files its suggested rule.
// It declares names and not paths, so it also covers files of those names that appear later.
func Starter(files []string) string {
	kinds := map[string]merge.Kind{}
	for _, file := range files {
		if rule := Suggest(file); rule.Kind != merge.None {
			kinds[Literal(path.Base(file))[1:]] = rule.Kind
		}
	}
	var declarations []Declaration
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		declarations = append(declarations, Declaration{Path: name, Rule: string(kinds[name])})
	}
	return Render(declarations)
}
