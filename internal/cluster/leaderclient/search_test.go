package leaderclient

import (
	"context"
	"log/slog"
	"net"
	"sync"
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

// relayedWorker returns a worker's link, once it goes through its own gateway of two. Each call goes to serve.
func relayedWorker(t *testing.T, serve func(gateway string, request *pb.Request, answer func())) (l *Link, own string) {
	authority := must(pki.NewAuthority())
	config := &pb.Config{Epoch: 1, OmittedWorkers: directWorkers + 1}
	var listeners []net.Listener
	for _, name := range []string{"g1", "g2"} {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		listeners, config.Nodes = append(listeners, listener), append(config.Nodes, &pb.Node{Name: name, Role: identity.Gateway, Address: listener.Addr().String()})
	}
	for i, gateway := range config.Nodes {
		server := rpc.NewServer(must(must(authority.Issue(gateway.Name, identity.Gateway, "")).Mutual()))
		Sequence.HandleAsync(server, func(request *pb.Request, reply func(*pb.Response, error)) {
			serve(gateway.Address, request, func() { reply(&pb.Response{Config: config}, nil) })
		})
		go server.Serve(t.Context(), listeners[i])
	}
	worker := must(node.Open(identity.Settings{
		Member:      identity.Member{Name: "w", Role: identity.Worker},
		Credentials: must(authority.Issue("w", identity.Worker, "")), Sequencers: []identity.Member{{Address: config.Nodes[0].Address}},
	}, t.TempDir(), slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { worker.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	l = Start(ctx, worker, func(beat *pb.Heartbeat) { beat.Ready = true })
	must(l.ConfigAtLeast(ctx, 1))
	own = l.gateways()[0]
	for l.Leader() != own && ctx.Err() == nil {
		time.Sleep(retryDelay)
	}
	return l, own
}

// The gateway goes on answering pings, so its connection never fails.
func TestARelayedWorkerLeavesAGatewayThatIsCutOffFromTheLeader(t *testing.T) {
	var cutOff atomic.Value
	l, own := relayedWorker(t, func(gateway string, _ *pb.Request, answer func()) {
		if cutOff.Load() != gateway {
			answer()
		}
	})
	cutOff.Store(own)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := l.Call(ctx, getHead); err != nil {
		t.Fatal(err)
	}
}

// The leader stalls until the worker has turned to the other gateway.
func TestASlowLeaderIsNotSentACallTwice(t *testing.T) {
	var link atomic.Pointer[Link]
	var mutex sync.Mutex
	var held []func()
	var copies int
	var slow string
	l, _ := relayedWorker(t, func(gateway string, request *pb.Request, answer func()) {
		mutex.Lock()
		defer mutex.Unlock()
		if request.GetSubmit() != nil {
			if copies++; copies == 1 {
				slow = gateway
			}
		}
		if gateway != slow {
			answer()
			return
		}
		held = append(held, answer)
		if link.Load().Leader() != slow {
			for _, answer := range held {
				answer()
			}
			slow = ""
		}
	})
	link.Store(l)
	must(l.Call(t.Context(), &pb.Request{Call: &pb.Request_Submit{Submit: &pb.Submit{}}}))
	mutex.Lock()
	defer mutex.Unlock()
	if copies != 1 {
		t.Fatalf("the leader got %d copies", copies)
	}
}

func TestOnlyAnotherSequencersAnswerProvesALeaderDeposed(t *testing.T) {
	direct, detour := func(to string) *route { return &route{leader: to} }, func(to string) *route { return &route{leader: to, detour: true} }
	for name, c := range map[string]struct {
		former, next *route
		deposed      bool
	}{
		"another leads":              {direct("s1"), direct("s2"), true},
		"another leads, by a detour": {direct("s1"), detour("s2"), true},
		"the same, by a detour":      {direct("s1"), detour("s1"), false},
		"a follower may pass it on":  {detour("s1"), direct("s2"), false},
		"a gateway answered":         {direct("s1"), direct("g1"), false},
		"a gateway may pass it on":   {direct("g1"), direct("s2"), false},
	} {
		if c.former.isDeposed(c.next, []string{"s1", "s2", "s3"}) != c.deposed {
			t.Errorf("%s: deposed is not %v", name, c.deposed)
		}
	}
}
