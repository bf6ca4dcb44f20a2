package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	incarnation = 1
	// retryDelay paces calls while there is no leader, as in package leaderclient.
	retryDelay = 20 * time.Millisecond
)

// A fleet is the nodes that are played. They reach the leader through one connection for each gateway.
type fleet struct {
	trial
	ctx  context.Context
	fail context.CancelCauseFunc

	settings identity.Settings
	tls      *tls.Config
	pools    []*rpc.Pool // the gateways', and then the stores'
	leader   atomic.Int32
	index    atomic.Uint64 // about the newest that a reply has named
	lockfile atomic.Uint64 // about its newest version
	meter    meter

	mutex sync.Mutex
	held  map[int][]func() // the calls that wait for a leader to be found, by gateway. It is nil unless one is sought
}

func newFleet(ctx context.Context, t trial, settings identity.Settings) (f *fleet, err error) {
	f = &fleet{trial: t, settings: settings}
	if f.tls, err = settings.Credentials.Mutual(); err != nil {
		return nil, err
	}
	f.ctx, f.fail = context.WithCancelCause(ctx)
	for range t.gateways + t.stores {
		f.pools = append(f.pools, rpc.NewPool(f.tls, nil))
	}
	go f.watchLeader()
	return f, nil
}

func (f *fleet) stop() {
	f.fail(nil)
	for _, pool := range f.pools {
		pool.Close()
	}
}

func (f *fleet) files() int64 { return int64(500 * f.rate) }

// send calls done with the leader's answer, on a connection's reader. It never does once the trial has ended.
func (f *fleet) send(way int, request *pb.Request, done func(*pb.Response)) {
	gateway, leader := way%f.gateways, f.leader.Load()
	leaderclient.Sequence.Go(f.client(gateway, leader), request, func(response *pb.Response, err error) {
		switch {
		case (err != nil || response.Status == pb.Response_NOT_LEADER) && leader != f.leader.Load():
			f.send(way, request, done)
		case err != nil || response.Status == pb.Response_NOT_LEADER:
			f.hold(gateway, func() { f.send(way, request, done) })
		case response.Status == pb.Response_INVALID:
			f.fail(errors.New(response.Error))
		case response.Status == pb.Response_WAITING:
			f.send(way, request, done)
		default:
			if response.Index > f.index.Load() {
				f.index.Store(response.Index)
			}
			done(response)
		}
	})
}

// ask returns an empty response once the trial has ended.
func (f *fleet) ask(way int, request *pb.Request) *pb.Response {
	answer := make(chan *pb.Response, 1)
	f.send(way, request, func(response *pb.Response) { answer <- response })
	select {
	case response := <-answer:
		return response
	case <-f.ctx.Done():
		return &pb.Response{}
	}
}

// assemble registers the tenants and the nodes, and loads the workspace.
func (f *fleet) assemble() (stores []*store) {
	for i, name := range tenants {
		tenant := &api.Tenant{Name: name, Weight: weightOf(i), MaxLiveRuns: 1 << 30}
		f.ask(0, &pb.Request{Call: &pb.Request_Configure{Configure: &pb.Configure{SetTenant: tenant}}})
	}
	var registered sync.WaitGroup
	registered.Add(f.stores + f.workers)
	for number := range f.stores {
		s := &store{fleet: f, number: number, pool: f.pools[f.gateways+number]}
		stores = append(stores, s)
		go s.beat(sync.OnceFunc(registered.Done))
		go s.follow()
	}
	for number := range f.workers {
		go f.beatAsWorker(number, sync.OnceFunc(registered.Done))
	}
	registered.Wait()
	for number := range f.gateways {
		go f.followChanges(number)
	}
	f.load()
	return stores
}

func nameOf(role string, number int) string { return fmt.Sprint(role, "-", number+1) }

// node describes one whose address nobody calls.
func (f *fleet) node(role string, number int) *pb.Node {
	return &pb.Node{
		Name: nameOf(role, number), Role: role, Incarnation: incarnation, KnowsTrust: true, Release: upgrade.This, Cores: 1,
		Address: nameOf(role, number) + ".invalid:7400", Zone: nameOf("zone", number%3), Generation: f.settings.Credentials.Generation(),
	}
}

func (f *fleet) beatAsWorker(number int, registered func()) {
	defer registered()
	node := f.node(identity.Worker, number)
	for turn, rest := 0, leaderclient.Interval*time.Duration(number)/time.Duration(f.workers); sleep.For(f.ctx, rest); turn, rest = turn+1, leaderclient.Interval {
		beat := &pb.Heartbeat{Node: node, First: turn == 0, WholeUse: turn == 0, Ready: true, ConfigEpoch: math.MaxInt64}
		for i := range 16 {
			tenant := tenants[(number+turn+i)%len(tenants)]
			beat.Use = append(beat.Use, &pb.TenantUse{Tenant: tenant, CpuUs: uint64(5000 * turn)})
			beat.Demands = append(beat.Demands, &pb.Demand{Tenant: tenant, WorkUs: 5000})
		}
		f.ask(number, &pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: beat}})
		registered()
	}
}

func (f *fleet) followChanges(gateway int) {
	for after := uint64(0); sleep.For(f.ctx, 100*time.Millisecond); {
		changes := f.ask(gateway, &pb.Request{Call: &pb.Request_GetChanges{GetChanges: &pb.GetChanges{AfterIndex: after}}}).Changes
		if len(changes) > 0 {
			after = changes[len(changes)-1].Index
		}
	}
}

// load imports one file for each directory, which gives the ledger its true size.
func (f *fleet) load() {
	accept := &pb.Accept{Run: "import", Node: nameOf(identity.Worker, 0), Incarnation: incarnation, AbsentAtIndex: f.index.Load()}
	start := f.ask(0, &pb.Request{Call: &pb.Request_Accept{Accept: accept}})
	if start.Start == nil {
		f.fail(fmt.Errorf("the import was not accepted: %v", start))
		return
	}
	attempt, commit := &pb.Attempt{Run: "import", Serial: start.Start.Serial, Number: 1, Incarnation: incarnation}, &pb.Commit{Fork: start.Head}
	for file := int64(0); file < f.files(); commit.Chunks++ {
		chunk := &pb.AddChunk{Number: commit.Chunks}
		for ; file < f.files() && len(chunk.Mutations) < 10_000; file += perDir {
			chunk.Mutations = append(chunk.Mutations, &pb.Mutation{Key: tree.Path(file), Creates: true, Body: &pb.Body{}})
		}
		f.ask(0, &pb.Request{Attempt: attempt, Call: &pb.Request_AddChunk{AddChunk: chunk}})
	}
	if end := f.ask(0, &pb.Request{Attempt: attempt, Call: &pb.Request_Submit{Submit: &pb.Submit{Commit: commit}}}); end.Status != pb.Response_ENDED {
		f.fail(fmt.Errorf("the import failed: %v", end))
	}
}
