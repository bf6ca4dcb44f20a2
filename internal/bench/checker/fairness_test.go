package checker

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/bench/trace"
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
	if f := verdict.Fairness; f.SaturatedWindows < 190 || len(f.Tenants) != 4 || f.Worst.Ratio < 0.95 {
		t.Error(f)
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

// The flood asks for plenty and lands a tenth of the commits, where its share is a quarter. Each of them loses twice first.
func TestOnlyAttemptsLostWithinATenantCountAsReceived(t *testing.T) {
	for winner, kinds := range map[uint64][]string{10: nil, 1: {KindFairness}} {
		history := &History{DurationUs: 30e6, Base: 100}
		for ms := range int64(30_000) {
			r := &Record{Tenant: "calm", ArrivalUs: 1000 * ms, EndedUs: 1000 * ms, Outcome: api.Committed, Attempts: 1, Cost: 1, Version: uint64(101 + ms)}
			if ms%10 == 0 {
				r.Tenant, r.Attempts, r.ConflictAborts, r.LostTo = "flood", 3, 2, []uint64{r.Version - winner, r.Version - winner}
			}
			history.Records = append(history.Records, r, &Record{Tenant: "flood", ArrivalUs: r.ArrivalUs, EndedUs: r.ArrivalUs, Outcome: Refused})
		}
		wantKinds(t, fairnessOf(history), kinds...)
	}
}

func TestAStallIsExcusedOnlyByAnOutage(t *testing.T) {
	history := queueing(weighted)
	for _, r := range history.Records {
		if r.EndedUs > 15e6 {
			r.EndedUs, r.WaitedUs = r.EndedUs+4e6, r.WaitedUs+4e6
		}
	}
	wantKinds(t, fairnessOf(history), KindFairness)
	history.Faults = []fairness.Fault{{Kind: fairness.NoMajority, From: 15 * time.Second, To: 19 * time.Second}}
	history.DurationUs = 20e6 // From then on it is still serving in order, four seconds behind.
	wantKinds(t, fairnessOf(history))
}

func TestOnlyContendedUnmergeableFilesAreMarked(t *testing.T) {
	for variant, want := range map[string]bool{"none": true, "both": false} {
		source, err := trace.Generate(&trace.Options{Scenario: "hot-files", Variant: variant, HotOnly: true, Rate: 20, Duration: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		records := runSerially(t, source, atHead).history.Records
		if err := markContended(source, records); err != nil {
			t.Fatal(err)
		}
		for _, r := range records {
			if (r.File != 0) != want || r.File != records[0].File {
				t.Errorf("%s: %s has the file %d", variant, r.ID, r.File)
			}
		}
	}
}

func TestOnlyAFirstAttemptsRepeatedTurnsCountAsItsOwnTime(t *testing.T) {
	for attempts, want := range map[uint32]time.Duration{1: 1500 * time.Millisecond, 2: time.Second} {
		record := &Record{Outcome: api.Committed, Attempts: attempts, OwnUs: 1e6, PaidUs: 1.5e6, KeepsWork: true}
		var run fairness.Run
		newDescriber(contenders, &History{}).describe(record, 0, &run)
		if run.Own != want {
			t.Errorf("after %d attempts its own time is %v, want %v", attempts, run.Own, want)
		}
	}
}

func TestRepeatedTurnsAtMostDoubleARunsOwnTime(t *testing.T) {
	record := &Record{Outcome: api.Committed, Attempts: 1, OwnUs: 1e6, PaidUs: 5e6, KeepsWork: true}
	var run fairness.Run
	newDescriber(contenders, &History{}).describe(record, 0, &run)
	if run.Own != 2*time.Second {
		t.Errorf("its own time is %v", run.Own)
	}
}
