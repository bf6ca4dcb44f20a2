package store

import (
	"context"
	"errors"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// feedPatience is how long a sequencer may leave readers waiting before the next is asked too.
const feedPatience = 150 * time.Millisecond

var (
	errTrimmed = errors.New("the log no longer holds what this store needs next")
	errStalled = errors.New("the sequencer has nothing new, though others may")
)

// asking is one request for the log, and the sequencers that owe an answer to it. The first good answer counts,
// however late. If a store's own link is what is slow, it would otherwise give up on every one.
type asking struct {
	request *pb.FeedRequest
	owing   map[string]bool
	answers chan answer
}

type answer struct {
	from  string
	reply *pb.FeedReply
	err   error
}

// maxOwing is more than a group has members, so an answer never blocks.
const maxOwing = 32

func (f *follower) ask(address string, request *pb.FeedRequest) {
	if !request.EqualVT(f.asking.request) {
		f.asking = asking{request, map[string]bool{}, make(chan answer, maxOwing)}
	}
	if f.asking.owing[address] {
		return
	}
	f.asking.owing[address] = true
	answers := f.asking.answers
	logfeed.Feed.Go(f.node.Peers.To(address), request, func(reply *pb.FeedReply, err error) {
		switch reply.GetStatus() {
		case pb.FeedReply_TRIMMED:
			err = errTrimmed
		case pb.FeedReply_OUT_OF_TOUCH:
			err = errStalled
		}
		answers <- answer{address, reply, err}
	})
}

// pull waits for the next stretch of the log. It returns nothing if the shards change meanwhile.
func (f *follower) pull(ctx context.Context, address string, request *pb.FeedRequest, assigned <-chan struct{}) (*pb.FeedReply, error) {
	f.ask(address, request)
	tick := time.NewTicker(feedPatience)
	defer tick.Stop()
	for {
		select {
		case a := <-f.asking.answers:
			if delete(f.asking.owing, a.from); a.err == nil || a.from == address {
				return a.reply, a.err
			}
		case <-tick.C:
			if f.node.Peers.To(address).Silent() || f.failures == 0 && f.front && f.starved.Swap(false) {
				return nil, errStalled
			}
		case <-assigned:
			return nil, nil
		case <-ctx.Done():
			return nil, nil
		}
	}
}
