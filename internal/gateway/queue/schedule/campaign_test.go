package schedule

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A trial drives a campaign from a seed, against a cluster in which each id ends once. Its scheduler is often
// replaced by one that has only what was stored.
type trial struct {
	*testing.T
	random   *rand.Rand
	campaign *Campaign
	parallel int

	header   *pb.CampaignHeader
	indexes  []*pb.QueueIndex
	outcomes map[int]*pb.QueueOutcomes

	after    map[string][]string
	ids      []string
	latest   map[string]string // the id of each run's latest try
	receipts map[string]*api.Receipt
	live     map[string]bool
	out      []Run // handed out
	paused   bool
	barred   map[string]bool // cancelled
}

func (t *trial) save() {
	header, changed := t.campaign.Changes()
	t.header = header
	for batch, outcomes := range changed {
		t.outcomes[batch] = outcomes
	}
}

func (t *trial) reload() {
	t.campaign, t.out = New(t.header), nil
	for batch, index := range t.indexes {
		t.campaign.Append(index, t.outcomes[batch])
	}
	t.campaign.Link()
	for _, run := range slices.Collect(t.campaign.Pending()) {
		if t.live[run.ID] && t.campaign.Adopt(run) {
			t.out = append(t.out, run)
		} else if receipt := t.receipts[run.ID]; receipt != nil {
			t.campaign.Ended(run, receipt)
		}
	}
}

func (t *trial) add() {
	var lines []Line
	for range 1 + t.random.IntN(12) {
		line := Line{ID: fmt.Sprint("r", len(t.ids))}
		for len(t.ids) > 0 && t.random.IntN(2) == 0 {
			line.After = append(line.After, t.ids[t.random.IntN(len(t.ids))])
		}
		line.After = slices.Compact(slices.Sorted(slices.Values(line.After)))
		lines, t.ids, t.after[line.ID], t.latest[line.ID] = append(lines, line), append(t.ids, line.ID), line.After, line.ID
	}
	t.random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	runs, _ := t.campaign.Len()
	plan, err := NewPlan(lines, runs, t.campaign.Number)
	if err != nil {
		t.Fatal(err)
	}
	for _, batch := range plan.Batches(nil, time.Unix(1, 0)) {
		t.campaign.Append(batch.Index, nil)
		t.indexes = append(t.indexes, batch.Index)
	}
	t.campaign.Link()
	t.save()
}

func succeeded(receipt *api.Receipt) bool { return receipt.GetOutcome() == api.Committed }

func (t *trial) start() bool {
	run, found := t.campaign.NextStart()
	if !found {
		return false
	}
	first := FirstID(run.ID)
	if t.paused || t.barred[run.ID] || run.ID != t.latest[first] || t.live[run.ID] || t.receipts[run.ID] != nil {
		t.Fatalf("%s was started: paused %v, cancelled %v, live %v", run.ID, t.paused, t.barred[run.ID], t.live[run.ID])
	}
	for _, before := range t.after[first] {
		if !succeeded(t.receipts[t.latest[before]]) {
			t.Fatalf("%s started before %s succeeded", run.ID, before)
		}
	}
	if t.random.IntN(5) == 0 {
		t.campaign.Return(run)
		return true
	}
	t.live[run.ID], t.out = true, append(t.out, run)
	if t.campaign.Accepted(run); t.parallel > 0 && len(t.live) > t.parallel {
		t.Fatalf("%d runs are live", len(t.live))
	}
	return true
}

func (t *trial) endUnstarted() bool {
	run, found := t.campaign.NextEnd()
	if !found {
		return false
	}
	ending := t.campaign.Ending(run)
	failedBefore := slices.ContainsFunc(t.after[FirstID(run.ID)], func(before string) bool {
		receipt := t.receipts[t.latest[before]]
		return receipt != nil && !succeeded(receipt)
	})
	if t.barred[run.ID] != (ending.GetReason() == api.ReasonCancelled) || !t.barred[run.ID] && !failedBefore {
		t.Fatalf("%s is to end with %v", run.ID, ending)
	}
	t.receipts[run.ID] = ending
	t.campaign.Ended(run, ending)
	return true
}

func (t *trial) finish(failing bool) bool {
	if len(t.out) == 0 {
		return false
	}
	at := t.random.IntN(len(t.out))
	run, receipt := t.out[at], &api.Receipt{Outcome: api.Committed}
	if failing {
		receipt = &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonExit, ExitCode: 1}
	}
	t.out, t.receipts[run.ID] = slices.Delete(t.out, at, at+1), receipt
	delete(t.live, run.ID)
	t.campaign.Ended(run, receipt)
	t.campaign.Ended(run, receipt)
	return true
}

func (t *trial) control(action api.ControlCampaignRequest_Action) {
	tries := Tries{}
	for number, e := range t.campaign.entries {
		tries[int32(number)] = e.retries + 1
	}
	if err := t.campaign.Control(&api.ControlCampaignRequest{Action: action}, tries); errors.Is(err, ErrEnding) {
		return
	}
	t.save()
	switch action {
	case api.ControlCampaignRequest_ACTION_PAUSE, api.ControlCampaignRequest_ACTION_RESUME:
		t.paused = action == api.ControlCampaignRequest_ACTION_PAUSE
	case api.ControlCampaignRequest_ACTION_CANCEL:
		t.paused = false
		for _, id := range t.latest {
			t.barred[id] = true
		}
	case api.ControlCampaignRequest_ACTION_RETRY:
		for first, id := range t.latest {
			if receipt := t.receipts[id]; receipt != nil && !succeeded(receipt) {
				tries := 0
				_, _ = fmt.Sscanf(strings.TrimPrefix(id, first), ".retry%d", &tries)
				t.latest[first] = fmt.Sprintf("%s.retry%d", first, tries+1)
			}
		}
	}
}

// checkStatus compares the counts with the cluster's receipts.
func (t *trial) checkStatus() *api.Campaign {
	counts := map[string]uint32{}
	for _, id := range t.latest {
		switch {
		case t.live[id]:
			counts["live"]++
		case t.receipts[id] == nil && t.barred[id]:
			counts[api.Killed]++
		default:
			counts[t.receipts[id].GetOutcome()]++
		}
	}
	status, failures := t.campaign.Status(), uint32(0)
	for _, failure := range status.Failures {
		failures += failure.Count
	}
	got := [...]uint32{status.Queued, status.Live, status.Committed, status.Aborted, status.Killed, failures}
	want := [...]uint32{counts[""], counts["live"], counts[api.Committed], counts[api.Aborted], counts[api.Killed], status.Failed()}
	if got != want || t.campaign.Done() != (status.State == api.CampaignDone) {
		t.Fatalf("the status is %v, and the receipts say %v", got, want)
	}
	return status
}

func (t *trial) drain() {
	for t.start() || t.endUnstarted() || t.finish(false) {
		t.checkStatus()
	}
	if t.campaign.Unended() > 0 {
		t.Fatalf("nothing moves, and the status is %v", t.checkStatus())
	}
}

func TestEveryRunEndsOnceInOrderWhateverHappens(t *testing.T) {
	for range 300 {
		seed := rand.Uint64()
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runTrial(t, seed) })
	}
}

func runTrial(test *testing.T, seed uint64) {
	t := &trial{
		T: test, random: rand.New(rand.NewPCG(seed, 0)), outcomes: map[int]*pb.QueueOutcomes{}, after: map[string][]string{},
		latest: map[string]string{}, receipts: map[string]*api.Receipt{}, live: map[string]bool{}, barred: map[string]bool{},
	}
	t.parallel = t.random.IntN(5)
	t.campaign = New(&pb.CampaignHeader{Status: &api.Campaign{Name: "c", Parallel: uint32(t.parallel)}})
	t.add()
	for range 200 {
		switch pick := t.random.IntN(100); {
		case pick < 35:
			t.start()
		case pick < 50:
			t.endUnstarted()
		case pick < 78:
			t.finish(t.random.IntN(4) == 0)
		case pick < 82:
			t.add()
		case pick < 85:
			t.save()
		case pick < 92:
			t.reload()
		default:
			t.control(api.ControlCampaignRequest_Action(1 + t.random.IntN(4)))
		}
		t.checkStatus()
	}
	t.control(api.ControlCampaignRequest_ACTION_RESUME)
	t.drain()
	t.control(api.ControlCampaignRequest_ACTION_RETRY)
	t.drain()
	if status := t.checkStatus(); !status.Succeeded() {
		t.Fatalf("after a retry in which nothing fails, the status is %v", status)
	}
}

func TestARepeatedControlChangesNothing(t *testing.T) {
	c := New(&pb.CampaignHeader{Status: &api.Campaign{}})
	pause := &api.ControlCampaignRequest{Action: api.ControlCampaignRequest_ACTION_PAUSE, FenceId: "p", FencePosition: 5}
	resume := &api.ControlCampaignRequest{Action: api.ControlCampaignRequest_ACTION_RESUME, FenceId: "r", FencePosition: 7}
	for _, request := range []*api.ControlCampaignRequest{pause, resume} {
		if !c.IsChangedBy(request) || c.Control(request, nil) != nil || c.IsChangedBy(request) {
			t.Fatalf("%v did not take effect once", request)
		}
	}
	if c.header.Paused {
		t.Fatal("it is still paused")
	}
}

func TestProgressStaysShortAndCoversTheWholeCampaign(t *testing.T) {
	c := New(&pb.CampaignHeader{Status: &api.Campaign{}})
	const steps = 100_000
	for step := range steps {
		c.counts[committed]++
		c.Sample(time.UnixMilli(100 * int64(step+1)))
	}
	samples := c.Status().Progress
	if len(samples) > maxSamples || samples[len(samples)-1].Succeeded != steps {
		t.Fatalf("%d samples end with %v", len(samples), samples[len(samples)-1])
	}
	for i := 1; i < len(samples); i++ {
		if gap := samples[i].Succeeded - samples[i-1].Succeeded; gap > steps/8 {
			t.Fatalf("sample %d is %d steps after the one before", i, gap)
		}
	}
}

func TestProgressKeepsTheCountsOfAPause(t *testing.T) {
	c, now := New(&pb.CampaignHeader{Status: &api.Campaign{}}), time.Unix(0, 0)
	for step := range 10_000 {
		if now = now.Add(100 * time.Millisecond); step == 7 {
			now = now.Add(time.Minute)
		}
		c.counts[committed]++
		c.Sample(now)
	}
	if samples := c.Status().Progress; samples[1].Succeeded != 7 || samples[2].UnixNs < int64(time.Minute) {
		t.Errorf("the samples begin %v", samples[:3])
	}
}

func TestAWindowOpensWhileRunsPassAndClosesWhenTheyStop(t *testing.T) {
	const base = 10
	var w Window
	fill := func() (sent int) {
		for ; w.HasRoom(base); sent++ {
			w.Sent()
		}
		return sent
	}
	passed := 0
	for range 10 {
		for range fill() {
			w.Left(true)
			passed++
		}
		w.Tick()
	}
	for range 50 {
		w.Tick()
	}
	if waiting := fill(); passed < 18_000 || waiting != base {
		t.Fatalf("%d runs passed in ten ticks, and %d wait at full workers", passed, waiting)
	}
}
