package branch

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Where nothing is marked, an edit of the branch's and a rival's file may each be the other's output, and only the rules
// can tell. A move leaves the edit older. It is timed again only if a rule plainly has it as a source of the rival's file.

// rulesSize bounds a file of rules that is read for that.
const rulesSize = 1 << 20

// A rule has its words as paths in the workspace. One with a % is a pattern.
type rule struct{ targets, sources []string }

// parseRules returns the rules of make or ninja in a file. A word that needs expanding matches no path.
func parseRules(dir string, text []byte) (rules []rule) {
	paths := func(words string) (all []string) {
		for word := range strings.FieldsSeq(words) {
			all = append(all, path.Join(dir, word))
		}
		return all
	}
	for line := range strings.Lines(strings.NewReplacer("\\\n", " ", "$\n", " ").Replace(string(text))) {
		line, _, _ = strings.Cut(line, "#")
		line, _, _ = strings.Cut(line, ";")
		if targets, sources, isRule := strings.Cut(line, ":"); isRule && line[0] != '\t' && !strings.Contains(line, "=") {
			rules = append(rules, rule{paths(targets), paths(sources)})
		}
	}
	return rules
}

// matchWord returns what a word's % stands for in a path.
func matchWord(word, path string) (stem string, matches bool) {
	prefix, suffix, isPattern := strings.Cut(word, "%")
	if !isPattern {
		return "", word == path
	}
	stem, hasPrefix := strings.CutPrefix(path, prefix)
	stem, hasSuffix := strings.CutSuffix(stem, suffix)
	return stem, hasPrefix && hasSuffix
}

// builtFrom returns the targets that rest on a file, or none if that is one itself.
func builtFrom(rules []rule, source string) map[string]bool {
	const most = 64
	found := map[string]bool{}
	for next := []string{source}; len(next) > 0 && len(found) < most; next = next[1:] {
		for _, r := range rules {
			if slices.ContainsFunc(r.targets, func(word string) bool { _, is := matchWord(word, source); return is }) {
				return nil
			}
			for _, word := range r.sources {
				stem, matches := matchWord(word, next[0])
				for i := 0; matches && i < len(r.targets); i++ {
					if target := strings.Replace(r.targets[i], "%", stem, 1); !found[target] {
						found[target], next = true, append(next, target)
					}
				}
			}
		}
	}
	return found
}

// orderByRules comes before a build tool is shown a file. It puts an edit after the rivals' files that are built from it.
func (b *Branch) orderByRules(e *entry) {
	arrivals := b.times.arrivals
	if len(arrivals) == 0 || !e.isEdited() || b.timeOf(e.file) > arrivals[len(arrivals)-1].Last {
		return
	}
	var rules []rule
	for _, name := range slices.Sorted(maps.Keys(b.times.tools.ruleFiles)) {
		if file := b.paths[name]; file != nil && file.isFile() && b.fileOf(file).size() <= rulesSize {
			text, _ := b.readAll(file.file) // the tool meets the same error
			rules = append(rules, parseRules(keys.Parent(name), text)...)
		}
	}
	for target := range builtFrom(rules, e.path) {
		if output := b.paths[target]; output != nil && !output.changed && output.wasFile() && b.committedTime(output) > b.timeOf(e.file) {
			b.stamp(e.file)
			b.awaitClock()
			return
		}
	}
}
