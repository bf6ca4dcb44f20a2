package builtin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// cancelsLast reports whether a commit is a revert of only some of these versions, and none that stands lies between.
// Undoing it would only bring back what is then undone again.
func (j *Job) cancelsLast(ctx context.Context, end *pb.End, versions []uint64) (bool, error) {
	if !strings.HasPrefix(end.Receipt.Summary, "revert ") { // which spares reading the others' changes
		return false, nil
	}
	first := len(versions)
	for m, err := range j.History.Mutations(ctx, j.Tenant.Name, end) {
		if err != nil {
			return false, err
		}
		// It may also put back another revert's marker.
		if number, ok := strings.CutPrefix(m.Key, revertedPrefix); ok && isMarker(m) && string(m.Value) == end.Receipt.Id {
			version, _ := strconv.ParseUint(number, 10, 64) // no commit has version 0
			i, found := slices.BinarySearch(versions, version)
			if !found {
				return false, nil
			}
			first = min(first, i)
		}
	}
	for _, version := range versions[first:] {
		if by, err := j.Branch.Marker(revertedMarker(version)); err != nil || by == "" {
			return false, err
		}
	}
	if first == len(versions) || end.Receipt.CpuUs == 0 {
		return first < len(versions), nil
	}
	return j.onlyRestores(ctx, end, versions[first]-1) // a check ran, and may have added changes of its own
}

// onlyRestores reports whether a commit left all that it changed as it was at an earlier version.
func (j *Job) onlyRestores(ctx context.Context, end *pb.End, version uint64) (bool, error) {
	then, after := j.History.At(j.Tenant.Name, version), j.History.At(j.Tenant.Name, end.Receipt.Version)
	restored := j.Fork(end.Receipt.Version)
	defer restored.Close()
	for m, err := range j.History.Mutations(ctx, j.Tenant.Name, end) {
		if err != nil {
			return false, err
		}
		if changesFile(m) {
			found, err := then.Lookup(ctx, []string{m.Key}, true)
			if err != nil || restored.Replace(m.Key, branch.Stored(then, m.Key, found[0])) != nil {
				return false, err
			}
		} else if !isMarker(m) {
			was, errThen := valueAt(ctx, then, m)
			is, errAfter := valueAt(ctx, after, m)
			if err := cmp.Or(errThen, errAfter); err != nil || was != is {
				return false, err
			}
		}
	}
	effects, unknown := restored.Seal() // in doubt the commit is undone, which is never wrong
	return unknown == nil && len(effects.Mutations) == 0, nil
}

// valueAt describes the counter or the context key that a mutation changes.
func valueAt(ctx context.Context, at branch.Snapshot, m *pb.Mutation) (string, error) {
	if m.Op == pb.Mutation_ADD_COUNTER {
		value, err := at.Counter(ctx, m.Key)
		return value.String(), err
	}
	value, found, err := at.ContextGet(ctx, m.Key)
	return fmt.Sprint(found, string(value)), err
}
