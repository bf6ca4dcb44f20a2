package store

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/branchyard/branchyard/internal/fair"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/replica"
	"github.com/branchyard/branchyard/internal/storeapi"
	"github.com/branchyard/branchyard/internal/wire"
)

const (
	// A read waits for its version for starvedAfter before the feed is doubted, and then fails at readPatience.
	starvedAfter = 100 * time.Millisecond
	readPatience = time.Second
)

func (s *server) handle() {
	s.reads = fair.NewGate(2*runtime.GOMAXPROCS(0), fair.Options{FIFO: s.node.Settings.FIFO})
	serve(s, storeapi.Lookup, (*replica.Replica).Lookup)
	serve(s, storeapi.List, (*replica.Replica).List)
	serve(s, storeapi.Read, (*replica.Replica).Read)
	serve(s, storeapi.Versions, (*replica.Replica).Versions)
	serve(s, storeapi.Messages, (*replica.Replica).Messages)
	serve(s, storeapi.Receipt, (*replica.Replica).Receipt)
	serve(s, storeapi.History, (*replica.Replica).History)
	serve(s, storeapi.Chunk, (*replica.Replica).Chunk)
	serve(s, storeapi.Audit, (*replica.Replica).Audit)
	serve(s, storeapi.State, (*replica.Replica).State)
	serve(s, storeapi.Fetch, (*replica.Replica).Fetch)
	serve(s, storeapi.Copy, func(r *replica.Replica, request *pb.CopyRequest) (*pb.CopyReply, error) {
		s.copiedAt.Store(time.Now().UnixNano())
		return r.Copy(request)
	})
	storeapi.Stage.HandleAsync(s.node.Server, s.stager.add)
}

// serve answers a read in its tenant's turn, and again whenever the replica moves while it is behind.
// Tenants are charged the microseconds that their reads take. Calls between stores name no tenant, and go first.
func serve[Request, Reply any](s *server, method wire.Method[Request, Reply], read func(*replica.Replica, *Request) (*Reply, error)) {
	const usualCost = 20
	seconds := s.metrics.callSeconds.WithLabelValues(method.Name)
	method.Handle(s.node.Server, func(ctx context.Context, request *Request) (reply *Reply, err error) {
		tenant := fair.Cluster
		if charged, ok := any(request).(interface{ GetTenant() string }); ok {
			tenant = charged.GetTenant()
		}
		arrived := time.Now()
		defer func() { seconds.Observe(time.Since(arrived).Seconds()) }()
		var doubt <-chan time.Time
		for starved := false; ; {
			moved := s.applied.next()
			if err := s.reads.Acquire(ctx, tenant, usualCost); err != nil {
				return nil, err
			}
			started := time.Now()
			err = s.with(func(r *replica.Replica) (err error) {
				reply, err = read(r, request)
				return err
			})
			if cost := uint64(time.Since(started).Microseconds()); cost > usualCost {
				s.reads.Charge(tenant, cost-usualCost)
			}
			s.reads.Release()
			// A shard that will not be there soon sends the caller elsewhere at once.
			if behind, ok := errors.AsType[replica.BehindError](err); !ok || !s.shards[behind.Shard].current.Load() || s.halted() {
				return reply, err
			}
			if doubt == nil {
				doubt = time.After(starvedAfter)
			}
			select {
			case <-moved:
			case <-doubt:
				if starved {
					return nil, err
				}
				s.starved.Store(true)
				starved, doubt = true, time.After(readPatience-starvedAfter)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	})
}
