package ledger

import "github.com/branchyard/branchyard/internal/workspace/pb"

// A slab allocates many values at once. One that is kept keeps them all, so it is for those that end with their batch.
type slab[T any] struct{ rest []T }

func (s *slab[T]) next() *T {
	if len(s.rest) == 0 {
		s.rest = make([]T, 64)
	}
	next := &s.rest[0]
	s.rest = s.rest[1:]
	return next
}

// slabs has the messages that nearly every run needs.
type slabs struct {
	responses     slab[pb.Response]
	starts        slab[pb.Start]
	records       slab[pb.Record]
	acceptedKinds slab[pb.Record_Accepted]
	endKinds      slab[pb.Record_End]
	ends          slab[pb.End]
}
