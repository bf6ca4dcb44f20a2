package dispatch

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Restarts
//
// A run's spec is not in the log, so only a gateway that has the request can start it again once its worker is lost. That
// is the one that placed it, and any to which its client sent it again. The log has a digest of the request, so that another
// request under the same id never takes the run over.

// Digest is zero for a request that must not start twice.
func Digest(request *pb.Execute) uint64 {
	if request.Spec.MaxAttempts == 1 || request.Spec.Open { // only its caller knows what an open branch did
		return 0
	}
	named := pb.Execute{Spec: request.Spec, Operator: request.Operator}
	buffer := digestBuffers.Get().(*[]byte)
	defer digestBuffers.Put(buffer)
	size := named.SizeVT()
	*buffer = slices.Grow((*buffer)[:0], size)
	encoded := (*buffer)[:size]
	_, _ = named.MarshalToSizedBufferVT(encoded) // it has no field that can fail
	sum := sha256.Sum256(encoded)
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

var digestBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Kept returns what a restart needs of a request.
func Kept(request *pb.Execute) *pb.Execute {
	return &pb.Execute{
		Spec: request.Spec, Operator: request.Operator, Reviewed: request.Reviewed, Digest: request.Digest,
		Restored: request.Restored,
	}
}

// StandBy waits until the run has ended, or this request could no longer start it again. If it loses its worker
// meanwhile, StandBy sends it to another, and returns that one's answer if it has the receipt. Call Resolve first.
func (r *Run) StandBy(ctx context.Context) (*pb.Executed, error) {
	spec := r.Request.Spec
	for r.Request.Digest != 0 {
		response, err := r.Ask(ctx, &pb.Request{Tenant: spec.Tenant, Call: &pb.Request_AwaitLoss{AwaitLoss: &pb.AwaitLoss{Run: spec.Id, Digest: r.Request.Digest}}})
		if err != nil || response.Status == pb.Response_ENDED || response.Status == pb.Response_DUPLICATE {
			return nil, err
		} else if response.Status != pb.Response_OK {
			if err := r.waitAtWorker(ctx, spec.Tenant, spec.Id); err != nil {
				return nil, err
			}
			continue
		}
		// The leader ends a run that nobody takes, so whatever fails here is tried again.
		restart := Kept(&r.Request)
		restart.AbsentAtIndex, restart.Restart, restart.LostWorker = response.Index, true, response.LostWorker
		if executed, _ := r.Sender.Send(ctx, restart); executed.GetReceipt() != nil {
			return executed, nil
		}
	}
	return nil, nil
}
