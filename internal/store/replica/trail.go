package replica

import (
	"encoding/binary"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// maxTrail bounds a trail, and so a reply. A caller that is further behind reads the file whole.
const maxTrail = 4 * storeapi.PageSize

// A trail is a merged file's latest edits, as an EditsReply holds them. Every worker that uses
// a hot file asks for every edit, so each is read from the rows and encoded only once.
type trail struct {
	base, after uint64 // the file's base version, and how many of its edits come before these
	ends        []int  // of each edit in data
	data        []byte // only ever appended to
}

func (t *trail) through() uint64 { return t.after + uint64(len(t.ends)) }

// offset returns where the edits start that follow a number of them.
func (t *trail) offset(edits uint64) int {
	if edits == t.after {
		return 0
	}
	return t.ends[edits-t.after-1]
}

// Edits answers an EditsRequest.
func (r *Replica) Edits(request *pb.EditsRequest) (*pb.EditsReply, error) {
	reply := &pb.EditsReply{}
	return reply, r.reading(keys.ShardOfPath(request.Path, len(r.shards)), anyAge, request.Version, func(s *shard) error {
		b := r.merged.buildsOf(request.Path, request.Size)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		t := b.trail
		if t.base != request.BaseVersion || request.After < t.after || request.After > t.through() {
			t = trail{base: request.BaseVersion, after: request.After}
		}
		err := r.extend(s, &t, request)
		if err != nil || t.through() < request.Through || request.Through < request.After {
			return err
		}
		reply.Edits = t.data[t.offset(request.After):t.offset(request.Through)]
		if t.supersede(&b.trail) {
			b.trail = t.newest(min(maxTrail, int(request.Size)))
		}
		return nil
	})
}

// supersede reports whether t should replace the kept trail, and if so gives it any later edits of that.
// A request that comes late must not cost the others the edits that they are about to ask for.
func (t *trail) supersede(kept *trail) bool {
	if t.base != kept.base {
		return t.base > kept.base
	} else if t.through() < kept.after {
		return false
	}
	for next := t.through(); next < kept.through(); next++ {
		t.data = append(t.data, kept.data[kept.offset(next):kept.offset(next+1)]...)
		t.ends = append(t.ends, len(t.data))
	}
	return true
}

// extend takes a trail up to a request's last edit, unless some have been collected or they are too large.
func (r *Replica) extend(s *shard, t *trail, request *pb.EditsRequest) error {
	if t.through() >= request.Through {
		return nil
	}
	var edits []*pb.Edit
	next, size := request.Through, len(t.data)-t.offset(request.After)
	err := r.changes(s, groupKey(s.number, pb.Space_PATHS, request.Path, false), request.Version, func(row *change) bool {
		if row.Edit == nil || row.Entry.Edits != next || row.Entry.BaseVersion != t.base {
			return false
		}
		for i, splice := range row.Edit.Splices {
			row.Edit.Splices[i] = &pb.Splice{Offset: splice.Offset, Remove: splice.Remove, Insert: splice.Insert, AtEnd: splice.AtEnd}
		}
		edits, size, next = append(edits, row.Edit), size+row.Edit.SizeVT(), next-1
		return next > t.through() && size <= maxTrail
	})
	if err != nil || next > t.through() {
		return err
	}
	for _, e := range slices.Backward(edits) {
		encoded, _ := e.MarshalVT() // It cannot fail: the generated code checks nothing.
		t.data = append(binary.AppendUvarint(t.data, uint64(len(encoded))), encoded...)
		t.ends = append(t.ends, len(t.data))
	}
	return nil
}

// newest returns the trail, or if it has more than some bytes, a copy of about the later half of those.
func (t *trail) newest(bytes int) trail {
	if len(t.data) <= bytes {
		return *t
	}
	last, _ := slices.BinarySearch(t.ends, len(t.data)-bytes/2)
	cut := t.ends[last]
	kept := trail{t.base, t.after + uint64(last) + 1, slices.Clone(t.ends[last+1:]), slices.Clone(t.data[cut:])}
	for i := range kept.ends {
		kept.ends[i] -= cut
	}
	return kept
}
