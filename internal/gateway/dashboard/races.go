package dashboard

import (
	"bytes"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A race is one conflict on a file.
//
// A merge rule would have landed the lost attempt's edit, which is not stored. So rules are tried on the edit that the
// run made in the end, and what the conflict says of the lost attempt shows whether the two were the same.
type race struct {
	winner *api.FileDiff
	// rerun is the loser's final edit. It is nil if the run left the file alone, or if rerunKnown is not set.
	rerun      *api.FileDiff
	rerunKnown bool
	// These are the conflict's.
	use    string
	digest uint32
}

// gaveUp reports whether the loser changed the file, and saw no need to once it had seen the winner's change.
func (r race) gaveUp() bool {
	return r.rerunKnown && r.rerun == nil && (r.use == api.UseChanged || r.use == api.UseAppended)
}

// compared reports whether the lost edit and the final one are both known.
func (r race) compared() bool { return r.digest != 0 && r.rerun != nil && !r.rerun.DataOmitted }

// differed reports whether the loser made another edit once it had seen the winner's.
func (r race) differed() bool {
	return r.compared() && r.digest != edit.Digest(r.rerun.Before.GetData(), r.rerun.After.GetData())
}

// independent reports whether the loser's edit is known not to follow from the winner's.
// A run can append without reading the file, so one that read it first is taken to have had a reason.
func (r race) independent(rule merge.Rule) bool {
	repeated := r.compared() && !r.differed()
	return repeated && (rule.Kind != merge.Append || r.use == api.UseAppended)
}

func (r race) onlyRead() bool { return r.use == api.UseRead && r.rerun == nil }

// unknown reports whether there is no edit of the loser's to try, though it may have had one.
func (r race) unknown() bool {
	return r.rerun == nil && r.use != api.UseRead && r.use != api.UseAppended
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

// spares reports whether a rule would have avoided the conflict. A run that only read the file is never spared:
// its output may depend on what it read, and no race can show otherwise.
func (r race) spares(rule merge.Rule) bool {
	won := editUnder(rule, r.winner)
	switch {
	case won == nil || r.unknown() || r.onlyRead():
		return false
	case r.rerun == nil:
		return mergesAtOnePlace(rule)
	}
	lost := editUnder(rule, r.rerun)
	if len(lost.GetSplices()) == 0 { // With none, the loser had made the winner's change again.
		return false
	}
	if rule.Kind == merge.Lines {
		// The loser's edit has a later base. It is apart from what it lost to if it merges with the undoing of that.
		base, other := r.rerun.Before.Data, r.winner.Before.Data
		if bytes.Equal(base, other) {
			other = r.winner.After.Data
		}
		_, err := merge.Files(rule, base, other, r.rerun.After.Data)
		return err == nil && !bytes.Equal(other, r.rerun.After.Data)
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

// mergesAtOnePlace reports whether a rule merges any two additions, even those that contradict each other.
func mergesAtOnePlace(rule merge.Rule) bool {
	return rule.Kind == merge.Append || rule.Kind == merge.Changelog
}
