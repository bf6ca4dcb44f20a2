// The model has one goroutine, so the race detector only slows it. .ci/run runs these tests without it.
//go:build !race

package main

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/check/known"
)

// short cuts a generated mix down to its first fault and one flood, of twice the capacity, beside small commits.
func short(seed uint64, flood kind) *mix {
	m := generate(seed)
	m.narrow(flood, true)
	m.duration, m.faults = 35*time.Second, m.faults[:min(len(m.faults), 1)]
	m.tenants[0].floods[0].rate = 2 * m.capacity()
	for i := range m.tenants {
		if m.tenants[i].usual == withWideRuns {
			m.tenants[i].usual = ordinary
		}
	}
	return m
}

func TestSharesHoldBesideFloodsAndFaults(t *testing.T) {
	for i, flood := range []kind{ordinary, computing, scanning, failing, contending} {
		t.Run(string(flood), func(t *testing.T) {
			t.Parallel()
			r := play(short(uint64(1+i), flood), false)
			if r.SaturatedWindows == 0 || r.worst() < fairness.Promised || r.refused > 0 || r.commitP99 > 100*time.Millisecond {
				t.Errorf("%d windows were saturated; %v", r.SaturatedWindows, r)
			}
		})
	}
}

func TestSharesHoldForWideCommitsBesideAFlood(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{8, 15, 26} {
		m := generate(seed)
		m.narrow(ordinary, false)
		r, wide := play(m, false), 0
		for run := range r.trial.Runs {
			if run.Size > 20 && run.Tenant > 0 {
				wide++
			}
		}
		if wide == 0 || r.SaturatedWindows == 0 || r.worst() < fairness.Promised {
			t.Errorf("%d wide commits; %v", wide, r)
		}
	}
}

func TestSharesHoldAfterAnOutage(t *testing.T) {
	t.Parallel()
	if r := play(generate(24), false); r.SaturatedWindows == 0 || r.worst() < fairness.Promised {
		t.Error(r)
	}
}

func TestAFloodDoesNotSlowTenantsThatComputeOnAFewOfManyWorkers(t *testing.T) {
	t.Parallel()
	m := builds(3)
	m.duration = 20 * time.Second
	r := play(m, false)
	var delays []time.Duration
	for run := range r.trial.Runs {
		if m.tenants[run.Tenant].usual == spinning && !run.Conflicted {
			delays = append(delays, run.Ended-run.Arrived-run.Own)
		}
	}
	slices.Sort(delays)
	if p90 := delays[len(delays)*9/10]; r.SaturatedWindows == 0 || p90 > 200*time.Millisecond {
		t.Errorf("%d windows were saturated, and a tenth of their runs were %v late", r.SaturatedWindows, p90)
	}
}

func TestSharesHoldInACrowdThatIsAllOverItsShares(t *testing.T) {
	for seed := range uint64(2) { // the two mildest loads, at which backlogs come and go
		t.Run(strconv.Itoa(int(seed)), func(t *testing.T) {
			t.Parallel()
			m := overFull(seed)
			m.duration = 40 * time.Second
			if r := play(m, false); r.SaturatedWindows == 0 || r.worst() < fairness.Promised || r.goodput() < 0.85 {
				t.Error(r)
			}
		})
	}
}

func TestSharesHoldInTheBriefsFlood(t *testing.T) {
	for seed, name := range []string{"no fault", "the leader is killed"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := play(brief(uint64(seed)), false); r.SaturatedWindows == 0 || r.worst() < fairness.Promised || r.goodput() < 0.85 {
				t.Error(r)
			}
		})
	}
}

func TestKnownAFloodIsShortOfCommitsJustAfterAPowerCut(t *testing.T) {
	t.Parallel()
	r := play(blackout(1), false)
	known.Issue(t, r.worst() >= fairness.Promised, r)
}

func TestAnOverloadEndsWhenItsCauseDoes(t *testing.T) {
	for seed := range uint64(2) { // twice and five times the capacity
		t.Run(strconv.Itoa(int(seed)), func(t *testing.T) {
			t.Parallel()
			m := overload(seed)
			r, landed := play(m, false), 0.0
			var before, after []time.Duration
			for run := range r.trial.Runs {
				if at := run.Ended - run.Own; run.Outcome == fairness.Landed && at >= overloadFrom && at < overloadUntil {
					landed++
				} else if run.Outcome == fairness.Refused {
					t.Fatalf("a run was refused at %v", run.Ended)
				}
				if wait := run.Ended - run.Arrived - run.Own; run.Arrived < overloadFrom-fairness.Window/2 {
					before = append(before, wait)
				} else if run.Arrived > overloadUntil+fairness.Window && run.Arrived < m.duration-fairness.Window {
					after = append(after, wait)
				}
			}
			slices.Sort(before)
			slices.Sort(after)
			part := landed / (overloadUntil - overloadFrom).Seconds() / m.capacity()
			was, is := before[len(before)/2], after[len(after)/2]
			if t.Logf("%.0f%% of the capacity landed; the median wait was %v, and is %v", 100*part, was, is); part < 0.9 || is > was+100*time.Millisecond {
				t.Fail()
			}
		})
	}
}

func TestKnownShortShares(t *testing.T) {
	for name, c := range map[string]struct {
		seed   uint64
		flood  kind
		faults bool
	}{
		"long readers beside a flood that rewrites their files": {17, hotWriting, false},
		"a flood that reserves":                                 {27, reserving, false},
		"a wide commit of a small tenant, on slow stores":       {19, ordinary, false},
		"two unlike floods":                                     {15, "", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := generate(c.seed)
			m.narrow(c.flood, c.faults)
			r := play(m, false)
			known.Issue(t, r.worst() >= fairness.Promised, r)
		})
	}
}

// Each case lists several seeds that show it, since a small change can lift one of them over 80%.
func TestKnownShortSharesOfTenantsThatNeverFlood(t *testing.T) {
	for name, c := range map[string]struct {
		family func(uint64) *mix
		seeds  []uint64
	}{
		"while stores are slow":         {generate, []uint64{561015, 561196, 561086}},
		"runs that compute for seconds": {builds, []uint64{561003, 561007, 561008}},
		"all of them over their shares": {crowd, []uint64{561008, 561006, 561001}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var worst *fairness.Portion
			for _, seed := range c.seeds {
				worst = play(c.family(seed), false).bystander
				if ratio(worst) < fairness.Promised {
					break
				}
			}
			known.Issue(t, ratio(worst) >= fairness.Promised, worst)
		})
	}
}

func TestSharesDoNotHoldInOrderOfArrival(t *testing.T) {
	t.Parallel()
	if r := play(short(2, computing), true); r.worst() >= fairness.Promised {
		t.Error(r)
	}
}
