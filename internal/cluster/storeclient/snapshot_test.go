package storeclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// These tests use stores that misbehave. Package store tests the client against real ones.

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// clientOf returns a client of one shard, with a replica for each function that registers handlers.
func clientOf(t *testing.T, stores ...func(*rpc.Server)) *Client {
	credentials := must(must(must(pki.NewAuthority()).Issue("node", "store", "127.0.0.1")).Mutual())
	config := &pb.Config{Shards: []*pb.Shard{{}}}
	for i, handle := range stores {
		server, listener := rpc.NewServer(credentials), must(net.Listen("tcp", "127.0.0.1:0"))
		handle(server)
		go server.Serve(t.Context(), listener)
		config.Nodes = append(config.Nodes, &pb.Node{Name: fmt.Sprint(i), Address: listener.Addr().String()})
		config.Shards[0].Replicas = append(config.Shards[0].Replicas, fmt.Sprint(i))
	}
	pool := rpc.NewPool(credentials, nil)
	t.Cleanup(pool.Close)
	return New(pool, func() *pb.Config { return config }, 1<<20)
}

func hanging(server *rpc.Server) {
	storeapi.Lookup.HandleAsync(server, func(*pb.LookupRequest, func(*pb.LookupReply, error)) {})
	storeapi.Stage.HandleAsync(server, func(*pb.StageRequest, func(*pb.StageReply, error)) {})
}

// serving answers with a file that has the hash of "right", and counts how often it sends content.
func serving(content string, sent *atomic.Int32) func(*rpc.Server) {
	body := &pb.Body{Size: 5, Sha256: storeapi.Sum([]byte("right"))}
	encoded := must((&pb.Entry{Kind: pb.Entry_FILE, Version: 3, Size: 5, Body: body, Content: []byte(content), HasContent: true}).MarshalVT())
	return func(server *rpc.Server) {
		storeapi.Lookup.Handle(server, func(_ context.Context, request *pb.LookupRequest) (*pb.LookupReply, error) {
			if request.Known[0] == 3 {
				return &pb.LookupReply{Entries: [][]byte{nil}}, nil
			}
			sent.Add(1)
			return &pb.LookupReply{Entries: [][]byte{encoded}}, nil
		})
	}
}

func TestReadsPassAHangingAndAWrongReplica(t *testing.T) {
	var sent atomic.Int32
	client := clientOf(t, hanging, serving("wrong", &sent), serving("right", &sent))
	for i := range 30 {
		for _, s := range client.currentRoutes().groups[0].stores {
			s.wire.Health.Recovered()
		}
		if entries := must(client.At("", 3).Lookup(t.Context(), []string{fmt.Sprint(i)}, true)); string(entries[0].Content) != "right" {
			t.Fatalf("the content is %q", entries[0].Content)
		}
	}
}

func TestCachedContentIsNotSentAgain(t *testing.T) {
	var sent atomic.Int32
	client := clientOf(t, serving("right", &sent))
	for version := range uint64(5) {
		if entries := must(client.At("", 3+version).Lookup(t.Context(), []string{"a"}, true)); string(entries[0].Content) != "right" || sent.Load() != 1 {
			t.Fatalf("the content is %q, and was sent %d times", entries[0].Content, sent.Load())
		}
	}
}

func syncing(answer func(call int32) (uint64, error)) func(*rpc.Server) {
	var calls atomic.Int32
	return func(server *rpc.Server) {
		storeapi.Stage.HandleAsync(server, func(_ *pb.StageRequest, reply func(*pb.StageReply, error)) {
			incarnation, err := answer(calls.Add(1))
			reply(&pb.StageReply{Incarnation: incarnation}, err)
		})
	}
}

func TestStageCountsOnlyAnIncarnationThatSyncedEverything(t *testing.T) {
	var restartedCalls atomic.Int32
	restarts := syncing(func(call int32) (uint64, error) {
		if call == 1 {
			return 20, nil
		}
		restartedCalls.Add(1)
		return 21, nil
	})
	failsOnce := syncing(func(call int32) (uint64, error) {
		if call == 2 {
			return 0, errors.New("the sync failed")
		}
		return 30, nil
	})
	const requests = 3
	data := make([]byte, requests*stageBytes)
	upload := Upload{Body: &pb.Body{Serial: 1, Size: uint64(len(data))}, Source: bytes.NewReader(data)}
	proofs := must(clientOf(t, hanging, restarts, failsOnce).Stage(t.Context(), "", []Upload{upload}))
	if len(proofs) != 1 || !slices.Equal(proofs[0].Incarnations, []uint64{21, 30}) || restartedCalls.Load() <= requests {
		t.Fatalf("the proofs are %v, after %d calls to the restarted store", proofs, restartedCalls.Load())
	}
}

func TestStageDoesNotSettleForAMinority(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	refuses := syncing(func(call int32) (uint64, error) {
		if call == 3 {
			cancel()
		}
		return 0, errors.New("the disk is full")
	})
	client := clientOf(t, hanging, refuses, syncing(func(int32) (uint64, error) { return 1, nil }))
	if proofs, err := client.Stage(ctx, "", []Upload{{Body: &pb.Body{Serial: 1}}}); !errors.Is(err, context.Canceled) {
		t.Fatalf("it gave the proofs %v, and the error %v", proofs, err)
	}
}

func TestASlowReplicaGetsOnlyCopiesUntilItRecovers(t *testing.T) {
	var copies atomic.Int32
	var recovered atomic.Bool
	slow := func(server *rpc.Server) {
		storeapi.Receipt.HandleAsync(server, func(_ *pb.ReceiptRequest, reply func(*pb.ReceiptReply, error)) {
			if copies.Add(1); recovered.Load() {
				reply(&pb.ReceiptReply{Index: 1}, nil)
			}
		})
	}
	quick := func(server *rpc.Server) {
		storeapi.Receipt.HandleAsync(server, func(_ *pb.ReceiptRequest, reply func(*pb.ReceiptReply, error)) {
			reply(&pb.ReceiptReply{Index: 2}, nil)
		})
	}
	client := clientOf(t, slow, quick)
	g := client.currentRoutes().groups[0]
	ask := func() (index uint64) {
		_, index, _ = client.Receipt(t.Context(), "", "run", 0)
		return index
	}
	for !g.stores[0].wire.Health.Suspected() {
		ask()
	}
	for before := copies.Load(); copies.Load() < before+2; ask() {
		if order, _ := client.order(g, 0, time.Since(client.started)); order[0] != g.stores[1] {
			t.Fatal("a read would wait for the slow replica")
		}
	}
	recovered.Store(true)
	for ask() != 1 {
		continue
	}
}
