package leaderclient

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/base/batching"
	"github.com/branchyard/branchyard/internal/cluster/identity"
)

const (
	// A worker's own gateway loses a race if it is slower than another by raceMargin.
	raceMargin = 15 * time.Millisecond
	// No race is run while the own gateway has no penalty, and heartbeats through it take less than slowHeartbeat.
	slowHeartbeat = batching.MaxSlack + 2*raceMargin
	// A lost race adds lossPenalty, up to maxPenalty, and any other takes away one.
	lossPenalty, maxPenalty = 4, 12
)

// A relayChoice keeps a relayed worker at its own gateway, unless that is slow. The worker leaves after two lost races
// close together, and returns once the penalty is gone. Only heartbeats use it.
type relayChoice struct {
	penalty    int
	own, other *probe // the race under way, if any
}

// judge ends the race under way. It returns the route to take, or nil to stay.
func (c *relayChoice) judge() *route {
	own, other := c.own, c.other
	c.own, c.other = nil, nil
	switch {
	case own == nil:
	case other.reached() && (!own.reached() || own.took() > other.took()+raceMargin):
		c.penalty = min(c.penalty+lossPenalty, maxPenalty)
		if c.penalty > lossPenalty {
			return other.route
		}
	case own.reached():
		c.penalty = max(c.penalty-1, 0)
		if c.penalty == 0 {
			return own.route
		}
	}
	return nil
}

// chooseGateway follows each heartbeat. It acts on the last race, and starts the next if one is needed.
func (l *Link) chooseGateway(heartbeatTook time.Duration) {
	target, gateways := l.target.Load(), l.gateways()
	if !l.relayed() || len(gateways) == 0 || target.Sending() {
		l.choice = relayChoice{}
		return
	}
	winner := l.choice.judge()
	if winner != nil && winner.Client != target.Client && !winner.Silent() {
		if l.target.CompareAndSwap(target, winner) {
			go l.abandon(target, winner)
		}
		return
	}
	other := target
	if target.Address() == gateways[0] {
		if len(gateways) == 1 || heartbeatTook < slowHeartbeat && l.choice.penalty == 0 {
			return
		}
		other = l.through(gateways[1])
	}
	l.choice.own, l.choice.other = l.through(gateways[0]).probe(), other.probe()
}

func (l *Link) through(gateway string) *route {
	return &route{Client: l.node.Peers.To(gateway), leader: gateway}
}

// gateways returns the addresses of the live ones, in an order of this node's own. So workers spread
// evenly whichever gateway came first, and few move when one comes or goes.
func (l *Link) gateways() (addresses []string) {
	for _, known := range l.Config().Nodes {
		if known.Role == identity.Gateway && !known.Lost {
			addresses = append(addresses, known.Address)
		}
	}
	rank := func(address string) uint64 { return xxhash.Sum64String(l.node.Name + " " + address) }
	slices.SortFunc(addresses, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	return addresses
}

// relayed reports whether this is one of so many workers that gateways must gather their calls for the leader.
func (l *Link) relayed() bool {
	return l.node.Role == identity.Worker && l.Config().OmittedWorkers > directWorkers
}
