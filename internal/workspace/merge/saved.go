package merge

import (
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Save returns all of the draft but its base and its content.
func (d *Draft) Save() *pb.SavedDraft {
	return &pb.SavedDraft{
		Kind: string(d.rule.Kind), Format: d.rule.Format, Checked: d.rule.Checked,
		Typed: maps.Clone(d.typed), Rewritten: d.rewritten, Relied: slices.Clone(d.relied), Unfit: d.unfit,
	}
}

// Load makes a draft of the same base and content into the one that was saved.
func (d *Draft) Load(saved *pb.SavedDraft) {
	d.rule = Rule{Kind: Kind(saved.Kind), Format: saved.Format, Checked: saved.Checked}
	d.rewritten, d.relied, d.unfit = saved.Rewritten, saved.Relied, saved.Unfit
	maps.Copy(d.typed, saved.Typed)
}
