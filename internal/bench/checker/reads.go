package checker

import (
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// footprint counts what one execution looks at. A nil footprint counts nothing.
type footprint struct {
	// files were read in full. paths has all that was named, with the directories above.
	files, paths map[string]bool
}

func (f *footprint) touch(path string, read bool) {
	if f == nil {
		return
	}
	if read {
		f.files[path] = true
	}
	for ; !f.paths[path]; path, _ = split(path) {
		f.paths[path] = true
	}
}

// mostKeysPerPath is what one path can cost of a read quota: its name, its content and its listing.
const mostKeysPerPath = 3

// judgeQuota finds the clear cases in which the read quota was passed unnoticed, or was blamed wrongly.
// A run that conflicted may have used up its quota on what earlier attempts read.
func judgeQuota(record *Record, e *execution, quota int, verdict *Verdict) {
	switch {
	case e.footprint == nil:
	case record.Reason != api.ReasonReadQuota && len(e.footprint.files) > quota:
		verdict.Add(KindQuota, record.ID, "it read %d files, and its tenant's quota is %d", len(e.footprint.files), quota)
	case record.Reason != api.ReasonReadQuota:
	case record.ConflictAborts == 0 && mostKeysPerPath*(len(e.footprint.paths)+len(e.run.Steps)) <= quota:
		verdict.Add(KindQuota, record.ID, "it was aborted for a read quota of %d, and its script looks at %d paths", quota, len(e.footprint.paths))
	default:
		record.Doomed = true
	}
}

// judgeExcuses checks that a receipt excuses only reads of files that the run edited under a rule.
func judgeExcuses(record *Record, e *execution, verdict *Verdict) {
	for _, path := range record.Excused {
		if e.header.RuleOf(path) == "" || !slices.Contains(e.edited, path) {
			verdict.Add(KindRead, record.ID, "its read of %q was excused, though it did not edit that file under a merge rule", path)
		}
	}
}

func isTypedEdit(op script.Op) bool {
	return op == script.Append || op == script.EditLine || op == script.SetKey
}
