package leaderclient

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// SearchAfter is how long the leader may be silent before another is looked for. A search moves no call unless it finds
// one, so it begins early enough to be under way when an election ends.
const SearchAfter = rpc.SilenceLimit / 3

var getHead = &pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}}

// replace starts a search unless one is under way or has already replaced failed. The result is closed when it ends.
func (l *Link) replace(failed *route) <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.search != nil {
		return l.search
	}
	found := make(chan struct{})
	if l.target.Load() != failed {
		close(found)
		return found
	}
	l.search = found
	go func() {
		target := l.find()
		l.mutex.Lock()
		l.target.Store(target)
		l.search = nil
		l.mutex.Unlock()
		close(found)
		if target.Client != failed.Client {
			l.abandon(failed, target)
		}
	}()
	return found
}

// abandon moves the calls that wait on a former target, unless that still reaches the leader. A leader that was only
// slow has those calls already, and a second copy of each would slow it further.
// A store or sequencer has other business on that connection, and so waits for silence.
func (l *Link) abandon(former, next *route) {
	onlyOurs := l.node.Role == identity.Worker || l.node.Role == identity.Gateway
	if onlyOurs && former.isDeposed(next, l.node.Sequencers(l.Config())) {
		former.Reset()
		return
	}
	byFormer, byNext := former.probe(), next.probe()
	// Counting steps, and only once the leader is known to answer, forgives its pauses and this node's.
	for overdue := time.Duration(0); overdue < 3*rpc.SilenceLimit; time.Sleep(retryDelay) {
		select {
		case <-l.done:
			return
		default:
		}
		if byFormer.reached() || l.target.Load().Client == former.Client {
			return
		}
		if former.Silent() || onlyOurs && (byFormer.failed.Load() || overdue >= rpc.SilenceLimit) {
			former.Reset()
			return
		}
		if byNext.reached() || byNext.failed.Load() {
			overdue += retryDelay
		}
	}
}

// isDeposed reports whether a route goes straight to one sequencer, and another has answered as the leader.
func (r *route) isDeposed(next *route, sequencers []string) bool {
	return !r.detour && r.leader != next.leader && slices.Contains(sequencers, r.leader) && slices.Contains(sequencers, next.leader)
}

// A probe is one request for the head. If it reached the leader, so did the calls that went that way before it.
type probe struct {
	route  *route
	answer atomic.Pointer[time.Duration] // how long that took
	failed atomic.Bool
}

func (r *route) probe() *probe {
	p, sent := &probe{route: r}, time.Now()
	r.method().Go(r.Client, getHead, func(response *pb.Response, err error) {
		if err == nil && response.Status != pb.Response_NOT_LEADER {
			p.answer.Store(new(time.Since(sent)))
		} else {
			p.failed.Store(true)
		}
	})
	return p
}

func (p *probe) reached() bool { return p.answer.Load() != nil }

// took is for a probe that has reached the leader.
func (p *probe) took() time.Duration { return *p.answer.Load() }

// find asks every candidate for the head, over and over, and returns the first route that can give it.
func (l *Link) find() *route {
	answers := make(chan *route, 1)
	var asked, hinted sync.Map // routes, and addresses
	ask := func(way route) {
		if _, waiting := asked.LoadOrStore(way, true); waiting {
			return
		}
		way.method().Go(way.Client, getHead, func(response *pb.Response, err error) {
			asked.Delete(way)
			if old, found := errors.AsType[upgrade.TooOldError](err); found { // it would refuse this node, if it knew how
				err = rpc.RemoteError(old.Error())
			}
			switch refusal, refused := errors.AsType[rpc.RemoteError](err); {
			case refused:
				l.refusal.Store(&refusal)
			case err != nil:
			case response.Status != pb.Response_NOT_LEADER:
				select {
				case answers <- &route{way.Client, way.detour, cmp.Or(response.LeaderAddress, way.Address())}:
				default:
				}
			case response.LeaderAddress != "":
				hinted.Store(response.LeaderAddress, true)
			}
		})
	}
	for start := time.Now(); ; {
		for _, address := range l.candidates(time.Since(start)) {
			ask(route{Client: l.node.Peers.To(address)})
		}
		for address := range hinted.Range {
			ask(route{Client: l.node.Peers.To(address.(string))})
		}
		if time.Since(start) >= detourAfter {
			for _, address := range l.node.Sequencers(l.Config()) {
				ask(route{Client: l.node.Peers.To(address), detour: true})
			}
		}
		select {
		case found := <-answers:
			return found
		case <-l.done:
			return l.target.Load()
		case <-time.After(retryDelay):
		}
	}
}

// candidates returns who might reach the leader. A relayed worker asks one gateway at a time, first its own and
// then any, and goes to the sequencers only while it knows no live gateway.
// Any other worker asks a gateway too, once it has searched for a while.
func (l *Link) candidates(searched time.Duration) []string {
	sequencers := l.node.Sequencers(l.Config())
	if l.node.Role != identity.Worker || !l.relayed() && searched < rpc.SilenceLimit {
		return sequencers
	}
	gateways := slices.DeleteFunc(l.gateways(), func(address string) bool { return l.node.Peers.To(address).Silent() })
	switch {
	case len(gateways) == 0:
		return sequencers
	case !l.relayed():
		return append(sequencers, gateways[rand.IntN(len(gateways))])
	case searched < rpc.SilenceLimit/3:
		return gateways[:1]
	}
	return []string{gateways[rand.IntN(len(gateways))]}
}

// watch looks for another target when this one falls silent, long before its connection is given up,
// and for the direct way while it is on a detour. A gateway that is cut off from the leader is not silent,
// so a relayed worker also looks when none of its calls is answered.
func (l *Link) watch(ctx context.Context) {
	const step = rpc.SilenceLimit / 3
	var unanswered time.Duration
	for sleep.For(ctx, sleep.ToBeat(step)) {
		target := l.target.Load()
		unanswered += step
		if l.answered.Swap(false) || l.waiting.Load() == 0 || !l.relayed() || target.Sending() {
			unanswered = 0
		}
		if target.detour || target.Silent() || !l.relayed() && target.Silence() >= SearchAfter || unanswered >= rpc.SilenceLimit {
			unanswered = 0
			l.replace(target)
		}
	}
}
