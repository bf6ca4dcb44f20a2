package store

import (
	"time"

	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// newBulkReaders returns readers for scans alone, or for copies. They take half of the cores at most, so no other read waits behind one.
func newBulkReaders(s *server) *readers {
	bulk := newReaders(s)
	bulk.limit, bulk.wanted = max(1, goruntime.Cores/2), s.readers.wanted
	return bulk
}

func (s *server) serveScans() {
	queue := queuerOn(s.scanners, storeapi.Scan, plain(func(r *replica.Replica, request *pb.ScanRequest) (*pb.ScanReply, error) {
		start := time.Now()
		reply, err := r.Scan(request)
		if err == nil {
			reply.WorkUs = uint64(time.Since(start).Microseconds())
		}
		return reply, err
	}))
	storeapi.Scan.HandleAsync(s.node.Server, func(request *pb.ScanRequest, reply func(*pb.ScanReply, error)) { queue(request, reply, false) })
}
