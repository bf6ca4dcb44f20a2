package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An order is one of the operator's calls. Whatever the log shows of it must lie between its sending and its answer.
type order struct {
	effect      string
	after, upTo uint64 // log indexes
}

// operator keeps the orders so far, and the effects that the log has had.
type operator struct {
	orders  []*order
	effects []loggedEffect
	// changing is held for each change of settings, which are made one at a time.
	changing bool
}

type loggedEffect struct {
	index uint64
	// either of these orders would explain it
	effects []string
}

// command makes a call as the client library does: through any gateway, with a new position for each try, until one is answered.
func (s *simulation) command(subject, effect string, request func() *pb.Request) {
	s.Note("the operator says: %s", effect)
	made, id := &order{effect, s.auditor.index, math.MaxUint64}, fmt.Sprint(len(s.operator.orders))
	s.operator.orders = append(s.operator.orders, made)
	for ; ; s.Sleep(retryDelay) {
		fence := &pb.Fence{Subject: subject, Position: s.sequence(getHead()).Index}
		try, gateway := request(), world.Pick(s.World, s.gateways...)
		if try.Fence = fence; try.GetConfigure() != nil {
			fence.Id = id
		}
		response, err := callOnce(s.link, gateway.Machine, try, gateway.operate)
		if status := response.GetStatus(); err == nil && status != pb.Response_SUPERSEDED && status != pb.Response_CONFLICT {
			made.upTo = response.Index
			return
		}
	}
}

func (s *simulation) configure(subject, effect string, change func() *pb.Configure) {
	for s.operator.changing {
		s.Sleep(retryDelay)
	}
	s.operator.changing = true
	s.command(subject, effect, func() *pb.Request { return &pb.Request{Call: &pb.Request_Configure{Configure: change()}} })
	s.operator.changing = false
}

func (s *simulation) retain(versions uint64) {
	var seconds uint64
	if s.ByAge {
		seconds = uint64(retainedAge / time.Second)
	}
	s.configure("history", fmt.Sprint("retain ", versions), func() *pb.Configure { return &pb.Configure{KeepVersions: &versions, KeepSeconds: seconds} })
}

func (s *simulation) drain(name string) {
	s.configure(name, "drain "+name, func() *pb.Configure { return &pb.Configure{DrainNode: name} })
}

// setPaused also makes the tenant.
func (s *simulation) setPaused(tenant string, paused bool) {
	s.configure(tenant, fmt.Sprint("pause ", tenant, " ", paused), func() *pb.Configure {
		return &pb.Configure{SetTenant: &api.Tenant{Name: tenant, Weight: 1, Paused: paused}, PreviousTenant: s.link.tenant(tenant)}
	})
}

func (s *simulation) killRuns(kill *pb.Kill) {
	effect := "kill " + kill.Run + kill.Tenant
	s.command(effect, effect, func() *pb.Request { return &pb.Request{Call: &pb.Request_Kill{Kill: kill}} })
}

// changeOnesMind gives an order, and later undoes it or goes on as if it were over.
func (s *simulation) changeOnesMind() {
	tenant, rest := world.Pick(s.World, api.DefaultTenant, otherTenant), s.awhile()
	s.meddle(world.Pick(s.World,
		func() { s.setPaused(tenant, true); s.Sleep(rest); s.setPaused(tenant, false) },
		// Only a shorter history could fail a reader.
		func() { s.retain(1 << 40); s.Sleep(rest / 10); s.retain(s.shape.keptVersions) },
		func() { s.killRuns(&pb.Kill{Tenant: tenant}) },
		func() { s.killRuns(&pb.Kill{Run: fmt.Sprint("hot-", len(s.workload.runs)+s.IntN(3))}) },
	))
}

// meddle runs a task of the operator's, which healing waits for.
func (s *simulation) meddle(task func()) {
	s.faults.meddling++
	s.client.Spawn(func() {
		task()
		s.faults.meddling--
	})
}

// noteEffect keeps a committed record that only an order can explain.
func (o *operator) noteEffect(index uint64, record *pb.Record) {
	var effects []string
	switch change, receipt := record.GetReconfigured(), record.GetEnd().GetReceipt(); {
	case change != nil && change.KeepVersions != nil:
		effects = []string{fmt.Sprint("retain ", *change.KeepVersions)}
	case change.GetSetTenant() != nil:
		effects = []string{fmt.Sprint("pause ", change.SetTenant.Name, " ", change.SetTenant.Paused)}
	case receipt.GetReason() == api.ReasonKill && receipt.Detail != "": // an import that gives up says nothing
		effects = []string{"kill " + receipt.Id, "kill " + receipt.Tenant}
	default:
		return
	}
	o.effects = append(o.effects, loggedEffect{index, effects})
}

func (s *simulation) judgeOrders() {
	for _, logged := range s.operator.effects {
		if !slices.ContainsFunc(s.operator.orders, func(o *order) bool {
			return slices.Contains(logged.effects, o.effect) && o.after < logged.index && logged.index <= o.upTo
		}) {
			s.failf("a call took effect late: entry %d has %q, and no such call was under way", logged.index, logged.effects[0])
		}
	}
}

// park pauses a tenant once some of its runs have begun, so that their commits wait with their bodies staged.
func (s *simulation) park() (resume func()) {
	for range 4 + s.IntN(8) {
		s.offer(s.parkingRun())
	}
	s.Sleep(300 * time.Millisecond)
	s.setPaused(otherTenant, true)
	s.Sleep(3 * time.Second)
	return func() { s.setPaused(otherTenant, false) }
}
