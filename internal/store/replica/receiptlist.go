package replica

import (
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// keptRows bounds the receipts that one request visits.
const keptRows = 4096

// Kept answers a KeptRequest.
func (r *Replica) Kept(request *pb.KeptRequest) (*pb.KeptReply, error) {
	s, at, err := r.held(request.Shard)
	if err != nil {
		return nil, err
	}
	if at.index < request.Index {
		return nil, BehindError{s.number}
	}
	if err := r.settle(s); err != nil {
		return nil, err
	}
	reply, visited := &pb.KeptReply{}, 0
	prefix, first := receiptKey(s.number, request.Prefix), receiptKey(s.number, request.First)
	err = r.scanPrefix(prefix, first, func(key, value []byte) (bool, error) {
		run := string(key[tablePrefix:])
		if visited++; visited > keptRows {
			reply.Next = run
			return false, nil
		}
		var end pb.End
		err := end.UnmarshalVTUnsafe(value)
		if end.KeptChanges != nil && end.Head <= request.Version {
			reply.Runs = append(reply.Runs, run)
		}
		return true, err
	})
	if !s.at.Load().sameTenure(at) {
		return nil, ErrNotHeld
	}
	return reply, err
}
