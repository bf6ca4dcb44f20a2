package sim

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// queues is what the simulation keeps of the durable queue.
type queues struct {
	// serving ends once every queued run has, so that no more versions are made while the history is judged.
	serving context.Context
	stop    context.CancelFunc
	// writes has the receipts of the queue's own commits.
	writes []*api.Receipt
	// owed has the runs that were acknowledged as queued, and whose receipts the client awaits.
	owed []string
}

// A campaign is one that the client has started.
type campaign struct {
	tenant, name string
	runs         []*queuedRun
	cancelled    bool
}

// A queuedRun has the record of its latest try.
type queuedRun struct {
	*checker.Record
	work    *trace.Run
	after   *queuedRun
	retries int
}

// runCampaigns uses the queue all through the faults, while its schedulers are given up for lost and return.
func (s *simulation) runCampaigns() {
	s.startCampaigns()
	for range 2 {
		s.Sleep(s.Between(0, 4*time.Second))
		tenant := world.Pick(s.World, api.DefaultTenant, otherTenant)
		name := schedulerOf(s.link.config, tenant)
		at := slices.IndexFunc(s.gateways, func(n *gatewayNode) bool { return n.Name == name })
		if at < 0 || s.faults.over {
			continue
		}
		s.Note("story: %s is paused until another schedules for %s", name, tenant)
		s.gateways[at].Pause()
		if s.within(20*time.Second, func() bool { return schedulerOf(s.link.config, tenant) != name }) {
			s.Events[SchedulerReplaced]++
		}
		s.queueSingles(tenant)
		s.Sleep(s.Between(0, 2*time.Second))
		s.gateways[at].Resume()
		s.queueSingles(tenant)
	}
}

func (s *simulation) startCampaigns() {
	for i, tenant := range []string{api.DefaultTenant, otherTenant, otherTenant} {
		s.meddle(func() { s.steer(&campaign{tenant: tenant, name: fmt.Sprint("campaign-", i)}) })
		s.queueSingles(tenant)
	}
}

// askQueue repeats a call until the tenant's scheduler has answered it.
func (s *simulation) askQueue(tenant string, request func() *pb.QueueCall) *pb.QueueReply {
	for ; ; s.Sleep(s.Between(retryDelay, 10*retryDelay)) {
		call, gateway := request(), world.Pick(s.World, s.gateways...)
		call.Tenant = tenant
		reply, err := callOnce(s.link, gateway.Machine, call, gateway.callQueue)
		if failure := reply.GetFailure(); failure != nil {
			s.failf("the queue has lost something that it acknowledged: %s", failure.Error)
		} else if err == nil {
			return reply
		}
	}
}

// landQueued queues a run, and returns its receipt.
func (s *simulation) landQueued(spec *api.RunSpec) *api.Receipt {
	s.askQueue(spec.Tenant, func() *pb.QueueCall { return &pb.QueueCall{Call: &pb.QueueCall_Add{Add: spec}} })
	return s.awaitQueued(spec.Id)
}

// awaitQueued asks no gateway, since a queued run must get its receipt whether or not its caller stays.
func (s *simulation) awaitQueued(id string) *api.Receipt {
	s.queues.owed = append(s.queues.owed, id)
	for s.auditor.receipts[id] == nil {
		s.Sleep(250 * time.Millisecond)
	}
	s.queues.owed = slices.DeleteFunc(s.queues.owed, func(other string) bool { return other == id })
	if s.auditor.receipts[id].Version > 0 {
		s.Events[QueuedRunLanded]++
	}
	return s.auditor.receipts[id]
}

func (s *simulation) queuedWork(tenant string) *trace.Run {
	work := world.Pick(s.World, s.hotRun, s.mergingRun, s.listingRun)()
	work.Tenant = tenant
	if s.Chance(0.1) {
		work.Steps = append(work.Steps, script.Step{Op: script.Crash, Number: 3})
	}
	return work
}

func (s *simulation) queueSingles(tenant string) {
	for range 4 {
		s.meddle(func() {
			s.Sleep(s.Between(0, 2*time.Second))
			work := s.queuedWork(tenant)
			record := s.expect(work)
			s.conclude(record, s.landQueued(s.specOf(work)))
		})
	}
}

// steer starts a campaign and changes it at random, and then checks how it ended.
func (s *simulation) steer(c *campaign) {
	s.extend(c)
	s.Sleep(s.Between(0, time.Second))
	s.checkBackup(c)
	for range s.IntN(6) {
		s.Sleep(s.Between(0, world.Pick(s.World, time.Second, 8*time.Second)))
		world.Pick(s.World, s.extend, s.extend, s.pauseCampaign, s.cancel, s.retry, s.checkBackup, s.lookUp)(c)
	}
	s.judgeCampaign(c)
}

func (s *simulation) extend(c *campaign) {
	var file bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&file, gzip.HuffmanOnly)
	for range 2 + s.IntN(6) {
		work := s.queuedWork(c.tenant)
		run := &queuedRun{Record: s.expect(work), work: work}
		line := map[string]any{"id": work.ID, "inline_script": s.specOf(work).InlineScript}
		if len(c.runs) > 0 && s.Chance(0.4) {
			run.after = world.Pick(s.World, c.runs...)
			line["after"] = []string{run.after.work.ID}
		}
		_ = json.NewEncoder(compressor).Encode(line) // a buffer takes every write
		c.runs = append(c.runs, run)
	}
	_ = compressor.Close()
	request := &api.StartCampaignRequest{
		Name: c.name, Defaults: &api.RunSpec{TimeoutMs: timeoutMs}, LinesGzip: file.Bytes(),
		Parallel: new(world.Pick[uint32](s.World, 0, 1, 3)),
	}
	s.askQueue(c.tenant, func() *pb.QueueCall { return &pb.QueueCall{Call: &pb.QueueCall_Start{Start: request}} })
}

func (s *simulation) control(c *campaign, action api.ControlCampaignRequest_Action) {
	s.Note("%s is told: %v", c.name, action)
	id := fmt.Sprint(s.Uint64())
	s.askQueue(c.tenant, func() *pb.QueueCall {
		position := s.sequence(getHead()).Index
		request := &api.ControlCampaignRequest{Name: c.name, Action: action, FencePosition: position, FenceId: id}
		return &pb.QueueCall{Call: &pb.QueueCall_Control{Control: request}}
	})
}

// lookUp asks about a run, as `receipt` or `kill` does. The queue must have it until it has a receipt.
func (s *simulation) lookUp(c *campaign) {
	id := world.Pick(s.World, c.runs...).ID
	request := &pb.FindQueued{Campaign: c.name, Run: id, Wait: s.Chance(0.3), Kill: s.Chance(0.3)}
	if request.Kill {
		s.allowKill(id)
	}
	reply := s.askQueue(c.tenant, func() *pb.QueueCall { return &pb.QueueCall{Call: &pb.QueueCall_Find{Find: request}} })
	if len(reply.Runs) == 0 && s.auditor.receipts[id] == nil {
		s.failf("the queue has lost %s", id)
	}
}

// allowKill explains a kill from now on, since a scheduler goes on with one after it has answered.
func (s *simulation) allowKill(id string) {
	s.operator.orders = append(s.operator.orders, &order{"kill " + id, s.auditor.index, math.MaxUint64})
}

func (s *simulation) pauseCampaign(c *campaign) {
	s.control(c, api.ControlCampaignRequest_ACTION_PAUSE)
	s.Sleep(s.Between(0, 3*time.Second))
	s.control(c, api.ControlCampaignRequest_ACTION_RESUME)
}

func (s *simulation) cancel(c *campaign) {
	for _, run := range c.runs {
		s.allowKill(run.ID)
	}
	c.cancelled = true
	s.control(c, api.ControlCampaignRequest_ACTION_CANCEL)
}

func (s *simulation) retry(c *campaign) {
	s.judgeCampaign(c)
	for _, run := range c.runs {
		if run.Outcome != api.Committed {
			run.retries++
			run.Record = s.expect(run.work)
			run.ID = fmt.Sprint(run.work.ID, ".retry", run.retries)
			s.Events[QueuedRunRetried]++
		}
	}
	c.cancelled = false
	s.control(c, api.ControlCampaignRequest_ACTION_RETRY)
}

// judgeCampaign waits for the receipts of a campaign's runs, and holds them against each other and its status.
func (s *simulation) judgeCampaign(c *campaign) {
	outcomes := map[string]uint32{}
	for _, run := range c.runs {
		if run.Outcome == checker.Unknown {
			s.conclude(run.Record, s.awaitQueued(run.ID))
			s.judgeTurn(c, run)
		}
		outcomes[run.Outcome]++
	}
	status, request := &api.Campaign{}, &api.GetCampaignRequest{Name: c.name, Wait: true}
	get := func() *pb.QueueCall { return &pb.QueueCall{Call: &pb.QueueCall_Get{Get: request}} }
	for status.State != api.CampaignDone {
		status = s.askQueue(c.tenant, get).Campaigns[0]
	}
	counted := [...]uint32{status.Committed, status.Aborted, status.Killed}
	if counted != [...]uint32{outcomes[api.Committed], outcomes[api.Aborted], outcomes[api.Killed]} {
		s.failf("the status of %s counts %v, and its receipts %v", c.name, counted, outcomes)
	}
}

// judgeTurn checks a run that has ended against its predecessor, which has too.
func (s *simulation) judgeTurn(c *campaign, run *queuedRun) {
	doomed := run.after != nil && run.after.Outcome != api.Committed
	switch {
	case run.Reason == api.ReasonCancelled && !c.cancelled:
		s.failf("%s was cancelled, and nobody had asked for that", run.ID)
	case run.Reason == api.ReasonCancelled:
		s.Events[QueuedRunCancelled]++
	case run.Reason == api.ReasonPredecessorFailed && doomed:
		s.Events[PredecessorFailed]++
	case run.Reason == api.ReasonPredecessorFailed:
		s.failf("%s was ended for a predecessor that did not fail", run.ID)
	case doomed && s.auditor.attempts[run.ID] != nil, run.after != nil && run.Version > 0 && run.Fork < run.after.Version:
		s.failf("%s did not wait for %s to commit", run.ID, run.after.ID)
	}
}

// closeQueues checks that nothing is left in them, and gives the checker their commits, as runs that do nothing.
func (s *simulation) closeQueues() {
	s.await("the queues to be empty", time.Minute, func() bool {
		return !slices.ContainsFunc(s.gateways, func(n *gatewayNode) bool { return len(n.queue.Tenants()) > 0 })
	})
	s.queues.stop()
	for _, receipt := range s.queues.writes {
		record := &checker.Record{ID: receipt.Id, Ref: s.newRun("write", nil).Ref, Tenant: receipt.Tenant, Witnessed: true}
		s.history.Records = append(s.history.Records, record)
		s.record(record, receipt)
	}
}
