package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// feedPatience is how long a sequencer may leave readers waiting before the store leaves it.
const feedPatience = 150 * time.Millisecond

// quietAfter is how long a pull goes unanswered before the next sequencer is asked too. A sound one answers within a second.
const quietAfter = 5 * time.Second

// A pull is hedged once a read has waited for hedgeFactor times as long as usual, and for minHedge at least.
const hedgeFactor, minHedge = 3, 4 * time.Millisecond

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
//
// A commit needs only a majority, so the sequencer that feeds a store may lag while reads already want that version.
// If a read waits for much longer than usual, pull hedges: it asks the next sequencer too, and stays with the quicker.
// It does the same, much later, if no read waits: one whose disk hangs answers probes, and never sends the old part of its log.
func (f *follower) pull(
	ctx context.Context, sequencers []string, request *pb.FeedRequest, assigned <-chan struct{},
) (*pb.FeedReply, error) {
	f.turn += f.nextAnswering(sequencers, 0) % len(sequencers)
	address, hedges := sequencers[f.turn%len(sequencers)], 0
	f.ask(address, request)
	tick := time.NewTicker(feedPatience)
	defer tick.Stop()
	var wanted <-chan time.Time
	if f.front && !f.backlogged {
		wanted = f.readers.nextParked()
	}
	var wantedAt time.Time
	hedge := time.After(quietAfter)
	for {
		select {
		case a := <-f.asking.answers:
			delete(f.asking.owing, a.from)
			f.backlogged = a.reply.GetThroughIndex() < a.reply.GetCommitIndex()
			if a.err == nil && a.reply.ThroughIndex >= request.FromIndex && !wantedAt.IsZero() {
				f.usualWait += (min(time.Since(wantedAt), f.hedgeDelay()) - f.usualWait) / 64
			}
			quicker := a.err == nil && a.reply.ThroughIndex >= request.FromIndex && (!wantedAt.IsZero() || hedges > 0)
			if winner := slices.Index(sequencers, a.from); quicker && winner >= 0 && a.from != address {
				f.turn, f.switched = winner, time.Now()
			}
			if a.err == nil || a.from == address {
				return a.reply, a.err
			}
		case wantedAt = <-wanted:
			wanted, hedge = nil, time.After(f.hedgeDelay()-time.Since(wantedAt))
		case <-hedge:
			if next := f.nextAnswering(sequencers, hedges+1); next < len(sequencers) {
				hedges = next
				f.metrics.hedgedPulls.Inc()
				f.ask(sequencers[(f.turn+hedges)%len(sequencers)], request)
			}
			if hedges+1 < len(sequencers) {
				if hedge = time.After(f.hedgeDelay()); wantedAt.IsZero() {
					hedge = time.After(quietAfter)
				}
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

// nextAnswering returns how many turns ahead, from some on, the first sequencer is that has not fallen silent.
// If there is none, that is a whole round or more.
func (f *follower) nextAnswering(sequencers []string, ahead int) int {
	for ahead < len(sequencers) && f.node.Peers.To(sequencers[(f.turn+ahead)%len(sequencers)]).Silent() {
		ahead++
	}
	return ahead
}

func (f *follower) hedgeDelay() time.Duration { return max(hedgeFactor*f.usualWait, minHedge) }
