package lifecycle

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Families
//
// A run that takes a snapshot, the runs that start from it, and those that start from theirs, are one family. Any two
// of them may hold the same effects, so at most one lands. Each commit of a family reads that the family's marker is
// missing, and sets it. The marker is added to the commit and is no part of the branch, so no repair can drop it.

// A family is a run's name for its own, once it has one. It is safe for concurrent use.
type family struct {
	name atomic.Pointer[string]
	// logged says that the leader has one of the run's snapshots, from which a restart would learn the name.
	logged atomic.Bool
}

func (f *family) String() string { return *cmp.Or(f.name.Load(), &noFamily) }

var noFamily string

// join gives the family a name, unless it has one or the name is empty.
func (f *family) join(name string) {
	if name != "" {
		f.name.CompareAndSwap(nil, new(name))
	}
}

// withoutMarker leaves the family's marker out of a conflict. It is stale there if a landing has been reverted.
func (f *family) withoutMarker(stale []*pb.Stale) []*pb.Stale {
	marker := keys.Context(access.FamilyMarker(f.String()))
	return slices.DeleteFunc(stale, func(s *pb.Stale) bool { return s.Key == marker })
}

// checkNotLanded ends the run if another of its family had landed by a version.
func (s *session) checkNotLanded(version uint64) error {
	name := s.family.String()
	if name == "" {
		return nil
	}
	by, found, err := s.host.Stores.At(s.spec.Tenant, version).ContextGet(s.Run.ctx, access.FamilyMarker(name))
	if found {
		return builtin.FamilyLanded(string(by))
	}
	return err
}

// claimFamily makes a commit the only one of the run's family.
func (s *session) claimFamily(commit *pb.Commit) error {
	name := s.family.String()
	if name == "" {
		return nil
	}
	marker := &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: access.FamilyMarker(name), Value: []byte(s.spec.Id)}
	commit.Reads = append(slices.Clip(commit.Reads), keys.Context(marker.Key))
	commit.Mutations = append(slices.Clip(commit.Mutations), marker)
	return s.checkNotLanded(commit.Fork)
}
