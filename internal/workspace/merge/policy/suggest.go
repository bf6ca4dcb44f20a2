package policy

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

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

// A doubt is what a format's file cannot tell, and a check that can. That passes once the project's manifest is gone,
// which is the file itself if none is named.
type doubt struct{ conflicts, check, manifest string }

var doubts = map[string]doubt{
	"go.mod":           {"any two changes to requirements", "go build -o /dev/null ./...", ""},
	"go.sum":           {"a removed line and any other change", "go build -o /dev/null ./...", "go.mod"},
	"Cargo.lock":       {"any two changes that bring in crates", "cargo metadata --locked --format-version 1 >/dev/null", "Cargo.toml"},
	"requirements.txt": {`any two changes to pins that have no "# via" comments`, "python3 -m pip install --dry-run --ignore-installed -qr requirements.txt", ""},
}

const aboutChecks = `# Some files cannot tell whether two changes agree. Those changes conflict, and the later run does its work again.
# To merge them, uncomment the file's check. It runs at the workspace's root, in the tenant's sandbox, which needs
# the tool and its registry (tenant set --allow-host). A run that changes the file is aborted if the check fails.

`

// Starter returns a policy, as TOML, that gives each of these files its suggested rule.
// It declares names and not paths, so it also covers files of those names that appear later.
//
// Checks are only offered. One that cannot run, for want of a tool or a network, would stop every change to its file.
// Each is offered for one path, since a tool judges only the project that it is run in.
func Starter(files []string) string {
	rules := map[string]merge.Rule{}
	for _, file := range files {
		if rule := Suggest(file); rule.Kind != merge.None {
			rules[Literal(path.Base(file))[1:]] = rule
		}
	}
	var tables []string
	for _, name := range slices.Sorted(maps.Keys(rules)) {
		tables = append(tables, Render([]Declaration{{Path: name, Rule: string(rules[name].Kind)}}))
	}
	preface := ""
	for _, file := range slices.Sorted(slices.Values(files)) {
		if d, found := doubts[Suggest(file).Format]; found && len(tables) < len(rules)+mostChecks && utf8.ValidString(file) {
			check := strings.Replace(d.check, "requirements.txt", shellWord(path.Base(file)), 1)
			if dir := path.Dir(file); dir != "." {
				check = "cd " + shellWord("./"+dir) + " && " + check
			}
			manifest := path.Join(path.Dir(file), cmp.Or(d.manifest, path.Base(file)))
			check = "test -e " + shellWord("./"+manifest) + " || exit 0; " + check
			table, line, _ := strings.Cut(Render([]Declaration{{Path: Literal(file), Rule: string(merge.Keys), Check: check}}), "\ncheck")
			preface, tables = aboutChecks, append(tables, fmt.Sprintf("%s\n# With no check, %s conflict.\n# check%s", table, d.conflicts, line))
		}
	}
	return preface + strings.Join(append(tables, unmergedNotes(files)...), "\n")
}

// unmergedLockfiles are well known, but no merging of them has been judged by their tools.
var unmergedLockfiles = []string{"MODULE.bazel.lock", "bun.lockb", "gradle.lockfile"}

func unmergedNotes(files []string) (notes []string) {
	for _, name := range unmergedLockfiles {
		if slices.ContainsFunc(files, func(file string) bool { return path.Base(file) == name }) {
			notes = append(notes, "# No rule merges "+name+" safely, so two runs that change it conflict.\n")
		}
	}
	return notes
}

// mostChecks keeps a starter well within the size of a policy.
const mostChecks = 1000

var plainWord = lazy.Regexp(`^[\w./-]+$`)

func shellWord(text string) string {
	if plainWord().MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
