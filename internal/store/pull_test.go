package store

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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

// newFollower also returns a function that starts a sequencer, which answers once a channel is closed.
func newFollower(t *testing.T) (context.Context, *follower, func(answer <-chan struct{}) string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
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
	s := &server{node: &node.Node{Peers: rpc.NewPool(tls, nil)}}
	t.Cleanup(s.node.Peers.Close)
	s.readers = newReaders(s)
	s.metrics = &metrics{hedgedPulls: prometheus.NewCounter(prometheus.CounterOpts{})}
	return ctx, &follower{server: s, front: true}, sequencer
}

func TestAnAnswerCountsAfterTheStoreHasTurnedToAnotherSequencer(t *testing.T) {
	ctx, f, sequencer := newFollower(t)
	late := make(chan struct{})
	first, second := sequencer(late), sequencer(nil)

	f.starved.Store(true)
	if _, err := f.pull(ctx, []string{first}, &pb.FeedRequest{FromIndex: 7}, nil); err == nil {
		t.Fatal("with readers waiting, it did not turn from the first")
	}
	close(late)
	var reply *pb.FeedReply
	for reply == nil && ctx.Err() == nil {
		// A loaded machine can make the second seem silent.
		reply, _ = f.pull(ctx, []string{second}, &pb.FeedRequest{FromIndex: 7}, nil)
	}
	if reply.GetThroughIndex() != 7 {
		t.Fatalf("the first one's answer was lost: %v", reply)
	}
}

func TestAReadDoesNotWaitForASequencerThatLags(t *testing.T) {
	ctx, f, sequencer := newFollower(t)
	atOnce := make(chan struct{})
	close(atOnce)
	sequencers := []string{sequencer(nil), sequencer(nil), sequencer(atOnce)}
	f.readers.parked = []*read{{arrived: time.Now()}}
	var reply *pb.FeedReply
	for reply == nil && ctx.Err() == nil {
		reply, _ = f.pull(ctx, sequencers, &pb.FeedRequest{FromIndex: 7}, nil)
	}
	if reply.GetThroughIndex() != 7 || f.turn != 2 {
		t.Fatalf("it got %v, and will next ask sequencer %d", reply, f.turn)
	}
}

func TestAStoreThatCatchesUpLeavesASequencerThatNeverAnswers(t *testing.T) {
	ctx, f, sequencer := newFollower(t)
	f.front = false
	atOnce := make(chan struct{})
	close(atOnce)
	sequencers := []string{sequencer(nil), sequencer(atOnce)}
	var reply *pb.FeedReply
	for reply == nil && ctx.Err() == nil {
		reply, _ = f.pull(ctx, sequencers, &pb.FeedRequest{FromIndex: 7}, nil)
	}
	if ctx.Err() != nil || reply.GetThroughIndex() != 7 {
		t.Fatalf("it got %v", reply)
	}
}

func TestNoPullOrHedgeIsSpentOnALostSequencer(t *testing.T) {
	ctx, f, sequencer := newFollower(t)
	atOnce := make(chan struct{})
	close(atOnce)
	lost := func() string {
		listener := must(net.Listen("tcp", "127.0.0.1:0")) // it takes connections, and says nothing
		t.Cleanup(func() { listener.Close() })
		client := f.node.Peers.To(listener.Addr().String())
		client.Connect()
		client.Reset()
		time.Sleep(feedPatience) // a call now waits for a new connection
		return client.Address()
	}
	sequencers := []string{lost(), sequencer(nil), lost(), sequencer(atOnce)}
	f.readers.parked = []*read{{arrived: time.Now()}}
	var reply *pb.FeedReply
	for reply == nil && ctx.Err() == nil {
		reply, _ = f.pull(ctx, sequencers, &pb.FeedRequest{FromIndex: 7}, nil)
		if f.asking.owing[sequencers[0]] || f.asking.owing[sequencers[2]] {
			t.Fatalf("it asked %v, of %v", f.asking.owing, sequencers)
		}
	}
	if reply.GetThroughIndex() != 7 {
		t.Fatalf("it got %v", reply)
	}
}
