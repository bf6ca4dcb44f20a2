package sim

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// A worker's admission is the real one. It takes every run to need a sandbox, so that a few runs can fill a worker,
// and none to need a core.

func (n *workerNode) startAdmission() {
	n.admission = admission.New(admission.Options{Cores: 1, Sandboxes: n.sim.shape.sandboxes})
	n.Every(admission.TickInterval, func() {
		for _, tenant := range n.link.config.Tenants {
			n.admission.SetWeight(tenant.Name, tenant.Weight)
		}
		n.admission.Tick()
	})
}

func (n *workerNode) report(beat *pb.Heartbeat) {
	beat.Ready, beat.Demands = !n.stopping, n.admission.Report()
	beat.Stopping = n.stopping
	slices.SortFunc(beat.Demands, func(a, b *pb.Demand) int { return cmp.Compare(a.Tenant, b.Tenant) })
}

// execute carries a run out in its turn, or refuses it.
func (n *workerNode) execute(request *pb.Execute, reply func(*pb.Executed, error)) {
	offered, alive := n.sim.Elapsed(), n.Alive()
	n.admission.Offer(&admission.Offer{
		Tenant: request.Spec.Tenant, Sandbox: true, Detach: request.Restart, Restart: request.Restart, Bytes: request.SizeVT(),
		Refuse: func(refusal *pb.Refusal) {
			n.sim.Events[Shed]++
			reply(&pb.Executed{Status: pb.Response_REFUSED, Refusal: refusal}, nil)
		},
		Start: func(ticket *admission.Ticket) {
			if !alive() { // the tasks of a killed process give up their places as they unwind
				return
			} else if n.sim.Elapsed() > offered {
				n.sim.Events[Queued]++
			}
			n.Spawn(func() { reply(n.carry(request, ticket, n.sim.Elapsed()-offered)) })
		},
	})
}

// idle reports whether every place is free, and both gates are empty.
func (n *workerNode) idle() bool {
	load := n.admission.Load()
	return load.Queued == 0 && load.Commits == 0 && load.InWindow == 0 && load.Sandboxes == admission.Places{}
}

// A runMachine implements lifecycle.Machine for one run.
type runMachine struct {
	*workerNode
	ticket *admission.Ticket
}

// poll is how often a task looks at its context, since waiting on one takes a goroutine.
const poll = 100 * time.Millisecond

func (m runMachine) Enter(ctx context.Context, urgent bool) (leave func(), err error) {
	defer m.ticket.Computing(0)
	placed, wake := false, func() {}
	if m.ticket.Enter(urgent, func() { placed = true; wake() }) {
		return m.ticket.Leave, nil
	}
	m.ticket.Idle()
	defer m.ticket.Busy()
	for !placed {
		if ctx.Err() != nil {
			m.ticket.Leave()
			return nil, ctx.Err()
		}
		m.sim.Await(poll, func(w func()) { wake = w })
	}
	return m.ticket.Leave, nil
}

// awaitTurn is a meter.Await.
func (s *simulation) awaitTurn(ctx context.Context, ready func(wake func()) bool) error {
	woken, wake := false, func() {}
	if ready(func() { woken = true; wake() }) {
		return nil
	}
	for !woken && ctx.Err() == nil {
		s.Await(poll, func(w func()) { wake = w })
	}
	return context.Cause(ctx)
}

// Run starts a tool or the member of a family, whichever the run is.
func (m runMachine) Run(ctx context.Context, command *lifecycle.Command) (lifecycle.Exit, error) {
	for _, pair := range command.Env {
		if t := m.sim.tools[strings.TrimPrefix(pair, agent.RunVariable+"=")]; t != nil {
			return m.runTool(ctx, t, command)
		}
	}
	return m.runMember(ctx, command)
}

func newSpill() (branch.Spill, error) {
	return vfs.NewMem().OpenReadWrite("spill", vfs.WriteCategoryUnspecified)
}

func (runMachine) NewSpill() (branch.Spill, error) { return newSpill() }

func (m runMachine) ScriptClock(ctx context.Context) script.Clock { return scriptClock{m, ctx} }

type scriptClock struct {
	runMachine
	ctx context.Context
}

func (c scriptClock) Sleep(duration time.Duration) error {
	c.ticket.Idle()
	defer c.ticket.Busy()
	return c.Burn(duration)
}

func (c scriptClock) Burn(duration time.Duration) error {
	for ; duration > 0 && c.ctx.Err() == nil; duration -= poll {
		c.sim.Sleep(min(duration, poll))
	}
	return context.Cause(c.ctx)
}
