package policy

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/workspace/merge"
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

// A doubt is what a format's file cannot tell, and a check that can.
type doubt struct{ conflicts, check string }

var doubts = map[string]doubt{
	"go.mod":           {"any two changes to requirements", "go build ./..."},
	"go.sum":           {"a removed line and any other change", "go build ./..."},
	"Cargo.lock":       {"any two changes that bring in crates", "cargo metadata --locked --format-version 1 >/dev/null"},
	"requirements.txt": {`any two changes to pins that have no "# via" comments`, "python3 -m pip install --dry-run --ignore-installed -qr requirements.txt"},
}

const aboutChecks = `# Some files cannot tell whether two changes agree. Those changes conflict, and the later run does its work again.
# To merge them, uncomment the file's check. It runs at the workspace's root, in the tenant's sandbox, which needs
# the tool and its registry (tenant set --allow-host). A run that changes the file is aborted if the check fails.

`

// Starter returns a policy, as TOML, that gives each of these files its suggested rule.
// It declares names and not paths, so it also covers files of those names that appear later.
//
// Checks are only offered. One that cannot run, for want of a tool or a network, would stop every change to its file.
func Starter(files []string) string {
	rules := map[string]merge.Rule{}
	for _, file := range files {
		if rule := Suggest(file); rule.Kind != merge.None {
			rules[Literal(path.Base(file))[1:]] = rule
		}
	}
	var tables []string
	preface := ""
	for _, name := range slices.Sorted(maps.Keys(rules)) {
		table := Render([]Declaration{{Path: name, Rule: string(rules[name].Kind)}})
		if d, found := doubts[rules[name].Format]; found {
			check := strings.Replace(d.check, "requirements.txt", name, 1)
			preface, table = aboutChecks, fmt.Sprintf("%s# With no check, %s conflict.\n# check = %q\n", table, d.conflicts, check)
		}
		tables = append(tables, table)
	}
	return preface + strings.Join(tables, "\n")
}
