package store

import (
	"time"

	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// newScanners returns readers for scans alone. They take half of the cores at most, so no other read waits behind one.
func newScanners(s *server) *readers {
	scanners := newReaders(s)
	scanners.limit, scanners.wanted = max(1, goruntime.Cores/2), s.readers.wanted
	return scanners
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
