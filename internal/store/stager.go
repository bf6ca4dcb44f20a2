package store

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/base/batching"
	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/base/fairqueue"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// groupBytes bounds one write, so that a small body never waits long behind large ones.
	groupBytes = 4 << 20
	// Past crowdedBytes of waiting pieces a tenant may add only up to its own tenantBytes, and past maxBytes nobody may.
	crowdedBytes, tenantBytes, maxBytes = 256 << 20, 16 << 20, 1 << 30
)

var errCrowded = errors.New("the store has too much waiting to be staged")

// A stager syncs whatever has arrived during the previous sync as one group, taking from tenants in fair order.
type stager struct {
	server *server
	wake   chan struct{}
	synced signal
	blame  blame

	mutex    sync.Mutex
	queue    *fairqueue.Queue[stageCall]
	open     bool
	waiting  int            // bytes
	byTenant map[string]int // bytes, of the tenants that have any
}

type stageCall struct {
	pieces  []*pb.Piece
	size    int
	arrived time.Time
	buffer  *[]byte // holds the pieces' data
	answer  func(*pb.StageReply, error)
}

// reply is the last use of the call's pieces.
func (c stageCall) reply(reply *pb.StageReply, err error) {
	c.answer(reply, err)
	stageBuffers.Put(c.buffer)
}

var stageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A stageRequest decodes into a buffer that is used again. Bodies would otherwise be most of a store's garbage.
type stageRequest struct {
	pb.StageRequest
	buffer *[]byte
}

func (r *stageRequest) UnmarshalVT(frame []byte) error {
	r.buffer = stageBuffers.Get().(*[]byte)
	*r.buffer = append((*r.buffer)[:0], frame...)
	const usualPieces = 4
	r.Pieces = make([]*pb.Piece, 0, usualPieces)
	err := r.UnmarshalVTUnsafe(*r.buffer)
	r.Tenant = strings.Clone(r.Tenant)
	return err
}

func newStager(s *server) *stager {
	queue := fairqueue.NewQueue[stageCall](fairqueue.Options{FIFO: s.node.Settings.FIFO})
	return &stager{server: s, wake: make(chan struct{}, 1), queue: queue, byTenant: map[string]int{}}
}

func (s *stager) setWeight(tenant string, weight uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue.SetWeight(tenant, weight)
}

func (s *stager) handle() {
	rpc.Method[stageRequest, pb.StageReply](storeapi.Stage).HandleAsync(s.server.node.Server, s.add)
}

func (s *stager) add(request *stageRequest, reply func(*pb.StageReply, error)) {
	call := stageCall{pieces: request.Pieces, arrived: time.Now(), buffer: request.buffer, answer: reply}
	if earlier := request.EarlierBytes; earlier > 0 && len(request.Pieces) > 0 {
		serial := request.Pieces[0].Serial
		call.answer = func(staged *pb.StageReply, err error) {
			if errors.Is(err, errDiskFull) {
				if lacking, known := s.server.lacking(); known {
					err = s.blame.refuse(serial, earlier, lacking, time.Now())
				}
			}
			reply(staged, err)
		}
	}
	for _, piece := range request.Pieces {
		const overhead = 256
		call.size += overhead + len(piece.Data)
	}
	if err := s.push(request.Tenant, call); err != nil {
		call.reply(nil, err)
		return
	}
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *stager) push(tenant string, call stageCall) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case !s.open:
		return errClosed
	case s.server.room() == disk.Full:
		return errDiskFull
	case s.waiting > maxBytes || s.waiting > crowdedBytes && s.byTenant[tenant] > tenantBytes:
		return errCrowded
	}
	if err := s.queue.Push(tenant, uint64(call.size), call); err != nil {
		return err
	}
	s.waiting += call.size
	s.byTenant[tenant] += call.size
	return nil
}

// take removes about limit bytes of calls, and says whether more may be added.
func (s *stager) take(calls []stageCall, limit int, open bool) []stageCall {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.open = open
	for size := 0; size < limit && s.queue.Len() > 0; {
		tenant, call, _ := s.queue.Pop()
		calls, size, s.waiting = append(calls, call), size+call.size, s.waiting-call.size
		if s.byTenant[tenant] -= call.size; s.byTenant[tenant] == 0 {
			delete(s.byTenant, tenant)
		}
	}
	return calls
}

func (s *stager) run(ctx context.Context, r *replica.Replica) {
	var calls []stageCall
	var pacer batching.Pacer
	for ctx.Err() == nil {
		pacer.Rest()
		if calls = s.take(calls[:0], groupBytes, true); len(calls) > 0 {
			pacer.Took(len(calls), batching.SyncGap)
			s.sync(r, calls)
			clear(calls)
			continue
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
		}
	}
	for _, call := range s.take(nil, 2*maxBytes, false) {
		call.reply(nil, errClosed)
	}
}

func (s *stager) sync(r *replica.Replica, calls []stageCall) {
	pieces := make([]*pb.Piece, 0, 4*len(calls))
	accepted, size := calls[:0], 0
	for _, call := range calls {
		if err := r.CheckPieces(call.pieces); err != nil {
			call.reply(nil, err)
		} else {
			accepted, pieces, size = append(accepted, call), append(pieces, call.pieces...), size+call.size
		}
	}
	if len(accepted) == 0 {
		return
	}
	s.server.fetched.noteStaging()
	reply := &pb.StageReply{Incarnation: r.Incarnation()}
	err := s.server.ifRoom(canWait, r.Stage)(pieces)
	s.server.complain("staging", err)
	s.synced.fire()
	for _, call := range accepted {
		call.reply(reply, err)
	}
	took := time.Since(accepted[0].arrived)
	s.server.throttle.observe(time.Now(), took)
	s.server.metrics.stageSeconds.Observe(took.Seconds())
	s.server.metrics.stagedBytes.Add(float64(size))
	s.server.metrics.stageSyncs.Inc()
}
