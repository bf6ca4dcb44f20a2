package batching

import (
	"testing"
	"time"
)

// feed gives each pacer items every millisecond for three windows, and reports which then rest.
func feed(now *time.Duration, pacers []Pacer, items ...int) (rests []bool) {
	for end := *now + 3*window; *now < end; *now += time.Millisecond {
		for i := range pacers {
			pacers[i].took(*now, items[i], Gap)
		}
	}
	for _, p := range pacers {
		rests = append(rests, p.next > 0)
	}
	return rests
}

func TestOnlyABusyLoopInABusyProcessRests(t *testing.T) {
	process.rate = rate{}
	now, pacers := time.Duration(0), make([]Pacer, 2)
	if rests := feed(&now, pacers, 5, 0); rests[0] || rests[1] {
		t.Errorf("at 5,000 items a second, resting is %v", rests)
	}
	if rests := feed(&now, pacers, 10, 0); !rests[0] || rests[1] {
		t.Errorf("with one loop at 10,000 a second and one idle, resting is %v", rests)
	}
	now += time.Second
	if pacers[0].took(now, 1, Gap); pacers[0].Left() > 0 {
		t.Error("the first item after a lull makes the next wait")
	}
}

func TestALoopRestsForLongerWhenItsItemsTakeLong(t *testing.T) {
	now, pacers := time.Duration(0), make([]Pacer, 1)
	feed(&now, pacers, 10)
	// At 10,000 a second, 240 under way take 24 ms each.
	for underWay, want := range map[int]time.Duration{0: Gap, 100: Gap, 240: 2 * time.Millisecond, 50_000: longestGap} {
		if gap := pacers[0].gapFor(underWay); gap != want {
			t.Errorf("with %d under way the gap is %v, not %v", underWay, gap, want)
		}
	}
}
