package rider

import (
	"context"
	"slices"

	"github.com/branchyard/branchyard/internal/worker/searchers"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

// TakeSearches comes before a check with others' changes. It reports whether its passengers' searches all hold at their
// places. If not, the batch has ended.
func (r *Rider) TakeSearches(ctx context.Context, source search.Source) bool {
	if r.searches = nil; len(r.ahead.Passengers) == 0 || r.ahead.Misfit {
		return true
	}
	isEdit := func(m *pb.Mutation) bool { return m.Op == pb.Mutation_EDIT_FILE }
	own := &pb.Cargo{Mutations: append(slices.DeleteFunc(slices.Clone(r.cargo.GetMutations()), isEdit), r.ahead.Own.GetMutations()...)}
	r.searches, r.standing.Named = searchers.New(ctx, source, r.ahead.Version, slices.Concat(r.ahead.Cargoes, []*pb.Cargo{own}, r.ahead.Passengers))
	if r.cargo == nil || len(r.standing.Named) > 0 {
		r.Ended(nil, pb.Turn_MISFIT, "")
	}
	return r.ahead != nil
}

// Searched adds the passengers' searches to what a commit says of the run's own.
func (r *Rider) Searched(own *pb.Searched) *pb.Searched { return r.searches.Widen(own) }

// FollowSearches reports whether the passengers' searches still hold at a version. If not, the batch must end as a misfit.
func (r *Rider) FollowSearches(ctx context.Context, version uint64) bool {
	r.standing.Named = r.searches.Follow(ctx, version)
	return len(r.standing.Named) == 0
}
