package store

import (
	"time"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// urgentPieces is the most in a fetch that goes ahead of copies. A peer that lacks a few bodies cannot apply the log without them.
const urgentPieces = 16

// serveCopies answers those who copy a shard, on goroutines of their own.
func (s *server) serveCopies() {
	fetch := plain((*replica.Replica).Fetch)
	urgent, bulk := queuer(s, storeapi.Fetch, fetch), queuerOn(s.copiers, storeapi.Fetch, fetch)
	storeapi.Fetch.HandleAsync(s.node.Server, func(request *pb.Pieces, reply func(*pb.Pieces, error)) {
		if len(request.Pieces) <= urgentPieces {
			urgent(request, reply, false)
		} else {
			bulk(request, reply, false)
		}
	})
	pages := queuerOn(s.copiers, storeapi.Copy, plain(func(r *replica.Replica, request *pb.CopyRequest) (*pb.CopyReply, error) {
		page, err := r.Copy(request)
		if err == nil {
			s.shards[request.Shard].copiedAt.Store(time.Now().UnixNano())
			page.Rest = s.throttle.notePage(time.Now())
		}
		return page, err
	}))
	storeapi.Copy.HandleAsync(s.node.Server, func(request *pb.CopyRequest, reply func(*pb.CopyReply, error)) { pages(request, reply, false) })
}
