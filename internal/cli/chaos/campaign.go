package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
)

const (
	// The campaign is topped up by campaignStep runs whenever fewer than that are queued.
	campaignStep, campaignParallel = 200, 24
	// One run in failingRuns exits 3, and one in dependentRuns waits for an earlier one.
	failingRuns, dependentRuns  = 40, 3
	pulseInterval, pulseTimeout = 50 * time.Millisecond, 10 * time.Second
	// Single runs have a tenant of their own, whose quota of live runs keeps some waiting when each fault strikes.
	singlesTenant, liveSingles, unendedSingles = "singles", 2, 10
)

// A CampaignReport is the result of a trial whose load was queued.
type CampaignReport struct {
	Seed   int64    `json:"seed"`
	Faults []*Fault `json:"faults"`
	// Ends counts the runs by outcome and reason.
	Ends       map[string]int `json:"ends"`
	Violations []string       `json:"violations"`
}

// Print writes the report for a person.
func (r *CampaignReport) Print(out io.Writer) {
	fmt.Fprintf(out, "%d faults, seed %d: the queued runs ended as %v\n", len(r.Faults), r.Seed, r.Ends)
	for _, violation := range r.Violations {
		fmt.Fprintln(out, violation)
	}
	fmt.Fprintf(out, "%d violations\n", len(r.Violations))
}

func (r *CampaignReport) add(format string, arguments ...any) {
	r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
}

// A queuedLoad is one campaign that keeps growing, and single queued runs. Each run adds 1 to the counter with its id.
type queuedLoad struct {
	*trial
	campaign *client.Campaign
	random   *rand.Rand
	runs     []client.CampaignRun
	singles  []string
	families []*family
	failing  map[string]bool
}

// RunCampaign is Run with a load that goes through the durable queue. It checks that each queued run gets its
// receipt, lands once if it committed and otherwise not at all, and lands after those that it waits for.
func RunCampaign(ctx context.Context, options Options) (report *CampaignReport, err error) {
	faults, err := plan(options.Seed, options.Only, options.Count)
	if err != nil {
		return nil, err
	}
	err = withTrial(ctx, options, faults, func(t *trial) error {
		load := &queuedLoad{
			trial: t, campaign: t.client.Campaign("chaos"), failing: map[string]bool{},
			random: rand.New(rand.NewPCG(uint64(options.Seed), 0)),
		}
		report = &CampaignReport{Seed: options.Seed, Faults: []*Fault{}, Ends: map[string]int{}, Violations: []string{}}
		if _, err := t.client.SetTenant(ctx, &api.Tenant{Name: singlesTenant, MaxLiveRuns: liveSingles}); err != nil {
			return err
		}
		if err := load.offer(ctx, together(faults, options.Overlap), report); err != nil {
			return err
		}
		fmt.Fprintf(t.progress, "checking %d runs, and verifying every replica\n", len(load.runs)+len(load.singles))
		return load.check(ctx, report)
	})
	return report, err
}

func (l *queuedLoad) offer(ctx context.Context, groups [][]*Fault, report *CampaignReport) error {
	l.ctx, l.start = ctx, time.Now()
	enough, stop := context.WithCancel(ctx)
	var senders sync.WaitGroup
	for _, step := range []func(){l.topUp, l.queueSingle, l.startFamily, l.pulse} {
		senders.Go(func() {
			for enough.Err() == nil && l.sleep(pulseInterval) == nil {
				step()
			}
		})
	}
	err := l.inflict(groups, &report.Faults)
	stop()
	senders.Wait()
	if errors.Is(err, inject.ErrStuck) {
		report.add("%s: %v", kindRecovery, err)
		return nil
	}
	return err
}

// surely repeats a call until the cluster has answered it, or is stuck.
func (l *queuedLoad) surely(call func() error) error {
	return inject.Await(l.ctx, func() (string, error) {
		if err := call(); err != nil {
			return err.Error(), nil //nolint:nilerr // it is what the wait is for
		}
		return "", nil
	})
}

func countingCommand(seconds float64, exitCode int) []string {
	return []string{
		"sh",
		"-ec",
		fmt.Sprintf(`branchyard counter add "$BRANCHYARD_RUN" 1; sleep %.2f; exit %d`, seconds, exitCode),
	}
}

// topUp leaves a failure to the judge, which finds the runs missing.
func (l *queuedLoad) topUp() {
	if status, err := l.campaign.Status(l.ctx); status.GetQueued() >= campaignStep || err != nil && len(l.runs) > 0 {
		return
	}
	first := len(l.runs)
	for number := first; number < first+campaignStep; number++ {
		run, exitCode := client.CampaignRun{ID: fmt.Sprint("run-", number)}, 0
		if l.random.IntN(failingRuns) == 0 {
			l.failing[run.ID], exitCode = true, 3
		}
		if number > 0 && l.random.IntN(dependentRuns) == 0 {
			run.After = []string{l.runs[max(0, number-1-l.random.IntN(campaignStep))].ID}
		}
		run.Command = countingCommand(l.random.ExpFloat64()/2, exitCode)
		l.runs = append(l.runs, run)
	}
	options := client.CampaignOptions{Parallel: new(uint32(campaignParallel))}
	_ = l.surely(func() error {
		_, err := l.campaign.Start(l.ctx, slices.Values(l.runs[first:]), options)
		return err
	})
}

func (l *queuedLoad) queueSingle() {
	if oldest := len(l.singles) - unendedSingles; oldest >= 0 {
		ctx, cancel := context.WithTimeout(l.ctx, pulseTimeout)
		defer cancel()
		_, _ = l.client.GetRun(ctx, l.singles[oldest], true) // the judge asks again
	}
	spec := &api.RunSpec{Id: fmt.Sprint("single-", len(l.singles)), Tenant: singlesTenant, Command: countingCommand(0.2, 0)}
	l.singles = append(l.singles, spec.Id)
	_ = l.surely(func() error {
		_, err := l.client.Queue(l.ctx, spec)
		return err
	})
}

// pulse shows the faults' driver that the cluster commits.
func (l *queuedLoad) pulse() {
	ctx, cancel := context.WithTimeout(l.ctx, pulseTimeout)
	defer cancel()
	sent := l.now()
	add := &api.Effect{Kind: api.Effect_KIND_COUNTER_ADD, Key: "pulse", Amount: 1}
	if result, _ := l.client.Run(
		ctx,
		&api.RunSpec{Effects: []*api.Effect{add}},
	); result.GetReceipt().
		GetOutcome() ==
		api.Committed {
		l.newestSentUs.Store(sent.Microseconds())
	}
}

// check collects how the load ended, judges that, and verifies the replicas.
func (l *queuedLoad) check(ctx context.Context, report *CampaignReport) (err error) {
	waiting, cancel := context.WithTimeout(ctx, inject.Patience)
	defer cancel()
	ends := queuedEnds{receipts: map[string]*api.Receipt{}, landed: map[string]string{}}
	if ends.status, err = l.campaign.Wait(waiting, nil); err != nil {
		report.add("the campaign did not end: %v", err)
		return ctx.Err()
	}
	for _, id := range l.ids() {
		state, err := l.client.GetRun(waiting, id, true)
		if err != nil {
			report.add("asking for %s: %v", id, err)
			break
		}
		ends.receipts[id] = state.Receipt
	}
	counters, err := l.client.Counters(ctx, "", nil)
	if err != nil {
		return err
	}
	for _, counter := range counters {
		ends.landed[counter.Key] = counter.Value
	}
	l.judge(ends, report)
	verified, err := l.verifyAfter(ctx, report.Faults)
	if err == nil && !verified.Ok {
		report.add("%s: %s", kindVerify, verified.Problem)
	}
	return err
}
