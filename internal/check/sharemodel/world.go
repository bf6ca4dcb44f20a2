package main

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/fairqueue"
	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	step       = 2 * time.Millisecond
	wheelSlots = 1 << 15
	// drain is how long runs may go on after the last has arrived.
	drain = 20 * time.Second
	// A call to the stores takes storeLatency beyond its turn, and a read costs them readWork of a small commit.
	storeLatency, readWork, storePiece = 4 * time.Millisecond, 0.25, 4
	// election is how long there is no leader, and clientPatience how long a client waits for a silent gateway.
	election, clientPatience = 600 * time.Millisecond, time.Second
	gateways                 = 2
)

// A world is the real leader, admission, throttle and placement, joined by a clock. Stores are one fair queue,
// and CPU is shared by weight as the kernel would.
type world struct {
	*mix
	fifo   bool
	random *rand.Rand
	now    time.Duration
	wheel  [wheelSlots][]func()

	state    *ledger.State
	leader   *ledger.Leader
	index    uint64
	replies  []ledger.Reply // delivered in the next step
	noLeader time.Duration  // until

	stores                 *fairqueue.Queue[storeCall]
	storesFree, storesSlow time.Duration // until
	machines               []*worker
	gateways               [gateways]gateway
	queues                 []durableQueue // by tenant

	runs     []*run
	authors  map[uint64]int          // tenants, by version
	receipts map[string]*api.Receipt // for a run that ends between two calls
	struck   []fairness.Fault
	seconds  []second
}

type gateway struct {
	throttles []admission.Throttle // by tenant
	cursors   []int                // likewise
	targets   []admission.Target   // by worker
	paused    time.Duration        // until
}

func (w *world) time() time.Time { return time.Unix(1e9, int64(w.now)) }

func (w *world) after(delay time.Duration, do func()) {
	slot := &w.wheel[(w.now+min(max(delay, step), (wheelSlots-1)*step))/step%wheelSlots]
	*slot = append(*slot, do)
}

// send calls the leader until it has an answer, as a link does.
func (w *world) send(request *pb.Request, reply func(*pb.Response)) {
	if w.now < w.noLeader {
		w.after(w.noLeader-w.now+between(w.random, 0, 20*time.Millisecond), func() { w.send(request, reply) })
		return
	}
	w.leader.Handle(w.time(), request, func(response *pb.Response) {
		if response.Status == pb.Response_NOT_LEADER {
			w.send(request, reply)
		} else {
			reply(response)
		}
	})
}

// useStores calls done once the stores have done some of a tenant's work. Like real ones, they queue it fairly, in pieces.
func (w *world) useStores(tenant string, work float64, done func()) {
	for ; work > storePiece; work -= storePiece {
		_ = w.stores.Push(tenant, 100*storePiece, storeCall{work: storePiece}) // it has no bound
	}
	_ = w.stores.Push(tenant, uint64(100*work), storeCall{work, done})
}

type storeCall struct {
	work float64
	done func()
}

func (w *world) serveStores() {
	rate := w.storeRate
	if w.now < w.storesSlow {
		rate = min(rate, w.capacity()) / 4
	}
	for w.storesFree = max(w.storesFree, w.now); w.storesFree < w.now+step && w.stores.Len() > 0; {
		_, call, _ := w.stores.Pop()
		if w.storesFree += time.Duration(call.work / rate * float64(time.Second)); call.done != nil {
			w.after(w.storesFree-w.now+storeLatency, call.done)
		}
	}
}

func (w *world) advance() {
	w.now += step
	replies := w.replies
	w.replies = nil
	for _, reply := range replies {
		reply.To(reply.Response)
	}
	slot := &w.wheel[w.now/step%wheelSlots]
	due := *slot
	*slot = nil
	for _, do := range due {
		do()
	}
	for _, m := range w.machines {
		m.compute()
	}
	if w.serveStores(); w.now < w.noLeader {
		return
	}
	for w.leader.Tick(w.time()); w.leader.Pending(); {
		batch, replies := w.leader.Flush(w.index + 1)
		if w.replies = append(w.replies, replies...); batch != nil {
			w.index++
			for _, record := range batch.Records {
				if receipt := record.GetEnd().GetReceipt(); receipt != nil {
					w.receipts[receipt.Id] = receipt
				}
			}
		}
	}
}

// arrive takes a run from its client through a gateway to a worker.
func (w *world) arrive(r *run) {
	g := &w.gateways[r.gateway]
	switch {
	case w.now < g.paused:
		r.gateway = (r.gateway + 1) % gateways
		w.after(g.paused-w.now, func() { w.arrive(r) })
		return
	case w.now < w.noLeader:
		w.after(w.noLeader-w.now+between(w.random, 0, 200*time.Millisecond), func() { w.arrive(r) })
		return
	}
	w.place(r, &g.throttles[r.Tenant])
}

// place offers a run to a worker, unless the throttle turns it away.
func (w *world) place(r *run, throttle *admission.Throttle) {
	if throttle.Enter(w.time()) != nil {
		w.turnAway(r)
		return
	}
	g := &w.gateways[r.gateway]
	g.cursors[r.Tenant]++
	i := admission.Spread(w.time(), r.tenant, g.cursors[r.Tenant], len(g.targets), func(i int) *admission.Target {
		if w.machines[i].dead {
			return nil
		}
		return &g.targets[i]
	})
	if i < 0 {
		throttle.Leave()
		w.after(100*time.Millisecond, func() { w.place(r, throttle) })
		return
	}
	g.targets[i].Add(r.tenant)
	m := w.machines[i]
	r.answer = func(refusal *pb.Refusal) {
		if refusal != nil {
			throttle.Tighten(w.time(), &api.Refusal{Quota: refusal.Quota})
		}
		g.targets[i].Release(w.time(), r.tenant, m.behind)
		throttle.Leave()
	}
	m.offer(r)
}

// dice returns random numbers that depend on the seed and their subject alone. So a change in admission meets the same load.
func (w *world) dice(subject ...any) *rand.Rand {
	return rand.New(rand.NewPCG(w.seed, xxhash.Sum64String(fmt.Sprintln(subject...))))
}

// stream offers runs at random times, until a time.
func (w *world) stream(tenant int, kind kind, rate float64, from, until time.Duration) {
	if rate == 0 {
		return
	}
	next, random := from, w.dice(tenant, kind, from)
	var offer func()
	draw := func() { next += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) }
	offer = func() {
		for ; next <= w.now && next < until; draw() {
			r := newRun(w, tenant, w.script(random, kind, tenant))
			w.runs = append(w.runs, r)
			w.arrive(r)
		}
		if next < until {
			w.after(next-w.now, offer)
		}
	}
	draw()
	offer()
}

func (w *world) strike(f fault) {
	judged := fairness.Fault{From: w.now, To: w.now + f.length}
	switch f.kind {
	case leaderKilled:
		judged.Kind = fairness.LeaderLost
		w.depose(election)
	case noMajority:
		judged.Kind = fairness.NoMajority
		w.depose(f.length)
	case workerKilled:
		i := w.dice(w.now).IntN(len(w.machines))
		if w.loseWorkers(i, i+1, f.length); len(w.machines) <= 5 {
			judged.Kind = fairness.WorkersLost
		}
	case zoneKilled:
		w.struck = append(w.struck, fairness.Fault{Kind: fairness.LeaderLost, From: w.now, To: w.now})
		judged.Kind = fairness.WorkersLost
		w.depose(election)
		w.loseWorkers(0, len(w.machines)/3, f.length)
	case powerCut:
		judged.Kind = fairness.NoMajority
		w.depose(f.length)
		w.loseWorkers(0, len(w.machines), f.length)
	case gatewayPaused:
		w.gateways[w.dice(w.now).IntN(gateways)].paused = w.now + clientPatience
	case slowStores:
		judged.Kind, w.storesSlow = fairness.Slowed, w.now+f.length
	}
	if judged.Kind != "" {
		w.struck = append(w.struck, judged)
	}
}

// depose replaces the leader, after a while, with one that has only a snapshot.
func (w *world) depose(absence time.Duration) {
	var saved bytes.Buffer
	_, err := w.state.Snapshot().WriteTo(&saved)
	if err == nil {
		w.state, err = ledger.Restore(&saved)
	}
	if err != nil {
		panic(err)
	}
	w.replies, w.noLeader = append(w.replies, w.leader.Depose()...), w.now+absence
	w.leader = ledger.NewLeader(w.state, w.time().Add(absence), ledger.Options{FirstComeFirstServed: w.fifo})
}

// play runs a mix to its end.
func play(m *mix, fifo bool) *report {
	w := &world{mix: m, fifo: fifo, random: rand.New(rand.NewPCG(m.seed, 0)), state: ledger.NewState(1), authors: map[uint64]int{}, receipts: map[string]*api.Receipt{}}
	w.leader = ledger.NewLeader(w.state, w.time(), ledger.Options{FirstComeFirstServed: fifo})
	w.stores = fairqueue.NewQueue[storeCall](fairqueue.Options{FIFO: fifo, PerTenant: math.MaxInt})
	for i, t := range m.tenants {
		w.stores.SetWeight(name(i), uint32(t.weight))
		settings := &api.Tenant{Name: name(i), Weight: uint32(t.weight)}
		w.send(&pb.Request{Call: &pb.Request_Configure{Configure: &pb.Configure{SetTenant: settings}}}, func(*pb.Response) {})
	}
	for i := range m.workers {
		w.machines = append(w.machines, newWorker(w, i))
	}
	for i := range w.gateways {
		w.gateways[i] = gateway{
			throttles: make([]admission.Throttle, len(m.tenants)), cursors: w.random.Perm(len(m.tenants)),
			targets: slices.Repeat([]admission.Target{{Cores: m.cores}}, m.workers),
		}
	}
	w.advance()
	w.queues = slices.Repeat([]durableQueue{{world: w}}, len(m.tenants))
	for i, t := range m.tenants {
		if m.spills {
			w.queues[i].tick()
		}
		w.stream(i, t.usual, t.rate, w.now, m.duration)
		for k, f := range t.floods {
			until := m.duration
			if k+1 < len(t.floods) {
				until = t.floods[k+1].from
			}
			w.stream(i, f.kind, f.rate, f.from, until)
		}
	}
	for _, f := range m.faults {
		w.after(f.from, func() { w.strike(f) })
	}
	for w.now < m.duration+drain {
		if w.advance(); w.now%time.Second == 0 {
			w.seconds = append(w.seconds, w.machines[0].observe())
		}
	}
	return w.report()
}
