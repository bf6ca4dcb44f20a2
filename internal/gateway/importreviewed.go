package gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An import of a run's review branch lands its kept changes as an apply would, and so claims the same markers.

// reviewed has those markers, each with its run.
type reviewed map[string]string

// alreadyLanded is the error of an import that finds one of them set.
type alreadyLanded struct{ run, by string }

func (e alreadyLanded) Error() string {
	return fmt.Sprintf("Run %s has landed the changes of run %s already, so nothing was committed. "+
		"Revert %[1]s first, or leave the review's commit out.", e.by, e.run)
}

// reviewedIn passes over the runs that are not the caller's, those that no apply could land, and those that had
// landed in the export under the import: git has merged their two copies.
func (g *gateway) reviewedIn(ctx context.Context, who *caller, message string) (reviewed, error) {
	markers, seen := reviewed{}, map[string]bool{}
	for line := range strings.Lines(message) {
		var run string
		var endedBy int64
		var exported uint64
		if _, unlike := fmt.Sscanf(line, access.ReviewedTrailer, &run, &endedBy, &exported); unlike != nil || seen[run] {
			continue
		}
		end, _, err := g.StoredEnd(who.tenant, run, who.position.Index)
		if err != nil {
			return nil, err
		}
		receipt := end.GetReceipt()
		if end.GetKeptChanges() == nil || receipt.Reason == api.ReasonSnapshot || !who.owns(receipt.Owner()) ||
			time.Unix(0, receipt.EndedUnixNs).Unix() > endedBy {
			continue
		}
		seen[run] = true
		applied := access.AppliedMarker(end.Serial)
		if landed, err := readMarker(ctx, g.stores.At(who.tenant, who.position.Head), applied); err != nil {
			return nil, err
		} else if len(landed.GetContent()) > 0 && landed.Version <= exported {
			continue
		}
		markers[applied] = run
		if family, err := g.familyOf(ctx, who, end); err != nil {
			return nil, err
		} else if family != "" {
			markers[access.FamilyMarker(family)] = run
		}
	}
	return markers, nil
}

func (g *gateway) familyOf(ctx context.Context, who *caller, end *pb.End) (string, error) {
	if err := makeRoom(ctx, end.KeptChanges.Size); err != nil {
		return "", err
	}
	return patiently(ctx, func(ctx context.Context) (string, error) {
		var kept pb.Kept
		data, err := g.stores.RunBody(ctx, who.tenant, end.Receipt.Id, end.KeptChanges)
		err = cmp.Or(err, kept.UnmarshalVTUnsafe(pb.KeptMessage(data)))
		return strings.Clone(kept.Family), err
	})
}

func (r reviewed) claims(id string) (mutations []*pb.Mutation) {
	for _, marker := range slices.Sorted(maps.Keys(r)) {
		mutations = append(mutations, &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: marker, Value: []byte(id)})
	}
	return mutations
}

// holdUnclaimed makes the commit depend on there being none of the markers.
func (i *importer) holdUnclaimed(ctx context.Context, markers reviewed) error {
	for marker, run := range markers {
		i.dependOn(keys.Context(marker))
		found, err := readMarker(ctx, i.base, marker)
		if err != nil {
			return err
		} else if by := found.GetContent(); len(by) > 0 {
			return alreadyLanded{run, string(by)}
		}
	}
	return nil
}

func readMarker(ctx context.Context, s storeclient.Snapshot, marker string) (*pb.Entry, error) {
	found, err := patiently(ctx, func(ctx context.Context) ([]*pb.Entry, error) { return s.ContextEntries(ctx, []string{marker}) })
	if err != nil {
		return nil, err
	}
	return found[0], nil
}
