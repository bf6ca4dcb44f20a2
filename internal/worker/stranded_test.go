package worker

import (
	"testing"
	"testing/synctest"
	"time"
)

func passProbes(s *slots, length time.Duration, stranded bool) {
	for range length / probeEvery {
		s.await(stranded)
	}
	synctest.Wait()
}

// floodBeside runs a flood and another tenant for a while. Then a fault may strand new runs, and the attempts of both end.
func floodBeside(t *testing.T, others int, stranded bool) (s *slots, flood chan func()) {
	s = newSlots("sandboxes", 6, false)
	s.setWeight("steady", 2)
	steady := crowd(t.Context(), s, "steady", others, false)
	flood = crowd(t.Context(), s, "flood", 30, false)
	passProbes(s, 10*time.Second, false)
	s.await(stranded)
	for range len(steady) {
		(<-steady)()
	}
	for range 6 - others {
		(<-flood)()
	}
	synctest.Wait()
	return s, flood
}

func TestABacklogWaitsOnlyForMuchThatAFaultMayHaveStranded(t *testing.T) {
	for name, c := range map[string]struct {
		others   int
		stranded bool
		started  int
	}{"a fault": {4, true, 2}, "no fault": {4, false, 6}, "a small tenant": {1, true, 6}, "nobody else": {0, true, 6}} {
		synctest.Test(t, func(t *testing.T) {
			if _, flood := floodBeside(t, c.others, c.stranded); len(flood) != c.started {
				t.Errorf("%s: the flood started %d, want %d", name, len(flood), c.started)
			}
		})
	}
}

func TestABacklogGoesOnOnceTheStrandedRunsArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, flood := floodBeside(t, 4, true)
		urgent := crowd(t.Context(), s, "flood", 1, true)
		if len(urgent) != 1 {
			t.Fatal("an attempt that holds reservations had to wait")
		}
		(<-urgent)()
		steady := crowd(t.Context(), s, "steady", 4, false)
		if passProbes(s, probeEvery, true); len(steady) != 4 || len(flood) != 2 {
			t.Errorf("the steady tenant runs %d and the flood %d, want 4 and 2", len(steady), len(flood))
		}
	})
}

func TestABacklogDoesNotWaitForEverForATenantThatLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, flood := floodBeside(t, 4, true)
		s.hold(true)
		passProbes(s, 10*longestKept, true)
		s.hold(false)
		if passProbes(s, longestKept-probeEvery, true); len(flood) != 2 {
			t.Fatalf("the flood started %d, over its share of 2", len(flood))
		}
		if passProbes(s, probeEvery, true); len(flood) != 6 {
			t.Errorf("the flood started %d in 6 free slots", len(flood))
		}
	})
}

func TestAFloodsNewRunsAlsoWaitForStrandedOnes(t *testing.T) {
	for asked, want := range map[int]int{2: 1, 3: 0} {
		synctest.Test(t, func(t *testing.T) {
			s := newSlots("sandboxes", 2, false)
			steady := crowd(t.Context(), s, "steady", 2, false)
			passProbes(s, 10*time.Second, false)
			s.await(true)
			(<-steady)()
			(<-steady)()
			var last *ticket
			for range asked {
				last, _ = s.admit("other", 0)
			}
			last.arrive()
			if started := crowd(t.Context(), s, "other", 1, false); len(started) != want {
				t.Errorf("with %d runs for two slots, %d started, want %d", asked, len(started), want)
			}
		})
	}
}

func TestRunsAreStrandedOnlyWhileClientsFindTheirWayBack(t *testing.T) {
	for name, c := range map[string]struct {
		silent         string
		isolated, want time.Duration
	}{
		"no fault":         {},
		"a silent gateway": {silent: "b", want: strandedUntil - strandedAfter},
		"an isolation":     {isolated: time.Second, want: time.Second - probeEvery + returnTime},
	} {
		var s stranding
		var stranded time.Duration
		for now := time.Duration(0); now < time.Minute; now += probeEvery {
			address := s.ask([]string{"a", "b", "c"})
			if s.tick(now < c.isolated) {
				stranded += probeEvery
			}
			if address != c.silent {
				s.heard(address)
			}
		}
		if stranded != c.want {
			t.Errorf("%s: stranded for %v, want %v", name, stranded, c.want)
		}
	}
}
