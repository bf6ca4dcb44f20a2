package dashboard

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A race is one conflict on a file. A lost attempt's edit is not stored, so the one that its run made in the end stands for it.
type race struct {
	// loser is nil if that run only read the file, or if loserUnknown is set.
	winner, loser *api.FileDiff
	loserUnknown  bool
}

// editUnder returns nil if a rule would take the change for a replacement.
func editUnder(rule merge.Rule, diff *api.FileDiff) *pb.Edit {
	if diff.Before == nil || diff.After == nil || diff.DataOmitted || rule.Kind != merge.Append && isBinary(diff) {
		return nil
	}
	edit, err := merge.Diff(rule, 1, diff.Before.Data, diff.After.Data)
	if err != nil {
		return nil
	}
	return edit
}

func isBinary(diff *api.FileDiff) bool {
	return bytes.Contains(diff.Before.GetData(), []byte{0}) || bytes.Contains(diff.After.GetData(), []byte{0})
}

// spares reports whether a rule would have avoided the conflict, given that readers tolerate.
func (r race) spares(rule merge.Rule) bool {
	won := editUnder(rule, r.winner)
	switch {
	case won == nil:
		return false
	case r.loserUnknown: // Only these two rules merge an edit with another like it.
		return rule.Kind == merge.Append || rule.Kind == merge.Changelog
	case r.loser == nil:
		return true
	}
	lost := editUnder(rule, r.loser)
	if len(lost.GetSplices()) == 0 { // With none, the loser had made the winner's change again.
		return false
	}
	if rule.Kind == merge.Lines {
		// The loser's edit has a later base. It is apart from what it lost to if it merges with the undoing of that.
		base, other := r.loser.Before.Data, r.winner.Before.Data
		if bytes.Equal(base, other) {
			other = r.winner.After.Data
		}
		_, err := merge.Files(rule, base, other, r.loser.After.Data)
		return err == nil && !bytes.Equal(other, r.loser.After.Data)
	}
	written := map[string]bool{}
	for _, splice := range won.Splices {
		for _, name := range splice.Writes {
			written[name] = true
		}
	}
	return !slices.ContainsFunc(lost.Splices, func(splice *pb.Splice) bool {
		return slices.ContainsFunc(splice.Reads, func(name string) bool { return written[name] })
	})
}

// adviceFor tries each rule on a file's races. Settled says that they all came before the current policy.
func adviceFor(path string, races []race, has policy.Match, settled bool) advice {
	var best merge.Rule
	var spared []race
	// Of equally good rules, the earlier knows more about the file.
	suggested := policy.Suggest(path)
	rules := []merge.Rule{has.RuleWithoutChecks(), suggested}
	if suggested.Kind != merge.Keys { // a rule that does not know a manifest or lockfile would merge what must conflict
		rules = append(rules, merge.Rule{Kind: merge.Append}, merge.Rule{Kind: merge.Keys, Format: merge.KeyValue}, merge.Rule{Kind: merge.Lines})
	}
	sparedBy := func(rule merge.Rule) []race {
		return slices.DeleteFunc(slices.Clone(races), func(r race) bool { return rule.Kind == merge.None || !r.spares(rule) })
	}
	for _, rule := range rules {
		if those := sparedBy(rule); len(those) > len(spared) {
			best, spared = rule, those
		}
	}
	if suggested.Checked = true; 2*len(spared) < len(races) && has.Check == "" && 2*len(sparedBy(suggested)) >= len(races) {
		return advice{Text: "The file cannot tell whether these changes agree. Give its rule a check, such as the one that `branchyard policy suggest` offers."}
	} else if 2*len(spared) < len(races) {
		return advice{Text: whyNoRule(races)}
	}
	readers := slices.ContainsFunc(spared, func(r race) bool { return r.loser == nil && !r.loserUnknown })
	if best.Kind == has.Rule.Kind && (has.Tolerate || !readers) {
		if settled {
			return advice{Text: fmt.Sprintf("These came before the policy was set. Its rule %q merges such edits.", best.Kind)}
		}
		return advice{Text: fmt.Sprintf("Its rule %q merges these edits as text. Look for a typed call that it does not cover, or a clash in a project's other files.", best.Kind)}
	}
	declaration := policy.Declaration{Path: policy.Literal(path), Rule: string(best.Kind)}
	if best.Kind == has.Rule.Kind {
		declaration.Check = has.Check
	}
	if best.Kind == merge.Keys && best.Format != policy.Suggest(path).Format && (best.Format != merge.KeyValue || policy.Suggest(path).Kind == merge.Keys) {
		declaration.Format = best.Format
	}
	text := fmt.Sprintf("The rule %q spares %d of %d conflicts tried", best.Kind, len(spared), len(races))
	if readers {
		declaration.Readers, text = "tolerate", text+", if readers may see an older copy. It does not spare a run that would have written the file, and found no need to once it had lost"
	}
	return advice{text + ".", policy.Render([]policy.Declaration{declaration})}
}

func whyNoRule(races []race) string {
	most := func(is func(race) bool) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(races), is)) <= len(races)
	}
	const remedy = " Have runs write separate files, or reserve this one."
	switch {
	case most(func(r race) bool { return r.winner.DataOmitted }):
		return "The file is too large to try rules on."
	case most(func(r race) bool { return isBinary(r.winner) }):
		return "No rule merges rewrites of a binary file." + remedy
	case most(func(r race) bool { return r.winner.Before == nil || r.winner.After == nil }):
		return "No rule merges creating or removing a file." + remedy
	case most(func(r race) bool { return r.loserUnknown }):
		return "Not known: the runs that lost are still live, kept no changes, or changed no file in the end."
	}
	return "No rule would help: these edits change the same part." + remedy
}
