package health

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func nodes(count int) []Observation {
	observations := make([]Observation, count)
	for i := range observations {
		observations[i] = Observation{Name: fmt.Sprint(i), Role: "store", CanReplace: true}
	}
	return observations
}

func TestVerdictsFollowTheRulesThroughAnyTroubles(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		observations, m := nodes(1+random.IntN(5)), new(Monitor)
		period := 2 + random.IntN(100)
		for second := range 600 {
			switch o := &observations[random.IntN(len(observations))]; random.IntN(4 * period) {
			case 0:
				o.Problem, o.Silent, o.Excused = "stalled", false, random.IntN(4) == 0
				o.Hidden = random.IntN(2) == 0
			case 1:
				o.Problem, o.Silent = "", true
			case 2:
				m.Crashed(o.Name)
			case 3, 4, 5:
				o.Problem, o.Silent, o.Excused = "", false, false
			}
			verdicts, working := m.Judge(time.Second, observations), 0
			for i, v := range verdicts {
				o := observations[i]
				if v.Failed && (!o.troubled() || o.Excused) || o.Problem != "" && v.Stall == "" || v.Excluded && v.Stall == "" {
					t.Fatalf("seed %d, second %d: %+v is judged %+v", seed, second, o, v)
				}
				if !o.troubled() && !v.Excluded {
					working++
				}
			}
			if working == 0 && slices.ContainsFunc(verdicts, func(v Verdict) bool { return v.Excluded || v.Failed }) {
				t.Fatalf("seed %d, second %d: no node works, and the verdicts are %+v", seed, second, verdicts)
			}
		}
		var verdicts []Verdict
		for range (longestExclusion + forgetAfter) / time.Second {
			verdicts = m.Judge(time.Second, nodes(len(observations)))
		}
		if slices.ContainsFunc(verdicts, func(v Verdict) bool { return v != Verdict{} }) {
			t.Fatalf("seed %d: long after the troubles, the verdicts are %+v", seed, verdicts)
		}
	}
}

func TestEachExclusionForAHiddenProblemLastsTwiceAsLong(t *testing.T) {
	var m Monitor
	var lengths []int
	for range 6 {
		observations := nodes(2)
		observations[0].Problem, observations[0].Hidden = "stalled", true
		seconds := 0
		for m.Judge(time.Second, observations)[0].Excluded {
			observations[0].Problem = ""
			seconds++
		}
		lengths = append(lengths, seconds)
	}
	if !slices.Equal(lengths, []int{15, 30, 60, 120, 240, 240}) {
		t.Fatal(lengths)
	}
}

func TestOnlyCrashesCloseTogetherExcludeANode(t *testing.T) {
	for gap, want := range map[time.Duration]bool{10 * time.Second: true, 70 * time.Second: false} {
		var m Monitor
		for range 10 {
			m.Judge(gap, nodes(2))
			m.Crashed("0")
		}
		if got := m.Judge(time.Second, nodes(2))[0].Excluded; got != want {
			t.Errorf("with a crash every %v, excluded is %t", gap, got)
		}
	}
}

func TestTheLastToRecoverFromACommonFaultHasTime(t *testing.T) {
	var m Monitor
	observations := nodes(2)
	observations[0].Silent, observations[1].Silent = true, true
	m.Judge(time.Second, observations)
	m.Judge(time.Hour, observations)
	observations[0].Silent = false
	seconds := 0
	for !m.Judge(time.Second, observations)[1].Failed {
		seconds++
	}
	if seconds != 20 {
		t.Fatalf("it failed after %d s", seconds)
	}
}
