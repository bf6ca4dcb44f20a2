package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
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

// Imports of reviews
//
// An import of a run's review branch lands its kept changes as an apply would. It claims the same markers, brings the
// effects that git cannot hold, and if it is the operator's, lands as the run's tenant and under that tenant's check.
// It does that only if it changes no file but those of that tenant's reviews, since the commit is then the tenant's to answer for.
// Where it cannot do all that, or cannot tell whether the run has landed, it is refused.

// A review is a run whose kept changes an import brings.
type review struct {
	receipt *api.Receipt
	markers []string
	// kept has none of the changes to files.
	kept  *pb.Kept
	paths []string
}

func (r review) hasEffects() bool { return len(r.kept.Mutations)+len(r.kept.Dropped) > 0 }

// reviewed is what an import takes on with its reviews.
type reviewed struct {
	// markers has the run of each.
	markers map[string]string
	// applies is the run as whose apply a worker must land the import, if there is one.
	applies      string
	effects      []*pb.Mutation
	ownMailboxes []string
	// paths has the only files that the import may change as that apply, or is nil if it may change any.
	paths map[string]bool
	// isOptional says that nothing but the commit's tenant depends on that apply.
	isOptional bool
	// refusal is how the import's run ends.
	refusal error
}

// alreadyLanded is the error of an import that finds one of the markers set.
type alreadyLanded struct{ run, by string }

func (e alreadyLanded) Error() string {
	return fmt.Sprintf("Run %s has landed the changes of run %s already, so nothing was committed. "+
		"Revert %[1]s first, or leave the review's commit out.", e.by, e.run)
}

// reviewedIn reads an import's message. If one of its runs has landed, the result says only that.
func (g *gateway) reviewedIn(ctx context.Context, who *caller, header *api.ImportHeader, rules access.Rules) (*reviewed, error) {
	all, seen := []review{}, map[string]bool{}
	for line := range strings.Lines(header.Message) {
		var run string
		var endedBy int64
		var exported uint64
		if _, unlike := fmt.Sscanf(line, access.ReviewedTrailer, &run, &endedBy, &exported); unlike != nil || seen[run] {
			continue
		}
		found, err := g.findReview(ctx, who, run, endedBy, exported, strings.Contains(header.Message, "\n"+access.AcceptedLostRunsTrailer))
		if _, landed := errors.AsType[alreadyLanded](err); landed {
			return &reviewed{refusal: err}, nil
		} else if err != nil {
			return nil, err
		} else if found != nil {
			all, seen[run] = append(all, *found), true
		}
	}
	taken, tenant := &reviewed{markers: map[string]string{}}, rules.Tenant.Name
	if rules.Operator {
		lead, isNeeded := leadingReview(all, who)
		if isNeeded || lead != nil && !strings.Contains(header.Message, "\n"+access.OtherCommitsTrailer) {
			if !isNeeded || lead.Tenant != tenant {
				taken.paths = pathsOf(all, lead.Tenant)
			}
			taken.applies, taken.isOptional, tenant = lead.Id, !isNeeded, lead.Tenant
		}
	}
	for _, r := range all {
		isOwn := who.owns(r.receipt.Owner())
		if isOwn { // anyone else could block a stranger's apply
			for _, marker := range r.markers {
				taken.markers[marker] = r.receipt.Id
			}
		}
		isChecked := rules.Operator && needsTenantsCheck(r, who)
		switch {
		case len(header.Conflicts) > 0 || !r.hasEffects() && !isChecked:
		case !isOwn || r.receipt.Tenant != tenant || r.receipt.Operators:
			return nil, invalid("the revision has the review of run %q, which has more than files or needs its tenant's check, and so cannot land "+
				"with this import: apply that run first, or have the operator import its branch alone", r.receipt.Id)
		default:
			if err := g.checkEffectsFit(ctx, who, r, header.Base); err != nil {
				return nil, err
			}
			taken.applies = cmp.Or(taken.applies, r.receipt.Id)
			taken.effects, taken.ownMailboxes = append(taken.effects, r.kept.Mutations...), append(taken.ownMailboxes, r.kept.OwnMailboxes...)
		}
	}
	return taken, nil
}

func needsTenantsCheck(r review, who *caller) bool {
	return !r.receipt.Operators && len(who.roster.tenants[r.receipt.Tenant].GetRequiredCheck()) > 0
}

// leadingReview returns the run as whose tenant the operator's import lands: one that needs it, or else one of the only tenant.
func leadingReview(all []review, who *caller) (lead *api.Receipt, isNeeded bool) {
	all = slices.DeleteFunc(slices.Clone(all), func(r review) bool { return r.receipt.Operators })
	if at := slices.IndexFunc(all, func(r review) bool { return r.hasEffects() || needsTenantsCheck(r, who) }); at >= 0 {
		return all[at].receipt, true
	} else if len(all) == 0 || slices.ContainsFunc(all, func(r review) bool { return r.receipt.Tenant != all[0].receipt.Tenant }) {
		return nil, false
	}
	return all[0].receipt, false
}

// pathsOf returns the files that a tenant's reviews change.
func pathsOf(all []review, tenant string) map[string]bool {
	paths := map[string]bool{}
	for _, r := range all {
		for _, path := range r.paths {
			paths[path] = paths[path] || r.receipt.Tenant == tenant
		}
	}
	return paths
}

// confine keeps changes that are not a review's from landing as its tenant's. The import is then its caller's own, or refused.
func (r *reviewed) confine(changes []*pb.Mutation) error {
	at := slices.IndexFunc(changes, func(m *pb.Mutation) bool { return r.paths != nil && !r.paths[m.Key] })
	if at < 0 {
		return nil
	} else if r.isOptional {
		r.applies, r.paths = "", nil
		return nil
	}
	return invalid("the revision has the review of run %q, which must land as its tenant's, and also changes %q, which that run did not: "+
		"import it in steps with --rev, so that the review's commit comes by itself", r.applies, changes[at].Key)
}

// findReview returns nil for a run that no apply could land, and for one that had landed in the export under the import.
func (g *gateway) findReview(ctx context.Context, who *caller, run string, endedBy int64, exported uint64, acceptLost bool) (*review, error) {
	head := g.stores.At(who.tenant, who.position.Head)
	end, _, err := g.StoredEnd(who.tenant, run, who.position.Index)
	if err != nil {
		return nil, err
	}
	receipt := end.GetReceipt()
	isKnown := receipt != nil && time.Unix(0, receipt.EndedUnixNs).Unix() <= endedBy
	isLost := isKnown && end.Collected && receipt.ChangesKept
	if !isKnown {
		origins, err := readMarker(ctx, head, access.Origins)
		if isLost = len(origins.GetContent()) > 0; err != nil {
			return nil, err
		}
	}
	if isLost && !acceptLost && exported != access.NoReviewedFiles {
		return nil, invalid("the revision has the review of run %q, which `retain` or a restore has forgotten, so it may have landed already, or have had "+
			"more than files: if it has landed, leave its commit out, and otherwise import with --accept-lost-runs", run)
	} else if !isKnown || end.KeptChanges == nil || receipt.Reason == api.ReasonSnapshot {
		return nil, nil
	}
	r := &review{receipt: receipt, markers: []string{access.AppliedMarker(end.Serial)}}
	if r.kept, r.paths, err = g.keptEffects(ctx, who, end); err != nil {
		return nil, err
	} else if r.kept.Family != "" {
		r.markers = append(r.markers, access.FamilyMarker(r.kept.Family))
	}
	for n, marker := range r.markers {
		switch landed, err := readMarker(ctx, head, marker); {
		case err != nil:
			return nil, err
		case len(landed.GetContent()) == 0:
		case n == 0 && landed.Version <= exported:
			return nil, nil
		default:
			return nil, alreadyLanded{run, string(landed.Content)}
		}
	}
	return r, nil
}

// keptEffects returns a run's kept changes, without those to files and to an imported history, and the paths of those files.
func (g *gateway) keptEffects(ctx context.Context, who *caller, end *pb.End) (effects *pb.Kept, paths []string, err error) {
	if err := makeRoom(ctx, end.KeptChanges.Size); err != nil {
		return nil, nil, err
	}
	effects, err = patiently(ctx, func(ctx context.Context) (*pb.Kept, error) {
		var kept pb.Kept
		data, err := g.stores.RunBody(ctx, who.tenant, end.Receipt.Id, end.KeptChanges)
		err = cmp.Or(err, kept.UnmarshalVTUnsafe(pb.KeptMessage(data)))
		for _, m := range kept.Mutations {
			if m.Op <= pb.Mutation_DELETE_FILE {
				paths = append(paths, strings.Clone(m.Key))
			}
		}
		for _, dropped := range kept.Dropped {
			if dropped.Before != nil {
				paths = append(paths, strings.Clone(dropped.Name))
			}
		}
		kept.Mutations = slices.DeleteFunc(kept.Mutations, func(m *pb.Mutation) bool {
			return m.Op <= pb.Mutation_DELETE_FILE || strings.HasPrefix(m.Key, access.GitHistory)
		})
		kept.Dropped = slices.DeleteFunc(kept.Dropped, func(dropped *pb.Dropped) bool { return dropped.Before != nil })
		return kept.CloneVT(), err
	})
	return effects, paths, err
}

// checkEffectsFit refuses a run whose context keys have changed between its fork and the import's base. The worker goes on from there.
func (g *gateway) checkEffectsFit(ctx context.Context, who *caller, r review, base *uint64) error {
	misfit := func(name string) error {
		return invalid("the revision has the review of run %q, whose change to %q no longer fits: land that run with `apply --repair`", r.receipt.Id, name)
	}
	if len(r.kept.Dropped) > 0 {
		return misfit(r.kept.Dropped[0].Name)
	}
	then, now := g.stores.At(who.tenant, r.kept.Fork), g.stores.At(who.tenant, *cmp.Or(base, &who.position.Head))
	for _, m := range r.kept.Mutations {
		if m.Op != pb.Mutation_PUT_CONTEXT && m.Op != pb.Mutation_DELETE_CONTEXT || strings.HasPrefix(m.Key, access.MarkerPrefix) {
			continue
		}
		before, errBefore := readMarker(ctx, then, m.Key)
		after, errAfter := readMarker(ctx, now, m.Key)
		if err := cmp.Or(errBefore, errAfter); err != nil {
			return err
		} else if before.GetKind() != after.GetKind() || !bytes.Equal(before.GetContent(), after.GetContent()) {
			return misfit(contextKind + m.Key)
		}
	}
	return nil
}

// mutations returns the claims of the markers, and then the effects.
func (r *reviewed) mutations(id string) (mutations []*pb.Mutation) {
	for _, marker := range slices.Sorted(maps.Keys(r.markers)) {
		mutations = append(mutations, &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: marker, Value: []byte(id)})
	}
	return append(mutations, r.effects...)
}

// holdUnclaimed makes the commit depend on there being none of the markers.
func (i *importer) holdUnclaimed(ctx context.Context, reviews *reviewed) error {
	for marker, run := range reviews.markers {
		i.dependOn(keys.Context(marker))
		found, err := readMarker(ctx, i.base, marker)
		if err != nil {
			return err
		} else if by := found.GetContent(); len(by) > 0 {
			return alreadyLanded{run, string(by)}
		}
	}
	return reviews.refusal
}

func readMarker(ctx context.Context, s storeclient.Snapshot, marker string) (*pb.Entry, error) {
	found, err := patiently(ctx, func(ctx context.Context) ([]*pb.Entry, error) { return s.ContextEntries(ctx, []string{marker}) })
	if err != nil {
		return nil, err
	}
	return found[0], nil
}
