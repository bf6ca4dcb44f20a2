package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/accept"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/gateway/queue"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

const (
	// bookkeepingLimit ends a write to the queue whose gateway has stalled.
	bookkeepingLimit = time.Minute
	// bookkeepingSummary tells such a write from other runs. No command has it, since the parentheses would be quoted.
	bookkeepingSummary = "(save the queue)"
	// findsAtOnce bounds the receipts that one search for ids is reading.
	findsAtOnce = 64
)

// queuePorts is the gateway as a queue.Cluster.
type queuePorts struct{ g *gateway }

// forQueue gives an error the form that package queue tells apart.
func forQueue(err error) error {
	if refusal, ok := errors.AsType[refused](err); ok {
		return queue.Refused{Refusal: refusal.Refusal}
	} else if err != nil {
		return public(err)
	}
	return nil
}

// schedulerOf returns the gateway that schedules a tenant's queue, or nil. The choice is by rendezvous hashing,
// so the loss of a gateway moves only its own tenants.
func (r *roster) schedulerOf(tenant string) (chosen *pb.Node) {
	var highest uint64
	for _, n := range r.schedulers {
		if score := xxhash.Sum64String(n.Name + "/" + tenant); score >= highest {
			chosen, highest = n, score
		}
	}
	return chosen
}

// indexForQueue notes the gateways that schedule, and the runs that must wait at workers to keep them busy.
func (r *roster) indexForQueue() {
	const perWorker, most = 4, 16 // a full worker lets at least twice that many wait
	for _, n := range r.config.Nodes {
		switch {
		case n.Lost:
		case n.Role == identity.Gateway && n.Schedules:
			r.schedulers = append(r.schedulers, n)
		case n.Role == identity.Worker && takesWork(n):
			r.window += min(perWorker+int(n.Cores), most)
		}
	}
}

func (p queuePorts) Tenant(name string) (*api.Tenant, bool) {
	r := p.g.currentRoster()
	return r.tenants[name], r.schedulerOf(name).GetName() == p.g.node.Name
}

func (p queuePorts) Window() int { return max(p.g.currentRoster().window, 1) }

func (p queuePorts) Check(_ string, spec *api.RunSpec) error {
	err := checkSpec(spec, p.g.currentRoster().config, p.g.node.Settings.AllowInline)
	if err == nil && spec.Id != "" {
		_, err = runID(spec.Id)
	}
	if err != nil {
		return errors.New(public(err).Message())
	}
	return nil
}

func (p queuePorts) Head(ctx context.Context) (version, index uint64, err error) {
	position, err := p.g.head(ctx)
	switch {
	case err != nil:
		return 0, 0, err
	case position.Error != "":
		return 0, 0, unavailable("%s", position.Error)
	case !placed(p.g.link.Config()):
		return 0, 0, unavailable("the cluster is waiting for its stores")
	}
	p.g.hearing.note(p.g.link.Config(), p.g.node.Name, position.Index)
	return position.Head, position.Index, nil
}

func (p queuePorts) Get(ctx context.Context, tenant string, version uint64, keys ...string) ([]*pb.Entry, error) {
	return patiently(ctx, func(ctx context.Context) ([]*pb.Entry, error) {
		return p.g.stores.At(tenant, version).ContextEntries(ctx, keys)
	})
}

func (p queuePorts) List(
	ctx context.Context,
	tenant string,
	version uint64,
	prefix string,
	values bool,
) ([]*pb.Entry, error) {
	return patiently(ctx, func(ctx context.Context) ([]*pb.Entry, error) {
		return p.g.stores.At(tenant, version).ContextList(ctx, prefix, values)
	})
}

// acceptForQueue has the leader accept a run that starts no agent. It returns the gateway's lease too.
func (g *gateway) acceptForQueue(tenant string, call *pb.Accept) (*pb.Response, context.Context, error) {
	incarnation, lease, err := g.link.Lease(g.contact.soon())
	if err != nil {
		return nil, nil, unavailable("%s has no lease", g.node.Name)
	}
	call.Node, call.Incarnation, call.Nonce, call.Bookkeeping = g.node.Name, incarnation, node.NewIncarnation(), true
	receipts := func(_ context.Context, tenant, id string, index uint64) (*pb.End, uint64, error) {
		return g.StoredEnd(tenant, id, index)
	}
	verdict, err := accept.Run(lease, g.link, receipts, tenant, 0, call)
	switch verdict.GetStatus() {
	case pb.Response_REFUSED:
		err = refusalOf(verdict.Refusal)
	case pb.Response_INVALID:
		err = invalid("%s", verdict.Error)
	case pb.Response_FENCED:
		err = unavailable("%s has lost its lease", g.node.Name)
	}
	return verdict, lease, err
}

func (p queuePorts) Commit(tenant string, charged bool, prepare func(fork uint64) (*pb.Commit, error)) error {
	id, _ := runID("")
	call := &pb.Accept{Run: "queue-" + id, Operators: !charged}
	return p.g.keepBooks(tenant, "the queue", call, func(run *ownRun) (*pb.Submit, error) {
		commit, err := prepare(run.fork)
		return &pb.Submit{Commit: commit}, err
	})
}

// bookkeepingRun returns the run that acceptForQueue has had accepted.
func (g *gateway) bookkeepingRun(lease context.Context, tenant string, call *pb.Accept, verdict *pb.Response) *ownRun {
	start := verdict.Start
	attempt := &pb.Attempt{Run: call.Run, Serial: start.Serial, Number: start.Attempt, Incarnation: call.Incarnation}
	run := &ownRun{gateway: g, tenant: tenant, attempt: attempt, lease: lease}
	run.fork, run.configEpoch = verdict.Head, verdict.ConfigEpoch
	return run
}

// keepBooks makes a commit of the cluster's own, under a new id. It saves what the subject names.
func (g *gateway) keepBooks(tenant, subject string, call *pb.Accept, prepare func(*ownRun) (*pb.Submit, error)) error {
	if !g.ownRuns.TryRLock() {
		return unavailable("%s is stopping", g.node.Name)
	}
	defer g.ownRuns.RUnlock()
	// Nobody has had the id, so it had no receipt at whatever index the gateway last heard of.
	call.AbsentAtIndex = g.link.Heard().Index
	call.Summary, call.TimeoutMs = bookkeepingSummary, uint32(bookkeepingLimit.Milliseconds())
	verdict, lease, err := g.acceptForQueue(tenant, call)
	if err != nil {
		return forQueue(err)
	} else if verdict.Status != pb.Response_OK {
		return unavailable("the leader answered %v", verdict.Status)
	}
	run := g.bookkeepingRun(lease, tenant, call, verdict)
	submit, err := prepare(run)
	if err == nil {
		submit.Commit.Fork = verdict.Head
		submit.Receipt = &api.Receipt{Message: "Save " + subject, Bookkeeping: true}
		_, err = run.call(&pb.Request{Call: &pb.Request_Submit{Submit: submit}})
	}
	if over, ok := errors.AsType[ended](err); ok && over.receipt.GetOutcome() == api.Committed {
		return nil
	}
	receipt := &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonClosed, Bookkeeping: true}
	_, _ = run.call(&pb.Request{Call: &pb.Request_Finish{Finish: &pb.Finish{Receipt: receipt}}}) // or its lease ends it
	return cmp.Or(err, unavailable("another gateway has written to %s", subject))
}

func (p queuePorts) Find(ctx context.Context, tenant string, ids []string) ([]queue.Found, error) {
	known, err := p.g.Recall(ctx, tenant, ids)
	if err != nil {
		return nil, err
	}
	slices.Sort(known)
	known = slices.Compact(known)
	found := make([]queue.Found, len(known))
	var reads errgroup.Group
	reads.SetLimit(findsAtOnce)
	for i, id := range known {
		reads.Go(func() error {
			end, _, err := p.g.StoredEnd(tenant, id, 0) // most have ended, and that spares the leader
			var live *api.LiveRun
			owner := end.GetReceipt().Owner()
			if end == nil && err == nil {
				end, live, owner, err = p.g.AnyRun(ctx, tenant, id)
			}
			found[i] = queue.Found{ID: id, Owner: owner, Receipt: end.GetReceipt(), Head: end.GetHead()}
			if owner != "" {
				found[i].Kind = summary.KindOfRun(end.GetReceipt(), live)
			}
			return err
		})
	}
	err = reads.Wait()
	return slices.DeleteFunc(found, func(f queue.Found) bool { return f.Owner == "" }), err
}

func (p queuePorts) Live(ctx context.Context, tenant string, ids []string) ([]string, error) {
	recall := &pb.Recall{Runs: ids, AbsentAtIndex: math.MaxUint64}
	response, err := p.g.ask(ctx, &pb.Request{Tenant: tenant, Call: &pb.Request_Recall{Recall: recall}})
	return response.GetKnown(), err
}

// Run sends a queued run as its tenant's own token would.
func (p queuePorts) Run(ctx context.Context, start queue.Start) (*api.Receipt, error) {
	who := &caller{tenant: start.Spec.Tenant, roster: p.g.currentRoster(), isQueue: true}
	who.rules.Tenant = who.roster.tenants[who.tenant]
	e, err := p.g.admit(who, &api.RunRequest{Spec: start.Spec, Resent: start.Resent})
	if err != nil {
		return nil, forQueue(err)
	}
	e.queued, e.Request.Background, e.Request.Restored = &start, start.Background, start.Restored
	result, err := e.run(ctx)
	if err == nil {
		start.Answered(result)
	}
	return result.GetReceipt(), forQueue(err)
}

func (p queuePorts) End(ctx context.Context, spec *api.RunSpec, ending *api.Receipt) (*api.Receipt, error) {
	g := p.g
	end, absentAt, err := g.StoredEnd(spec.Tenant, spec.Id, 0)
	if err != nil {
		return nil, err
	}
	var live *api.LiveRun
	if end == nil {
		ending = ending.CloneVT()
		ending.DryRun = new(spec.DryRun)
		verdict, _, err := g.acceptForQueue(spec.Tenant, &pb.Accept{
			Run: spec.Id, Summary: summary.Of(spec, g.currentRoster().tenants[spec.Tenant]),
			AbsentAtIndex: absentAt, Killed: true, Ending: ending,
		})
		if err != nil || verdict.Receipt != nil {
			return verdict.GetReceipt(), forQueue(err)
		}
		if end, live, _, err = g.AnyRun(ctx, spec.Tenant, spec.Id); err != nil {
			return nil, err
		}
	}
	if end == nil && live == nil {
		return nil, unavailable("%s cannot find the run %s", g.node.Name, spec.Id)
	}
	switch err = (&caller{tenant: spec.Tenant}).asking(summary.KindOfSpec(spec)).Repeats(spec.Id, end.GetReceipt(), live); {
	case err != nil:
		return nil, public(err)
	case live != nil && ending.Outcome == api.Killed:
		return g.killLive(ctx, live)
	case live != nil:
		end, err = g.AwaitEnd(ctx, live)
	}
	return end.GetReceipt(), err
}

func (p queuePorts) Admit(tenant string) error {
	return forQueue(p.g.checkMayQueue(p.g.currentRoster().tenants[tenant]))
}

func (p queuePorts) Pass(ctx context.Context, tenant string, fence *pb.Fence, closes bool) error {
	call := &pb.Request_GetHead{GetHead: &pb.GetHead{ClosesFence: closes}}
	_, err := p.g.ask(ctx, &pb.Request{Tenant: tenant, Fence: fence, Call: call})
	return forQueue(err)
}

// Withdraw gives up on a silent worker, whose runs the leader refuses in their turn.
func (p queuePorts) Withdraw(ctx context.Context, tenant string) {
	_, _ = p.g.askQueues(ctx, listPatience, &pb.Queued{Tenant: tenant, Withdraw: true})
}
