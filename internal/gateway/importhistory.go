package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/githistory"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// sweptParts bounds the leftover parts of a history that one commit deletes.
const sweptParts = 8192

func changesHistory(m *pb.Mutation) bool { return strings.HasPrefix(m.Key, access.GitHistory) }

// admitHistory lets only the operator change the imported history, and has such an import depend on the manifest.
// A tenant may ask to remove a history that is not there. It returns the changes that are left to make.
func (g *gateway) admitHistory(ctx context.Context, header *api.ImportHeader, values []*pb.Mutation) ([]*pb.Mutation, error) {
	if !slices.ContainsFunc(values, changesHistory) {
		return values, nil
	}
	refusal := callerOf(ctx).mustBeOperator("change or remove the imported history")
	if refusal == nil {
		header.ContextReads = append(header.ContextReads, githistory.ManifestKey)
		return values, nil
	}
	head, err := g.viewAt(ctx, nil)
	if err != nil {
		return nil, err
	}
	stored, err := historyKeys(ctx, head.Snapshot)
	if err != nil {
		return nil, err
	}
	if stored[githistory.ManifestKey] || slices.ContainsFunc(values, func(m *pb.Mutation) bool { return changesHistory(m) && len(m.Value) > 0 }) {
		return nil, refusal
	}
	return slices.DeleteFunc(values, changesHistory), nil
}

// keepHistoryWhole refuses changes that would damage the history at a version. If they change the manifest, it adds the
// deletion of the parts which that does not list, such as those of an import that was interrupted.
func keepHistoryWhole(ctx context.Context, at storeclient.Snapshot, values []*pb.Mutation) ([]*pb.Mutation, error) {
	if !slices.ContainsFunc(values, changesHistory) {
		return values, nil
	}
	stored, err := historyKeys(ctx, at)
	if err != nil {
		return nil, err
	}
	var change *pb.Mutation
	leftover := maps.Clone(stored)
	for _, m := range values {
		delete(leftover, m.Key)
		if stored[m.Key] = len(m.Value) > 0; m.Key == githistory.ManifestKey {
			change = m
		}
	}
	value := change.GetValue()
	if change == nil {
		if value, err = patiently(ctx, func(ctx context.Context) ([]byte, error) {
			value, _, err := at.ContextGet(ctx, githistory.ManifestKey)
			return value, err
		}); err != nil {
			return nil, err
		}
	}
	manifest, err := githistory.Parse(value)
	if change == nil { // the one there is may be damaged, and these may be the parts of one that will take its place
		for _, key := range manifest.Keys() {
			if kept, given := stored[key]; given && !kept {
				return nil, invalid("the imported history needs %q", key)
			}
		}
		return values, nil
	}
	if err := cmp.Or(err, manifest.CheckWhole(stored)); err != nil {
		return nil, invalid("%v; import again, or first remove it with --no-history", err)
	}
	for _, key := range manifest.Keys() {
		delete(leftover, key)
	}
	for _, key := range slices.Sorted(maps.Keys(leftover))[:min(len(leftover), sweptParts)] {
		values = append(values, &pb.Mutation{Op: pb.Mutation_DELETE_CONTEXT, Key: key})
	}
	return values, nil
}

func historyKeys(ctx context.Context, at storeclient.Snapshot) (map[string]bool, error) {
	return patiently(ctx, func(ctx context.Context) (map[string]bool, error) { return githistory.StoredKeys(ctx, at.ContextList) })
}
