package failover

import (
	"testing"
	"time"
)

var start = time.Unix(1000, 0)

func TestAPeerThatFailedGetsOneTrialForEachCooldown(t *testing.T) {
	var p Peer
	if p.TakeTrial(start) || p.CoolingDown(start) {
		t.Fatal("a new peer is not healthy")
	}
	p.Failed(start)
	if p.TakeTrial(start) || !p.CoolingDown(start.Add(Cooldown-1)) {
		t.Error("it did not cool down")
	}
	later := start.Add(Cooldown)
	if p.CoolingDown(later) || !p.TakeTrial(later) {
		t.Error("it got no trial")
	}
	if p.TakeTrial(later) {
		t.Error("it got two trials")
	}
}

func TestOneLuckyTrialDoesNotRestoreAPeer(t *testing.T) {
	var p Peer
	p.Failed(start)
	for i, passed := range []bool{true, true, false, true, true, true} {
		if !p.Suspected() {
			t.Fatalf("it had its turn again after %d trials", i)
		}
		p.EndTrial(start, passed)
	}
	if p.Suspected() {
		t.Error("three quick trials did not give it its turn")
	}
}

func TestRetriesAreBoundedByWhatAPeerServes(t *testing.T) {
	const requests = 1000
	var p Peer
	for range requests {
		p.Served() // a quiet time saves nothing up
	}
	retries := 0
	for range requests {
		for p.TakeRetry() {
			retries++
		}
		p.Served()
	}
	if want := burstRetries + (requests-1)/retryCost; retries != want {
		t.Errorf("it was sent %d retries, want %d", retries, want)
	}
}

func TestPausesDoubleAndAreLongOnceTheBudgetIsSpent(t *testing.T) {
	var p Peer
	check := func(b *Backoff, want time.Duration) {
		t.Helper()
		if got := b.Next(&p, 5*time.Millisecond, 30*time.Millisecond); got > want || got < want*3/4 {
			t.Errorf("the pause is %v, want about %v", got, want)
		}
	}
	var b Backoff
	for _, ms := range []time.Duration{5, 10, 20, 30, 30} {
		check(&b, ms*time.Millisecond)
	}
	for p.TakeRetry() {
		continue
	}
	check(&Backoff{}, Cooldown)
}
