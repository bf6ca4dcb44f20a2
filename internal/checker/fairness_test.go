package checker

import (
	"math"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/trace"
)

var contenders = []trace.Tenant{{ID: "calm", Weight: 3}, {ID: "flood", Weight: 1}}

// queueing is 30 s of a server that ends a run every millisecond. The calm tenant offers 500 a second,
// which is within its share, and from 10 s the other offers 5,000. pick chooses the queue to serve.
func queueing(pick func(ms int64, calm, flood []*Record) (serveCalm bool)) *History {
	history := &History{DurationUs: 30e6, LiveQuota: map[string]int{"calm": 1000, "flood": 1000}}
	var calm, flood []*Record
	offer := func(queue *[]*Record, tenant string, ms int64) {
		r := &Record{Tenant: tenant, ArrivalUs: 1000 * ms, Outcome: api.Committed, Attempts: 1, Cost: 1, CPUUs: 900}
		*queue, history.Records = append(*queue, r), append(history.Records, r)
	}
	for ms := int64(0); ms < 30_000 || len(calm)+len(flood) > 0; ms++ {
		if ms < 30_000 && ms%2 == 0 {
			offer(&calm, "calm", ms)
		}
		for i := 0; i < 5 && ms >= 10_000 && ms < 30_000; i++ {
			offer(&flood, "flood", ms)
		}
		queue := &flood
		if len(flood) == 0 || len(calm) > 0 && pick(ms, calm, flood) {
			queue = &calm
		}
		if len(*queue) > 0 {
			r := (*queue)[0]
			r.EndedUs, r.WaitedUs, *queue = 1000*(ms+1), 1000*ms-r.ArrivalUs, (*queue)[1:]
		}
	}
	return history
}

func fairnessOf(history *History) *Verdict {
	verdict := &Verdict{Counts: map[string]int{}}
	CheckFairness(contenders, history, verdict)
	return verdict
}

func weighted(ms int64, _, _ []*Record) bool { return ms%4 != 0 }

func TestWeightedQueueIsFair(t *testing.T) {
	verdict := fairnessOf(queueing(weighted))
	wantKinds(t, verdict)
	for _, fairness := range verdict.Fairness {
		if fairness.SaturatedWindows < 190 || len(fairness.Tenants) != 2 || fairness.Tenants[0].Ratio < 0.99 {
			t.Errorf("%+v", fairness)
		}
	}
}

func TestUnfairQueuesAreCaught(t *testing.T) {
	for name, pick := range map[string]func(int64, []*Record, []*Record) bool{
		"first come, first served": func(_ int64, calm, flood []*Record) bool { return calm[0].ArrivalUs <= flood[0].ArrivalUs },
		// No window that starts at a multiple of 10 s holds more than half of this stall.
		"a stall of 3 s": func(ms int64, _, _ []*Record) bool { return ms < 18_500 || ms >= 21_500 },
	} {
		t.Run(name, func(t *testing.T) {
			if verdict := fairnessOf(queueing(pick)); verdict.Counts[KindFairness] < 2 {
				t.Errorf("want commits and CPU both unfair: %+v", verdict)
			}
		})
	}
}

func TestOnlyTheFloodMayBeRefused(t *testing.T) {
	for tenant, kinds := range map[string][]string{"flood": nil, "calm": {KindRefusal}} {
		history := queueing(weighted)
		history.Records = append(history.Records, &Record{Tenant: tenant, ArrivalUs: 15e6, EndedUs: 15e6, Outcome: Refused, Reason: "share"})
		wantKinds(t, fairnessOf(history), kinds...)
	}
}

// The flood lands a tenth of the commits, where its share is a quarter.
func TestFailedAttemptsExcuseOnlyTheWindowsInWhichTheyFailed(t *testing.T) {
	for _, failedEarly := range []bool{false, true} {
		history := &History{DurationUs: 30e6}
		for ms := int64(0); ms < 30_000; ms++ {
			r := &Record{Tenant: "calm", ArrivalUs: 1000 * ms, EndedUs: 1000 * ms, Outcome: api.Committed, Attempts: 1, Cost: 1, Version: uint64(ms + 1)}
			if ms%10 == 0 {
				r.Tenant = "flood"
			}
			late := &Record{Tenant: "flood", ArrivalUs: r.ArrivalUs, EndedUs: 600e6, Outcome: api.Aborted, ConflictAborts: 1, LostTo: []uint64{r.Version}}
			if failedEarly {
				late.ArrivalUs, late.LostTo[0] = 0, 1
			}
			history.Records = append(history.Records, r, late, &Record{Tenant: "flood", ArrivalUs: r.ArrivalUs, EndedUs: r.ArrivalUs, Outcome: Refused})
		}
		if unfair := fairnessOf(history).Counts[KindFairness] > 0; unfair != failedEarly {
			t.Errorf("with all failures at the start %v, the flood's shortfall is a violation: %v", failedEarly, unfair)
		}
	}
}

func TestAnAbortedAttemptsCPUIsNotDatedAfterItsWaitForTheNext(t *testing.T) {
	history := &History{DurationUs: 30e6, Records: []*Record{
		{Tenant: "calm", EndedUs: 1e6, Outcome: api.Committed, Attempts: 1, Version: 1},
		{Tenant: "flood", EndedUs: 22e6, OwnUs: 1e6, WaitedUs: 20e6, CPUUs: 800, Outcome: api.Committed, Attempts: 2, ConflictAborts: 1, LostTo: []uint64{1}, Version: 2},
		{Tenant: "flood", EndedUs: 22e6, OwnUs: 1e6, BurnUs: 100, Outcome: api.Killed, Attempts: 1, ConflictAborts: 1, LostTo: []uint64{1}},
	}}
	delivered := measure(contenders, history)[1].accounts[cpu].delivered
	if early, late := delivered.in(windowAt(0)), delivered.in(windowAt(150)); math.Round(early) != 500 || math.Round(late) != 400 {
		t.Errorf("two attempts of 400 and a killed run's of 100 were dated as %v and %v", early, late)
	}
}
