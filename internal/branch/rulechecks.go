package branch

import (
	"path"
	"slices"

	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/merge"
	"github.com/branchyard/branchyard/internal/pb"
)

// RuleChecks returns the checks that the policy names for the files that the branch rewrote, sorted.
func (b *Branch) RuleChecks() ([]string, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.liftQuota()()
	var checks []string
	for _, e := range b.entries {
		if !b.hasRuleCheck(e) {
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

func (b *Branch) hasRuleCheck(e *entry) bool {
	return e.changed && e.file != nil && e.wasFile() && b.guess(e.path).Rule.Checked
}

// MergedUnder returns the rewritten files that have this check, and that others have changed since the agent began.
func (b *Branch) MergedUnder(check string) (stale []*pb.Stale) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.entries {
		if b.hasRuleCheck(e) && b.guess(e.path).Check == check && e.base.Version > b.Origin() {
			stale = append(stale, &pb.Stale{Key: keys.Base(e.path), Version: e.base.Version})
		}
	}
	return stale
}

// limitMerges keeps edits from merging where no name of an entry would show the harm: under a rule whose check
// has run, and between a manifest and its lockfile when one changed in a way that may clash with the other.
func (s *sealer) limitMerges(checked bool) {
	var packaging []*entry
	further := false
	for _, m := range s.effects.Mutations {
		if m.Op != pb.Mutation_EDIT_FILE && (m.Op != pb.Mutation_PUT_FILE || m.Creates) {
			continue
		}
		switch e, rule := s.paths[m.Key], s.guess(m.Key).Rule; {
		case rule.Checked && checked:
			s.rely(e, strict)
		case rule.Checked:
		case m.Edit == nil:
			further = further || merge.FormatOf(path.Base(m.Key)) != merge.KeyValue
		case rule.Kind == merge.Keys && rule.Format != merge.KeyValue:
			packaging, further = append(packaging, e), further || merge.ReachesFurther(m.Edit)
		}
	}
	for i := 0; further && i < len(packaging); i++ {
		s.rely(packaging[i], strict)
	}
}
