package gateway

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// Runs wait on every worker all the time, and probing hundreds would be a fifth of a gateway's packets. So each
	// is trusted for longer the more there are. One that dies unheard still draws fewer runs than one of few.
	trustPerWorker, longestTrust = 5 * time.Millisecond, time.Second
)

// A placer chooses the worker for each run, among those that answer. See admit.Spread.
type placer struct {
	self  string
	peers *rpc.Pool

	mutex   sync.Mutex
	config  *pb.Config
	workers []*worker
	cursors map[string]int // by tenant
	bundler bundler
	// known counts the workers of the configuration, whatever their state.
	known    int
	restarts map[string]int // under way, by worker
}

type worker struct {
	name   string
	node   *pb.Node
	client *rpc.Client
	load   *admission.Target // guarded by the placer's mutex
}

// A need is what a run takes of a worker.
type need uint8

const (
	needsLittle need = iota
	needsSandbox
	// It also takes the result of its tenant's set-up step. That is only for a run which is counted until it ends.
	needsSetup
)

func newPlacer(self string, peers *rpc.Pool) *placer {
	return &placer{self: self, peers: peers, cursors: map[string]int{}, restarts: map[string]int{}}
}

// takesWork reports whether a node is up, sound and not on its way out.
func takesWork(n *pb.Node) bool { return !n.Lost && !n.Draining && !n.Excluded && !n.Stopping }

func (p *placer) update(config *pb.Config) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.config == config {
		return
	}
	known := map[string]*admission.Target{}
	for _, w := range p.workers {
		known[w.name] = w.load
	}
	wasUp := map[string]bool{}
	for _, n := range p.config.GetNodes() {
		wasUp[n.Name] = n.Role == identity.Worker && !n.Lost
	}
	p.config, p.workers, p.known = config, nil, 0
	for _, n := range config.Nodes {
		if n.Role == identity.Worker {
			p.known++
		}
		if n.Lost && wasUp[n.Name] {
			p.peers.To(n.Address).Reset() // it may still answer pings, and its runs would wait there for ever
		}
		if n.Role != identity.Worker || !takesWork(n) {
			continue
		}
		if known[n.Name] == nil {
			known[n.Name] = &admission.Target{}
		}
		known[n.Name].Cores = int(max(n.Cores, 1))
		p.workers = append(p.workers, &worker{name: n.Name, node: n, client: p.peers.To(n.Address), load: known[n.Name]})
	}
	for _, w := range p.workers {
		w.client.Trust(min(trustPerWorker*time.Duration(len(p.workers)), longestTrust))
	}
	p.bundler.update(config, p.self, p.workers)
	// Gateways go round in different orders, so that they do not arrive together.
	rand.Shuffle(len(p.workers), func(i, j int) { p.workers[i], p.workers[j] = p.workers[j], p.workers[i] })
}

// place returns a worker other than those named, which the caller must release, or nil if none answers.
func (p *placer) place(now time.Time, tenant string, needs need, except ...string) (w *worker) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if needs == needsLittle && len(except) == 0 {
		w = p.bundler.place(now)
	}
	if w == nil {
		w = p.spread(now, tenant, needs, except)
	}
	if w != nil {
		w.load.Add(tenant)
	}
	return w
}

// placeAway is place for a run that should go to the worker named lost only if no other answers. That may be empty.
func (p *placer) placeAway(now time.Time, tenant string, needs need, lost string, except []string) *worker {
	if lost != "" {
		if w := p.place(now, tenant, needs, append(slices.Clip(except), lost)...); w != nil {
			return w
		}
	}
	return p.place(now, tenant, needs, except...)
}

func (p *placer) spread(now time.Time, tenant string, needs need, except []string) *worker {
	cursor, found := p.cursors[tenant]
	if !found {
		cursor = rand.IntN(1 << 20)
	}
	p.cursors[tenant] = cursor + 1
	target := func(i int) *admission.Target {
		if w := p.workers[i]; w.client.Available(now) && !slices.Contains(except, w.name) {
			return w.load
		}
		return nil
	}
	i := admission.Spread(now, tenant, cursor, len(p.workers), target)
	if i < 0 {
		return nil
	} else if needs == needsSetup {
		rank := func(i int) uint64 { return xxhash.Sum64String(p.workers[i].name + "/" + tenant) }
		i = admission.Home(now, tenant, i, len(p.workers), target, rank)
	}
	return p.workers[i]
}

func (p *placer) release(now time.Time, w *worker, tenant string, behind bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	w.load.Release(now, tenant, behind)
}

// rest is for a worker that has turned a run away for reasons of its own, such as stopping.
// It would otherwise draw all of them, by having none under way.
func (p *placer) rest(now time.Time, w *worker) { w.client.Health.Failed(now) }

// restIfSpare rests a worker if one is available that has not been tried, and reports whether it did.
func (p *placer) restIfSpare(now time.Time, w *worker, tried []string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	spare := slices.ContainsFunc(p.workers, func(other *worker) bool {
		return other.client.Available(now) && !slices.Contains(tried, other.name)
	})
	if spare {
		p.rest(now, w)
	}
	return spare
}

// hasLease reports whether a worker is the process that it was, and has not been given up for lost.
func (p *placer) hasLease(w *worker) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.config.GetNodes(), func(n *pb.Node) bool {
		return n.Name == w.name && n.Incarnation == w.node.Incarnation && !n.Lost
	})
}

// reach returns the client for a worker by name, draining or not, or nil if the node is no worker.
func (g *gateway) reach(name string) *rpc.Client {
	for _, n := range g.link.Config().Nodes {
		if n.Name == name && n.Role == identity.Worker {
			return g.node.Peers.To(n.Address)
		}
	}
	return nil
}
