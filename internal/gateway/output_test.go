package gateway

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A request may repeat the id of another tenant's run, and be given to the worker that has that run.
func TestOutputFromTheWorkerThatWasGivenARunIsOnlyForItsTenant(t *testing.T) {
	secret := []*pb.Output_Frame{{Data: []byte("secret")}}
	for name, c := range map[string]struct {
		output     *pb.Output
		asksLeader bool
	}{
		"its own":                      {&pb.Output{Tenant: "blue", Done: true}, false},
		"still queued":                 {&pb.Output{Unknown: true}, false},
		"another tenant's":             {&pb.Output{Tenant: "red", Frames: secret}, true},
		"from a worker of release 0.3": {&pb.Output{Frames: secret}, true},
	} {
		peers, address := serveOnLoopback(t, identity.Worker, func(server *rpc.Server) {
			workerapi.Tail.Handle(server, func(context.Context, *pb.Tail) (*pb.Output, error) { return c.output, nil })
		})
		o := &outputStream{caller: &caller{tenant: "blue"}, id: "run", placed: new(atomic.Pointer[rpc.Client])}
		o.placed.Store(peers.To(address))
		if asksLeader := !o.tailPlaced(t.Context()); asksLeader != c.asksLeader || o.next > 0 {
			t.Errorf("%s: it sent %d frames, and asks the leader: %v", name, o.next, asksLeader)
		}
	}
}
