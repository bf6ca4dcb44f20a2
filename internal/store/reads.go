package store

import (
	"bytes"
	"strings"
	"time"

	"github.com/branchyard/branchyard/internal/base/fairqueue"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// briefNames is the most names in a lookup that counts as brief.
const briefNames = 64

func (s *server) handle() {
	s.node.Server.DropsReplies = true
	s.serveLookups()
	s.serveReceipts()
	s.serveScans()
	serve(s, storeapi.List, (*replica.Replica).List)
	serve(s, storeapi.Read, (*replica.Replica).Read)
	serve(s, storeapi.Versions, (*replica.Replica).Versions)
	serve(s, storeapi.Edits, (*replica.Replica).Edits)
	serve(s, storeapi.Messages, (*replica.Replica).Messages)
	serve(s, storeapi.Kept, (*replica.Replica).Kept)
	serve(s, storeapi.Ended, (*replica.Replica).Ended)
	serve(s, storeapi.History, (*replica.Replica).History)
	serve(s, storeapi.Blocks, (*replica.Replica).Blocks)
	serve(s, storeapi.Chunk, (*replica.Replica).Chunk)
	serve(s, storeapi.Inline, (*replica.Replica).Inline)
	serve(s, storeapi.Audit, (*replica.Replica).Audit)
	serve(s, storeapi.State, (*replica.Replica).State)
	s.serveCopies()
	s.stager.handle()
}

// An answerer makes the reply to a read. The reply may point into the scratch.
type answerer[Request, Reply any] func(*replica.Replica, *replica.Scratch, *Request) (*Reply, error)

// queuer returns a function that gives a method's calls to the readers. Calls between stores name no tenant, and go first.
func queuer[Request, Reply any](s *server, method rpc.Method[Request, Reply], answer answerer[Request, Reply]) func(*Request, func(*Reply, error), bool) {
	return queuerOn(s.readers, method, answer)
}

func queuerOn[Request, Reply any](on *readers, method rpc.Method[Request, Reply], answer answerer[Request, Reply]) func(*Request, func(*Reply, error), bool) {
	seconds := on.server.metrics.callSeconds.WithLabelValues(method.Name)
	return func(request *Request, reply func(*Reply, error), brief bool) {
		call := &read{tenant: fairqueue.Cluster, brief: brief, arrived: time.Now(), seconds: seconds, fail: func(err error) { reply(nil, err) }}
		if charged, ok := any(request).(interface{ GetTenant() string }); ok {
			call.tenant = charged.GetTenant()
		}
		switch request := any(request).(type) {
		case *pb.ReadRequest:
			call.file = request.Path
		case *pb.EditsRequest:
			call.file = request.Path
		}
		call.try = func(r *replica.Replica, scratch *replica.Scratch) error {
			answered, err := answer(r, scratch, request)
			if err == nil {
				reply(answered, nil)
			}
			return err
		}
		on.add(call)
	}
}

func plain[Request, Reply any](answer func(*replica.Replica, *Request) (*Reply, error)) answerer[Request, Reply] {
	return func(r *replica.Replica, _ *replica.Scratch, request *Request) (*Reply, error) {
		return answer(r, request)
	}
}

// serve is for reads that may take long.
func serve[Request, Reply any](s *server, method rpc.Method[Request, Reply], answer func(*replica.Replica, *Request) (*Reply, error)) {
	queue := queuer(s, method, plain(answer))
	method.HandleAsync(s.node.Server, func(request *Request, reply func(*Reply, error)) { queue(request, reply, false) })
}

// A lookupRequest decodes with two allocations for all its names.
type lookupRequest struct{ pb.LookupRequest }

func (r *lookupRequest) UnmarshalVT(frame []byte) error {
	const usualName = 16 // bytes, at least
	r.Names = make([]string, 0, min(len(frame)/usualName, briefNames))
	err := r.UnmarshalVTUnsafe(bytes.Clone(frame))
	r.Tenant = strings.Clone(r.Tenant)
	return err
}

func (s *server) serveLookups() {
	method := rpc.Method[lookupRequest, pb.LookupReply](storeapi.Lookup)
	queue := queuer(s, method, func(r *replica.Replica, scratch *replica.Scratch, request *lookupRequest) (*pb.LookupReply, error) {
		return r.LookupWith(scratch, &request.LookupRequest)
	})
	method.HandleAsync(s.node.Server, func(request *lookupRequest, reply func(*pb.LookupReply, error)) {
		queue(request, reply, len(request.Names) <= briefNames)
	})
}

// serveReceipts answers for a new run at once, since that costs less than queueing the call would.
func (s *server) serveReceipts() {
	braked := func(reply *pb.ReceiptReply, err error) (*pb.ReceiptReply, error) {
		// A store whose disk is full applies nothing, and the leader refuses new runs with that reason.
		if err == nil && reply.End == nil && !s.halted() && !s.brake.pass(reply.Index, time.Now()) {
			return nil, errBraking
		}
		return reply, err
	}
	queue := queuer(s, storeapi.Receipt, func(r *replica.Replica, _ *replica.Scratch, request *pb.ReceiptRequest) (*pb.ReceiptReply, error) {
		return braked(r.Receipt(request))
	})
	unbraked := queuer(s, storeapi.Receipt, plain((*replica.Replica).Receipt))
	storeapi.Receipt.HandleAsync(s.node.Server, func(request *pb.ReceiptRequest, reply func(*pb.ReceiptReply, error)) {
		shard, diverged := keys.ShardOfName(request.Run, len(s.shards)), false
		var none *pb.ReceiptReply
		_ = s.with(func(r *replica.Replica) error {
			none, diverged = r.NoReceipt(request), r.HasDiverged(shard)
			return nil
		})
		switch caughtUp := s.warmed.Load() && s.shards[shard].current.Load(); {
		case diverged: // the leader refuses new runs, and a backup needs the receipts of images
			unbraked(request, reply, true)
		case !caughtUp && !s.halted():
			reply(nil, errBraking)
		case none != nil:
			reply(braked(none, nil))
		default:
			queue(request, reply, true)
		}
	})
}
