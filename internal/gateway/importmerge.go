package gateway

import (
	"bytes"
	"context"

	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// importEditBytes is how much of one commit an import's edits may take, with editOverhead for each. Later files are replaced.
const importEditBytes, editOverhead = limits.LoggedBytes / 2, 256

// policy returns the merge policy, as of the run's acceptance or later.
func (r *ownRun) policy() (*policy.Policy, error) {
	if err := r.gateway.awaitConfig(r.configEpoch); err != nil {
		return nil, err
	}
	return policy.Parse(r.gateway.currentRoster().config.Policy)
}

// editOf returns a rewrite of seen as an edit of present, which the sequencer can merge with those that are still to come.
// It returns nil if the file can only be replaced.
func (i *importer) editOf(ctx context.Context, file *uploaded, seen, present *pb.Entry, now int64) (*pb.Mutation, error) {
	editable := func(entry *pb.Entry) bool {
		return entry.GetKind() == pb.Entry_FILE && entry.Mode == file.mode && entry.Size <= spoolAbove
	}
	if !file.merge || file.delete || file.isLink() || file.spool != nil || file.expect != nil ||
		!editable(seen) || !editable(present) || seen.BaseVersion != present.BaseVersion {
		return nil, nil
	}
	rules, err := i.policy()
	rule := rules.Lookup(file.path).RuleWithoutChecks()
	// A manifest or lockfile cannot be judged by itself.
	if err != nil || rule.Kind == merge.None || merge.RoleOf(file.path, rule) != (merge.Role{}) {
		return nil, err
	}
	current, err := content(ctx, i.base, file.path, present)
	if err != nil {
		return nil, err
	}
	wanted := file.data
	if seen != present {
		old, err := content(ctx, *i.seen, file.path, seen)
		if err != nil {
			return nil, err
		}
		if wanted, err = merge.Files(rule, old, file.data, current); err != nil {
			return nil, nil //nolint:nilerr // the replacement then conflicts
		}
	}
	change, err := merge.Diff(rule, present.Version, current, wanted)
	if err != nil || bytes.Equal(current, wanted) || i.editBytes.Add(int64(change.SizeVT()+len(file.path)+editOverhead)) > importEditBytes {
		return nil, nil //nolint:nilerr // what the rule does not cover is a replacement
	}
	mtime := filetime.Stored(filetime.Replacing(now, present))
	return &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: file.path, Edit: change, MtimeNs: mtime}, nil
}
