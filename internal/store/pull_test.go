package store

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/logfeed"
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

func TestAnAnswerCountsAfterTheStoreHasTurnedToAnotherSequencer(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	tls := must(must(must(pki.NewAuthority()).Issue("node", identity.Sequencer, "")).Mutual())
	sequencer := func(answer <-chan struct{}) string {
		server, listener := rpc.NewServer(tls), must(net.Listen("tcp", "127.0.0.1:0"))
		logfeed.Feed.Handle(server, func(ctx context.Context, _ *pb.FeedRequest) (*pb.FeedReply, error) {
			select {
			case <-answer:
			case <-ctx.Done():
			}
			return &pb.FeedReply{ThroughIndex: 7}, nil
		})
		go server.Serve(ctx, listener)
		return listener.Addr().String()
	}
	late := make(chan struct{})
	first, second := sequencer(late), sequencer(nil)
	f := &follower{server: &server{node: &node.Node{Peers: rpc.NewPool(tls, nil)}}, front: true}
	defer f.node.Peers.Close()

	f.starved.Store(true)
	if _, err := f.pull(ctx, first, &pb.FeedRequest{FromIndex: 7}, nil); err == nil {
		t.Fatal("with readers waiting, it did not turn from the first")
	}
	close(late)
	var reply *pb.FeedReply
	for reply == nil && ctx.Err() == nil {
		reply, _ = f.pull(ctx, second, &pb.FeedRequest{FromIndex: 7}, nil) // a loaded machine can make the second seem silent
	}
	if reply.GetThroughIndex() != 7 {
		t.Fatalf("the first one's answer was lost: %v", reply)
	}
}
