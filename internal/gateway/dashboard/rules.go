package dashboard

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
)

const remedy = " Runs that write separate files need not take turns."

// adviceFor tries each rule on a file's races. Settled says that they all came before the current policy.
func adviceFor(file string, races []race, has policy.Match, settled bool) advice {
	has.Rule = has.RuleWithChecks()
	var best merge.Rule
	var spared []race
	for _, rule := range candidates(file, has) {
		if those := sparedBy(rule, races); len(those) > len(spared) {
			best, spared = rule, those
		}
	}
	suggested := policy.Suggest(file)
	// The rule for a manifest or lockfile has been judged on that format's own tools. No tool judges a changelog.
	usual := best.Kind == merge.Keys && best.Format == suggested.Format
	suggested.Checked = true
	enough := func(some []race) bool { return 2*len(some) >= len(races) }
	switch {
	case slices.ContainsFunc(races, race.gaveUp):
		return advice{Text: "No rule is safe: runs that lost left this file alone once they had seen the winner's change, " +
			"and a rule would land what they first wrote." + remedy}
	case !enough(spared) && has.Check == "" && enough(sparedBy(suggested, races)):
		return advice{Text: "The file cannot tell whether these changes agree. " +
			"Give its rule a check, such as the one that `branchyard policy suggest` offers."}
	case !enough(spared):
		return advice{Text: whyNoRule(races)}
	}
	switch {
	case best.Kind == has.Rule.Kind && settled:
		return advice{Text: fmt.Sprintf("These came before the policy was set. Its rule %q merges such edits.", best.Kind)}
	case best.Kind == has.Rule.Kind:
		return advice{Text: fmt.Sprintf("Its rule %q merges these edits as text. "+
			"Look for a typed call that it does not cover, or a clash in a project's other files.", best.Kind)}
	case !usual && slices.ContainsFunc(races, race.differed):
		return advice{Text: "No rule is known to be safe: runs that lost wrote something else once they had seen " +
			"the winner's change, and a rule would land what they first wrote."}
	case !usual && mergesAtOnePlace(best) && !slices.ContainsFunc(spared, func(r race) bool { return r.independent(best) }):
		return advice{Text: "No rule is known to be safe: these conflicts do not show that each run would make its " +
			"addition whatever the file held."}
	}
	text := fmt.Sprintf("The rule %q spares %d of %d conflicts tried", best.Kind, len(spared), len(races))
	if has.Rule.Kind != merge.None && has.Rule.Kind != best.Kind {
		text += fmt.Sprintf(". It takes the place of this file's rule %q", has.Rule.Kind)
	}
	return advice{Text: text + ".", Policy: declare(file, best, has.Check, has.Tolerate)}
}

// candidates returns the rules worth trying on a file. Of equally good ones, the earlier is to be preferred.
func candidates(file string, has policy.Match) []merge.Rule {
	suggested := policy.Suggest(file)
	rules := []merge.Rule{has.Rule, suggested}
	if suggested.Kind != merge.Keys { // a rule that does not know a manifest or lockfile would merge what must conflict
		if has.Check == "" { // append takes none
			rules = append(rules, merge.Rule{Kind: merge.Append})
		}
		rules = append(rules, merge.Rule{Kind: merge.Keys, Format: merge.KeyValue}, merge.Rule{Kind: merge.Lines})
		if slices.Contains([]string{".md", ".markdown", ".rst", ".txt", ""}, strings.ToLower(path.Ext(file))) {
			rules = append(rules, merge.Rule{Kind: merge.Changelog})
		}
	}
	for i := range rules {
		rules[i].Checked = has.Rule.Checked
	}
	return rules
}

func sparedBy(rule merge.Rule, races []race) []race {
	return slices.DeleteFunc(slices.Clone(races), func(r race) bool { return rule.Kind == merge.None || !r.spares(rule) })
}

// declare returns the table that gives one file a rule. The last match wins whole, so it must say everything.
func declare(file string, rule merge.Rule, check string, tolerate bool) string {
	declaration := policy.Declaration{Path: policy.Literal(file), Rule: string(rule.Kind), Check: check}
	if rule.Kind == merge.Keys && rule.Format != merge.FormatOf(path.Base(file)) {
		declaration.Format = rule.Format
	}
	if tolerate {
		declaration.Readers = "tolerate"
	}
	return policy.Render([]policy.Declaration{declaration})
}

func whyNoRule(races []race) string {
	most := func(is func(race) bool) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(races), is)) <= len(races)
	}
	switch {
	case most(race.onlyRead):
		return "No rule is safe: the runs that lost only read this file, and what they wrote elsewhere may depend on it. " +
			"Have them refresh before they finish, or give them --repair."
	case most(func(r race) bool { return r.winner.DataOmitted }):
		return "The file is too large to try rules on."
	case most(func(r race) bool { return isBinary(r.winner) }):
		return "No rule merges rewrites of a binary file." + remedy
	case most(func(r race) bool { return r.winner.Before == nil || r.winner.After == nil }):
		return "No rule merges creating or removing a file." + remedy
	case most(func(r race) bool { return r.unknown() && !r.rerunKnown }):
		return "Not known: the runs that lost are still live, or kept no changes."
	case most(race.unknown):
		return "Not known: the runs that lost were stopped before they finished, and left this file alone in the end. " +
			"No rule is safe if what they write elsewhere depends on it."
	}
	return "No rule would help: these edits change the same part." + remedy
}
