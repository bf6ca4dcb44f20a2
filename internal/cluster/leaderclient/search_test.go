package leaderclient

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The gateway goes on answering pings, so its connection never fails.
func TestARelayedWorkerLeavesAGatewayThatIsCutOffFromTheLeader(t *testing.T) {
	authority := must(pki.NewAuthority())
	config := &pb.Config{Epoch: 1, OmittedWorkers: directWorkers + 1}
	var cutOff atomic.Value
	var listeners []net.Listener
	for _, name := range []string{"g1", "g2"} {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		listeners, config.Nodes = append(listeners, listener), append(config.Nodes, &pb.Node{Name: name, Role: identity.Gateway, Address: listener.Addr().String()})
	}
	for i, gateway := range config.Nodes {
		server := rpc.NewServer(must(must(authority.Issue(gateway.Name, identity.Gateway, "")).Mutual()))
		Sequence.HandleAsync(server, func(_ *pb.Request, reply func(*pb.Response, error)) {
			if cutOff.Load() != gateway.Address {
				reply(&pb.Response{Config: config}, nil)
			}
		})
		go server.Serve(t.Context(), listeners[i])
	}
	worker := must(node.Open(identity.Settings{
		Member:      identity.Member{Name: "w", Role: identity.Worker},
		Credentials: must(authority.Issue("w", identity.Worker, "")), Sequencers: []identity.Member{{Address: config.Nodes[0].Address}},
	}, t.TempDir(), slog.New(slog.DiscardHandler)))
	defer worker.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	l := Start(ctx, worker, func(beat *pb.Heartbeat) { beat.Ready = true })
	must(l.ConfigAtLeast(ctx, 1))
	own := l.gateways()[0]
	for l.Leader() != own && ctx.Err() == nil {
		time.Sleep(retryDelay)
	}

	cutOff.Store(own)
	start := time.Now()
	if _, err := l.Call(ctx, getHead); err != nil {
		t.Fatal(err)
	}
	t.Logf("it moved in %v", time.Since(start))
}
