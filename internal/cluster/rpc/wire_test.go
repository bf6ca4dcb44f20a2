package rpc_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var (
	echo    = rpc.Method[pb.Stop, pb.Stop]{ID: 1, Name: "echo"}
	block   = rpc.Method[pb.Stop, pb.Stop]{ID: 2, Name: "block"}
	private = rpc.Method[pb.Stop, pb.Stop]{ID: 3, Name: "private", From: []string{"sequencer"}}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func pool(t testing.TB, authority pki.Credentials, role string) *rpc.Pool {
	p := rpc.NewPool(must(must(authority.Issue("caller", role, "")).Mutual()), nil)
	t.Cleanup(p.Close)
	return p
}

type fixture struct {
	authority       pki.Credentials
	address         string
	blocked, undone chan struct{}
	stop            context.CancelFunc
}

func serve(t testing.TB) *fixture {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	f := &fixture{authority: must(pki.NewAuthority()), address: listener.Addr().String(), blocked: make(chan struct{}), undone: make(chan struct{})}
	server := rpc.NewServer(must(must(f.authority.Issue("server", "store", "")).Mutual()))
	answer := func(request *pb.Stop, reply func(*pb.Stop, error)) { reply(request, nil) }
	echo.HandleAsync(server, answer)
	private.HandleAsync(server, answer)
	block.Handle(server, func(ctx context.Context, _ *pb.Stop) (*pb.Stop, error) {
		close(f.blocked)
		<-ctx.Done()
		close(f.undone)
		return nil, ctx.Err()
	})
	var ctx context.Context
	ctx, f.stop = context.WithCancel(t.Context())
	go server.Serve(ctx, listener)
	return f
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	f := serve(t)
	client := pool(t, f.authority, "worker").To(f.address)
	var group sync.WaitGroup
	for i := range 200 {
		group.Go(func() {
			text := strings.Repeat(fmt.Sprint(i, "\xff"), i*i)
			if reply, err := echo.Call(t.Context(), client, &pb.Stop{Run: text}); err != nil || reply.Run != text {
				t.Errorf("call %d got another reply, or %v", i, err)
			}
		})
	}
	group.Wait()
}

func TestLargeAndSmallCallsKeepTheirOrder(t *testing.T) {
	f := serve(t)
	client := pool(t, f.authority, "worker").To(f.address)
	text := func(i int) string { return strings.Repeat(string(rune('0'+i)), 1+i%3/2*300_000) }
	replies := make(chan string, 60)
	for i := range cap(replies) {
		echo.Go(client, &pb.Stop{Run: text(i)}, func(reply *pb.Stop, _ error) { replies <- reply.GetRun() })
	}
	for i := range cap(replies) {
		if <-replies != text(i) {
			t.Fatalf("reply %d is not that of call %[1]d", i)
		}
	}
}

func TestGivingUpEndsTheHandler(t *testing.T) {
	f := serve(t)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-f.blocked; cancel() }()
	if _, err := block.Call(ctx, pool(t, f.authority, "worker").To(f.address), &pb.Stop{}); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	<-f.undone
}

func TestALostServerFailsItsCalls(t *testing.T) {
	f := serve(t)
	go func() { <-f.blocked; f.stop() }()
	if _, err := block.Call(t.Context(), pool(t, f.authority, "worker").To(f.address), &pb.Stop{}); !errors.Is(err, rpc.ErrUnreachable) {
		t.Fatal(err)
	}
}

func TestASilentServerFailsItsCalls(t *testing.T) {
	t.Parallel()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() { _, _ = io.Copy(io.Discard, must(listener.Accept())) }()
	client := pool(t, must(pki.NewAuthority()), "worker").To(listener.Addr().String())
	if _, err := echo.Call(t.Context(), client, &pb.Stop{}); !errors.Is(err, rpc.ErrUnreachable) || client.Silence() == 0 {
		t.Fatalf("got %v, and a silence of %v", err, client.Silence())
	}
}

func TestCallersAreAuthenticated(t *testing.T) {
	f := serve(t)
	stranger := must(must(pki.NewAuthority()).Issue("stranger", "sequencer", ""))
	stranger.Authority += f.authority.Certificate // it trusts the server, which must not trust it
	strangers := rpc.NewPool(must(stranger.Mutual()), nil)
	defer strangers.Close()
	if _, err := echo.Call(t.Context(), strangers.To(f.address), &pb.Stop{}); !errors.Is(err, rpc.ErrUnreachable) {
		t.Errorf("a node of another cluster got %v", err)
	}
	if _, err := private.Call(t.Context(), pool(t, f.authority, "worker").To(f.address), &pb.Stop{}); err == nil || !strings.Contains(err.Error(), "may call private") {
		t.Errorf("a worker got %v", err)
	}
	if _, err := private.Call(t.Context(), pool(t, f.authority, "sequencer").To(f.address), &pb.Stop{}); err != nil {
		t.Errorf("a sequencer got %v", err)
	}
}
