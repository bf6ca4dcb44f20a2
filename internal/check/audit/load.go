package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

const (
	// agents is how many runs the main tenant has at once.
	agents = 12
	// receiptPatience is how long one run is asked for, since it was last refused, before it counts as having no receipt.
	receiptPatience = 3 * time.Minute
	// floodDelay is how long the steady tenant is alone.
	floodDelay = 10 * time.Second
)

// A load is one recording in progress.
type load struct {
	*recorder
	// clients each prefer another gateway. Each of pinned knows only one, so it stays on a minority's side.
	clients, pinned []*client.Client
	pipelines       []*client.Pipeline // one for each of clients
	group           sync.WaitGroup     // all that offers runs, waits for them, or reads
	serial          atomic.Uint64
	ids             sync.Map
}

// A plan says what to record.
type plan struct {
	seed     uint64
	duration time.Duration
	profile  string
	scale    int
}

// record offers runs until ctx ends or the duration has passed, waits for their receipts, and reads everything back.
func record(ctx context.Context, options client.Options, out *recorder, p plan) error {
	l, busy := &load{recorder: out}, profiles[p.profile]
	for i := range options.Addresses {
		rotated, pinned := options, options
		rotated.Addresses, rotated.NoRetryOnRefusal = slices.Concat(options.Addresses[i:], options.Addresses[:i]), true
		pinned.Addresses, pinned.Patience = options.Addresses[i:i+1], time.Second
		first, firstErr := client.New(rotated)
		second, secondErr := client.New(pinned)
		if err := errors.Join(firstErr, secondErr); err != nil {
			return err
		}
		l.clients, l.pinned = append(l.clients, first), append(l.pinned, second)
	}
	if err := l.prepare(ctx, busy.steadyWeight); err != nil {
		return err
	}
	if p.profile != basicProfile {
		if err := l.widen(ctx, p.profile); err != nil {
			return err
		}
	}
	areas := append([]string{steadyTenant, floodTenant}, sharedAreas...)
	if busy.neighbours {
		if err := l.prepareNeighbours(ctx); err != nil {
			return err
		}
		areas = append(areas, neighbourAreas...)
	}
	if busy.clauses {
		if err := l.prepareClauses(); err != nil {
			return err
		}
	}
	if busy.full {
		if err := l.prepareFull(); err != nil {
			return err
		}
		areas = append(areas, searchedArea)
	}
	fmt.Println("recording")

	ctx, cancel := context.WithTimeout(ctx, p.duration)
	defer cancel()
	for i := range uint64(agents) {
		l.keepPlaying(ctx, rand.NewPCG(p.seed, i), randomJob)
	}
	l.every(ctx, 50*time.Millisecond, func() {
		l.run(l.newID(), &job{Label: "pulse", Tenant: api.DefaultTenant, Steps: []step{{Op: "counter_add", Key: "counter/pulse", N: 1}}})
	})
	busy.offer(l, ctx, steadyTenant, busy.steady*p.scale)
	l.group.Go(func() {
		time.Sleep(floodDelay)
		busy.offer(l, ctx, floodTenant, busy.flood*p.scale)
	})
	if p.profile != basicProfile {
		l.offerTrespassers(ctx)
	}
	if busy.neighbours {
		l.offerNeighbours(ctx)
	}
	if busy.clauses {
		l.offerClauses(ctx, p.seed)
	}
	if busy.full {
		l.offerFull(ctx, p.seed)
	}
	for _, gateway := range l.pinned {
		l.group.Go(func() { l.browse(ctx, gateway) })
	}
	l.group.Go(func() { l.watch(ctx) })
	<-ctx.Done()
	stopped := time.Now()
	l.group.Wait()
	return errors.Join(l.readBack(stopped, areas), l.err)
}

// keepPlaying plays one job after another until ctx ends.
func (l *load) keepPlaying(ctx context.Context, source rand.Source, next func(random *rand.Rand, id string) *job) {
	l.group.Go(func() {
		for random := rand.New(source); ctx.Err() == nil; {
			id := l.newID()
			l.play(id, next(random, id))
		}
	})
}

// every starts a call at each interval until ctx ends, whether or not the earlier ones have returned.
func (l *load) every(ctx context.Context, interval time.Duration, call func()) {
	l.group.Go(func() {
		for tick := time.Tick(interval); ctx.Err() == nil; <-tick {
			l.group.Go(call)
		}
	})
}

// widen prepares what every profile but the basic one needs.
func (l *load) widen(ctx context.Context, profile string) error {
	l.add(&event{Kind: kindProfile, ID: profile}, nil)
	for _, cluster := range l.clients {
		pipeline, err := cluster.NewPipeline(context.WithoutCancel(ctx))
		if err != nil {
			return err
		}
		l.pipelines = append(l.pipelines, pipeline)
	}
	_, err := l.anyClient().SetTenant(ctx, limited)
	return err
}

func (l *load) newID() string { return fmt.Sprint("r", l.serial.Add(1)) }

func (l *load) anyClient() *client.Client { return l.clients[rand.IntN(len(l.clients))] }

// busyTenants are those that every load has.
func busyTenants(steadyWeight uint32) []*api.Tenant {
	return []*api.Tenant{
		{Name: mainTenant, Weight: 4, AllowApply: true}, {Name: steadyTenant, Weight: steadyWeight, AllowApply: true}, {Name: floodTenant, Weight: 1, AllowApply: true},
	}
}

func (l *load) prepare(ctx context.Context, steadyWeight uint32) error {
	cluster := l.anyClient()
	if head, err := cluster.Head(ctx); err != nil {
		return err
	} else if head != 0 {
		return fmt.Errorf("the audit accounts for every commit, so it needs a cluster that has none; this one has %d", head)
	}
	for _, tenant := range busyTenants(steadyWeight) {
		if _, err := cluster.SetTenant(ctx, tenant); err != nil {
			return err
		}
	}
	sent := time.Now()
	receipt, err := cluster.SetPolicy(ctx, policy+clausePolicy)
	if err != nil {
		return err
	}
	l.add(&event{Kind: kindRun, Sent: sent, ID: receipt.Id, Job: &job{Label: "policy"}, Receipt: receipt}, nil)
	return l.mustCommit(
		&job{Label: "import", Tenant: mainTenant, Steps: firstFiles()},
		&job{Label: "context", Tenant: mainTenant, Steps: each(spread, step{Op: "context_put", Key: "context/%d", Text: "0"})},
	)
}

func (l *load) mustCommit(jobs ...*job) error {
	for _, first := range jobs {
		if e := l.run(l.newID(), first); e.Receipt.GetOutcome() != api.Committed {
			return fmt.Errorf("the first %s did not commit: %s%s", first.Label, e.Error, e.Receipt.GetDetail())
		}
	}
	return nil
}

// play runs a job, with whatever its label asks for around it.
func (l *load) play(id string, j *job) {
	var beside sync.WaitGroup
	switch j.Label {
	case "twice":
		beside.Go(func() { l.run(id, j) })
	case "duel":
		rival, stop := context.WithCancel(context.Background())
		beside.Go(func() {
			l.run(l.newID(), &job{Label: j.Label, Tenant: j.Tenant, Steps: duel(1)})
			stop()
		})
		beside.Go(func() {
			for ; rival.Err() == nil; time.Sleep(100 * time.Millisecond) {
				l.run(l.newID(), &job{Label: "pulse", Tenant: j.Tenant, Steps: each(2, step{Op: "counter_add", Key: "counter/duel%d", N: 1})})
			}
		})
	case "kill":
		beside.Go(func() {
			time.Sleep(rand.N(400 * time.Millisecond))
			sent := time.Now()
			if receipt, err := l.anyClient().Kill(context.Background(), id); err == nil {
				l.add(&event{Kind: kindLookup, Sent: sent, ID: id, Receipt: receipt}, nil)
			}
		})
	}
	e := l.run(id, j)
	beside.Wait()
	switch {
	case j.Label == "proposal" && e.Receipt.GetReason() == api.ReasonDryRun:
		l.twice(&job{Label: "checked", Tenant: j.Tenant, Applies: id, Steps: []step{{Op: "hash", Key: j.Steps[0].Key}, {Op: "sleep", N: 100}}})
	case j.Label == "regret" && e.Receipt.GetOutcome() == api.Committed:
		l.twice(&job{Label: "revert", Tenant: j.Tenant, Reverts: id, Steps: []step{{Op: "counter_add", Key: j.Steps[0].Key, N: -j.Steps[0].N}}})
	case e.Receipt.GetReason() == api.ReasonDryRun:
		l.run(l.newID(), &job{Label: "apply", Tenant: j.Tenant, Applies: id})
	case e.Receipt != nil && rand.IntN(8) == 0:
		// An id that has ended must start nothing, whatever comes with it.
		l.run(id, &job{Label: "again", Tenant: j.Tenant, Steps: []step{{Op: "write", Key: "hot/again", Text: id}}})
	}
}

// run asks for a job under one id until it has a receipt or a refusal, and returns the last answer.
func (l *load) run(id string, j *job) *event {
	l.ids.Store(id, nil)
	first := time.Now()
	for unsure, since := false, first; ; unsure = true {
		ctx, cancel := context.WithDeadline(context.Background(), since.Add(receiptPatience))
		e := &event{Kind: kindRun, Sent: time.Now(), ID: id, Job: j}
		var err error
		var result *api.RunResult
		switch {
		case j.Label == "import":
			result = new(api.RunResult)
			result.Receipt, err = importFiles(ctx, l.anyClient(), id, j)
		case j.Label == "open":
			result = new(api.RunResult)
			result.Receipt, err = drive(ctx, l.anyClient(), e)
		case j.Piped:
			result, err = l.pipelines[rand.IntN(len(l.pipelines))].Run(j.spec(id))
		default:
			result, err = l.anyClient().RunAttached(ctx, j.spec(id), func(frame *api.OutputFrame) {
				if j.begun != nil {
					j.begun()
				}
				if !frame.Stderr {
					e.Output += string(frame.Data)
				} else if j.Label == "press" || j.Tenant == litterTenant {
					e.Usage += string(frame.Data)
				}
			})
		}
		expired := ctx.Err() != nil
		cancel()
		e.Receipt = result.GetReceipt()
		if unknown, is := errors.AsType[*client.UnknownOutcomeError](err); is && unknown.Earlier {
			err = unknown.Cause // each request's own answer is judged
		}
		if refusal, refused := errors.AsType[*client.RefusedError](err); refused {
			e.Refused, e.Quota, e.RetryAfter = true, refusal.Quota, refusal.RetryAfter
		}
		l.add(e, err)
		// A refusal says nothing about an earlier request that is still on its way.
		if err == nil || expired || e.Refused && (!unsure || time.Since(first) > receiptPatience) {
			return e
		}
		if e.Refused {
			since = e.Got
		}
		time.Sleep(max(e.RetryAfter, 200*time.Millisecond))
	}
}

func importFiles(ctx context.Context, cluster *client.Client, id string, j *job) (*api.Receipt, error) {
	result, err := cluster.Import(ctx, &api.ImportHeader{Id: id, Tenant: j.Tenant}, func(yield func(client.File, error) bool) {
		for _, s := range j.Steps {
			if !yield(client.File{Path: s.Key, Data: []byte(s.Text + "\n")}, nil) {
				return
			}
		}
	})
	return result.GetReceipt(), err
}
