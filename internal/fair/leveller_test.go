package fair

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A flow of runs that start at a steady rate.
type runs struct {
	tenant    string
	every     time.Duration
	waited    time.Duration
	neverEnds bool
}

type landing struct {
	tenant     string
	at, heldAt time.Duration
}

// level plays a minute of runs whose lengths are log-normal, with a median of 3.3 s.
func level(seed uint64, flows []runs) (landings []landing) {
	const step = 10 * time.Millisecond
	random := rand.New(rand.NewPCG(seed, 0))
	var l Leveller[landing]
	type ending struct {
		tenant string
		length time.Duration
	}
	endings := map[time.Duration][]ending{}
	for now := time.Duration(0); now < time.Minute; now += step {
		land := func(commit landing) {
			commit.at = now
			landings = append(landings, commit)
			l.Landed(now, commit.tenant, 1)
		}
		for _, flow := range flows {
			if now%flow.every != 0 {
				continue
			}
			l.Started(now, flow.tenant, 1, flow.waited)
			if length := time.Duration(3.3e9 * math.Exp(0.8*random.NormFloat64())).Round(step); !flow.neverEnds {
				endings[now+length] = append(endings[now+length], ending{flow.tenant, length})
			}
		}
		for _, ended := range endings[now] {
			if commit := (landing{tenant: ended.tenant, heldAt: now}); !l.Hold(now, ended.tenant, ended.length, commit) {
				land(commit)
			}
		}
		for l.Ready(now) {
			commit, _ := l.Next(now)
			land(commit)
		}
	}
	return landings
}

// worstWindow returns the least part of an equal share that any tenant got in any 10 s after the first.
func worstWindow(landings []landing, flows []runs) float64 {
	worst := 1.0
	for start := 10 * time.Second; start < 50*time.Second; start += 100 * time.Millisecond {
		got, all := map[string]float64{}, 0.0
		for _, commit := range landings {
			if commit.at >= start && commit.at < start+10*time.Second {
				got[commit.tenant]++
				all++
			}
		}
		for _, flow := range flows {
			worst = min(worst, got[flow.tenant]*float64(len(flows))/all)
		}
	}
	return worst
}

func longestHeld(landings []landing, tenant string, from time.Duration) (longest time.Duration) {
	for _, commit := range landings {
		if commit.tenant == cmp.Or(tenant, commit.tenant) && commit.heldAt >= from {
			longest = max(longest, commit.at-commit.heldAt)
		}
	}
	return longest
}

func equals(waited time.Duration) (flows []runs) {
	for i := range 20 {
		flows = append(flows, runs{tenant: fmt.Sprint(i), every: 250 * time.Millisecond, waited: waited})
	}
	return flows
}

func TestBackloggedTenantsLandTheirSharesOnlyWhenLevelled(t *testing.T) {
	for seed := range uint64(3) {
		levelled, plain := level(seed, equals(time.Second)), level(seed, equals(0))
		if with, without := worstWindow(levelled, equals(0)), worstWindow(plain, equals(0)); with < 0.8 || without >= 0.8 {
			t.Errorf("seed %d: the worst window has %.2f of a share, and %.2f without levelling", seed, with, without)
		}
		if held := longestHeld(levelled, "", 0); held > longestHold || longestHeld(plain, "", 0) > 0 {
			t.Errorf("seed %d: a commit was held for %v, or one was held with no backlog", seed, held)
		}
		if len(levelled) < len(plain)*95/100 {
			t.Errorf("seed %d: %d commits landed, against %d without levelling", seed, len(levelled), len(plain))
		}
	}
}

func TestATenantWithNoBacklogIsNeverHeld(t *testing.T) {
	landings := level(1, append(equals(time.Second), runs{tenant: "prompt", every: 50 * time.Millisecond}))
	if held := longestHeld(landings, "prompt", 0); held > 0 || longestHeld(landings, "", 0) == 0 {
		t.Errorf("it was held for %v, and the others for %v", held, longestHeld(landings, "", 0))
	}
}

func TestNobodyGoesOnWaitingForATenantThatLandsNothing(t *testing.T) {
	landings := level(1, []runs{
		{tenant: "sound", every: 100 * time.Millisecond, waited: time.Second},
		{tenant: "failing", every: 100 * time.Millisecond, waited: time.Second, neverEnds: true},
	})
	if held := longestHeld(landings, "sound", 10*time.Second); held > 0 || !slices.ContainsFunc(landings, func(l landing) bool { return l.at > l.heldAt }) {
		t.Errorf("after 10 s a commit was held for %v, or none was before", held)
	}
}

func TestNobodyWaitsForATenantWhoseAttemptsAreMostlyAborted(t *testing.T) {
	for abortsEach, wantHeld := range map[int]bool{0: true, 4: false} {
		var l Leveller[struct{}]
		held := false
		for i := range 600 {
			now := time.Duration(i) * 10 * time.Millisecond
			l.Started(now, "sound", 1, time.Second)
			l.Started(now, "other", 1, time.Second)
			if i < 500 {
				l.Landed(now, "other", 1)
			} else {
				for range abortsEach {
					l.Aborted("other")
				}
			}
			if l.Hold(now, "sound", time.Second, struct{}{}) {
				held = true
			} else {
				l.Landed(now, "sound", 1)
			}
		}
		if held != wantHeld {
			t.Errorf("beside a tenant that lands nothing and loses %d attempts for each commit, commits were held: %v", abortsEach, held)
		}
	}
}

func TestHeldCommitsDoNotLandAllAtOnceWhenATenantIsGivenUp(t *testing.T) {
	const perSecond = 50
	var l Leveller[struct{}]
	landed := map[time.Duration]int{} // in each second
	for now := time.Duration(0); now < 40*time.Second; now += time.Second / perSecond {
		l.Started(now, "sound", 1, time.Second)
		l.Started(now, "failing", 1, time.Second)
		for lands := !l.Hold(now, "sound", longestHold, struct{}{}); lands || l.Ready(now); lands = false {
			if !lands {
				l.Next(now)
			}
			l.Landed(now, "sound", 1)
			landed[now.Truncate(time.Second)]++
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(landed))); landed[2*time.Second] > 0 || most > perSecond*3/2 || landed[39*time.Second] != perSecond {
		t.Errorf("%d commits came in each second, and these landed: %v", perSecond, landed)
	}
}

func TestAnOverloadThatEndedAbruptlyIsForgotten(t *testing.T) {
	var l Leveller[struct{}]
	held := func(now, waited time.Duration, starts int) bool {
		for range starts {
			l.Started(now, "ahead", 1, waited)
			l.Started(now, "behind", 1, waited)
		}
		for range 6 {
			l.Landed(now, "ahead", 1)
		}
		return l.Hold(now, "ahead", time.Second, struct{}{})
	}
	if !held(0, 5*time.Second, 100) {
		t.Fatal("an overload was not levelled")
	}
	l.Next(time.Minute)
	l.Landed(time.Minute, "ahead", 1)
	if held(time.Hour, 2*backlogWait, 5) {
		t.Error("a short backlog was levelled for an overload of an hour before")
	}
}

func TestLargeSharesAreHardlyHeld(t *testing.T) {
	flows := equals(time.Second)
	for i := range flows {
		flows[i].every = 20 * time.Millisecond
	}
	landings := level(1, flows)
	held := 0
	for _, commit := range landings {
		if commit.at > commit.heldAt && commit.heldAt > 2*window {
			held++
		}
	}
	if worst := worstWindow(landings, flows); held > len(landings)/200 || worst < 0.8 {
		t.Errorf("%d of %d commits were held, and the worst window has %.2f of a share", held, len(landings), worst)
	}
}

func TestASlowWorkersBurstGivesABusyTenantNoBacklog(t *testing.T) {
	var l Leveller[struct{}]
	var now time.Duration
	for ; now < 2*window; now += time.Second / 60 {
		l.Started(now, "busy", 1, 0)
		l.Landed(now, "busy", 1)
	}
	late := func(starts int) bool {
		for range starts {
			l.Started(now, "busy", 1, 5*time.Second)
		}
		return l.account("busy").backlogged(now)
	}
	if late(10) || !late(60) {
		t.Error("a sixth of a second's runs made a backlog, or a second's did not")
	}
}
