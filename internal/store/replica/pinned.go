package replica

import (
	"errors"
	"strings"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// isPinned reports whether a run's output is a part of an image, which outlasts the horizon. Such a run's id lies just
// under a context key of the same shard, which its own commit set. Once that names another run, it never names this one.
// So it is enough to look at the horizon, and a reader of any version since may need the part.
func (r *Replica) isPinned(s *shard, end *pb.End) (bool, error) {
	key := keys.Parent(end.Receipt.GetId())
	if !strings.HasPrefix(key, keys.ImagePrefix) || keys.ShardOfName(key, len(r.shards)) != int(s.number) {
		return false, nil
	}
	reply, err := r.Lookup(&pb.LookupRequest{
		Space: pb.Space_CONTEXT, Version: s.at.Load().horizon, Names: []string{strings.Clone(key)}, Content: true,
	})
	if errors.Is(err, storeapi.ErrCollected) { // the horizon has just moved
		return r.isPinned(s, end)
	} else if err != nil {
		return false, err
	}
	entry, part := &pb.Entry{}, &pb.StoredPart{}
	if err := entry.UnmarshalVT(reply.Entries[0]); err != nil {
		return false, err
	}
	// Anyone can choose an id under a key that holds something else.
	return part.UnmarshalVT(entry.Content) == nil && part.Body.GetSerial() == end.Serial, nil
}
