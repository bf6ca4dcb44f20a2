package branch

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// RuleChecks returns the checks that the policy names for the files that the branch wrote or removed, sorted.
func (b *Branch) RuleChecks() ([]string, error) {
	return b.ruleChecks(func(string) bool { return true })
}

// RuleChecks returns those for the files that the check itself has written or removed, and whether it has changed any file.
func (c *Checkout) RuleChecks() (checks []string, changed bool, err error) {
	files, err := c.ChangedFiles()
	if err != nil {
		return nil, false, err
	}
	checks, err = c.branch.ruleChecks(func(path string) bool {
		_, found := slices.BinarySearch(files, path)
		return found
	})
	return checks, len(files) > 0, err
}

func (b *Branch) ruleChecks(counts func(path string) bool) ([]string, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.liftQuota()()
	var checks []string
	for _, e := range b.entries {
		if !b.hasRuleCheck(e) || !counts(e.path) {
			continue
		}
		match, err := b.match(e.path)
		if err != nil {
			return nil, err
		}
		checks = append(checks, match.Check)
	}
	slices.Sort(checks)
	return slices.Compact(checks), nil
}

// LacksRuleChecks reports whether the branch changed a file whose rule has a check, though it was told that none would run.
func (b *Branch) LacksRuleChecks() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.options.RunsChecks && slices.ContainsFunc(b.entries, func(e *entry) bool {
		return b.changesFile(e) && b.guess(e.path).Check != ""
	})
}

// changesFile reports whether the branch removes a file there, or leaves one that may land. Sealing tells which are scratch.
func (b *Branch) changesFile(e *entry) bool {
	return e.changed && (e.wasFile() || e.file != nil && (b.sealed == nil || !b.sealed.scratch[e]))
}

func (b *Branch) hasRuleCheck(e *entry) bool {
	return b.changesFile(e) && b.guess(e.path).Rule.Checked
}

// RuleOf returns what the policy says about a file. Nothing may be merged on its word.
func (b *Branch) RuleOf(path string) policy.Match {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.guess(path)
}

// MergedUnder returns the written files that have this check, and whose changes have been merged with another run's.
func (b *Branch) MergedUnder(check string) (stale []*pb.Stale) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.entries {
		if b.hasRuleCheck(e) && b.guess(e.path).Check == check && e.mergedAt != 0 {
			stale = append(stale, &pb.Stale{Key: keys.Base(e.path), Version: e.mergedAt})
		}
	}
	return stale
}

// limitMerges keeps edits from merging where no name of an entry would show the harm: under a rule whose check
// has run or cannot run, and between a manifest and its lockfile when one changed in a way that may clash with the other.
// It reports whether it has marked any edit to be a replacement, after which the branch must be settled again.
func (s *sealer) limitMerges(checked bool) (again bool) {
	var commit []merge.ProjectEdit
	changed, further := map[string]bool{}, map[string]bool{}
	for _, m := range s.effects.Mutations {
		e, match := s.paths[m.Key], s.guess(m.Key)
		if m.Edit != nil && match.Check != "" && (checked || !match.Rule.Checked) {
			s.rely(e, strict)
		}
		if ecosystem := merge.RoleOf(m.Key, match.Rule).Ecosystem; ecosystem != "" {
			c := merge.ProjectEdit{Path: m.Key, Rule: match.Rule, Edit: m.Edit}
			commit, changed[ecosystem] = append(commit, c), true
			further[ecosystem] = further[ecosystem] || !s.hasRuleCheck(e) && c.ReachesFurther()
		}
	}
	if len(commit) == 0 {
		return false
	}
	for _, c := range commit {
		if !c.Rule.Checked && c.Edit != nil && c.Unlocked(commit) {
			s.paths[c.Path].replaced, again = true, true
		}
	}
	for _, e := range s.entries {
		if !s.effects.spared[e] {
			continue
		}
		// The tool's verdict on one file rests on its reads of the others, so those are not tolerated.
		rule := s.guess(e.path).Rule
		if ecosystem := merge.RoleOf(e.path, rule).Ecosystem; e.changed && further[ecosystem] && !rule.Checked ||
			!e.changed && changed[ecosystem] && e.reliance == excusable {
			s.rely(e, strict)
		}
	}
	return again
}
