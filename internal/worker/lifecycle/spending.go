package lifecycle

import (
	"time"

	"github.com/branchyard/branchyard/api"
)

// A part is what a run's time and CPU go to, when it does not wait.
type part int

const (
	agentsPart part = iota
	setupPart
	checksPart
)

// A reading is a time with the run's waits left out, and a CPU time.
type reading struct{ wall, cpu time.Duration }

// spending splits a run's time and CPU. Only whoever drives the run uses it. The agent's part is what the others leave,
// so a run with no check neither reads the clock for it nor stores anything.
type spending struct {
	onSetup, onChecks reading
	checksBegun       uint32
	current           part
	since             time.Time
	counted           reading // the tally's waits and CPU at that time
}

// spendOn has all that follows count for a part, and returns the part before it.
func (r *Run) spendOn(next part) (former part) {
	s := &r.spending
	if former = s.current; former == agentsPart && next == agentsPart {
		return former
	}
	now, counted := r.host.Clock.Now(), reading{time.Duration(r.tally.waited.Load()), time.Duration(r.tally.cpu.Load())}
	if to := [...]*reading{setupPart: &s.onSetup, checksPart: &s.onChecks}[former]; to != nil {
		to.wall += max(now.Sub(s.since)-(counted.wall-s.counted.wall), 0)
		to.cpu += counted.cpu - s.counted.cpu
	}
	s.current, s.since, s.counted = next, now, counted
	return former
}

// checkUse returns what the checks have taken so far, or nil if there have been none.
func (r *Run) checkUse() *api.CheckUse {
	r.spendOn(r.spending.current)
	setup, checks := r.spending.onSetup, r.spending.onChecks
	if setup == (reading{}) && checks == (reading{}) && r.mending.handedBack == 0 && r.spending.checksBegun == 0 {
		return nil
	}
	return &api.CheckUse{
		SetupUs: micros(setup.wall), SetupCpuUs: micros(setup.cpu), CheckUs: micros(checks.wall), CheckCpuUs: micros(checks.cpu),
		HandedBack: r.mending.handedBack, Begun: r.spending.checksBegun,
	}
}

func (s *spending) load(from *api.CheckUse) {
	of := func(us uint64) time.Duration { return time.Duration(us) * time.Microsecond }
	s.onSetup = reading{of(from.GetSetupUs()), of(from.GetSetupCpuUs())}
	s.onChecks, s.checksBegun = reading{of(from.GetCheckUs()), of(from.GetCheckCpuUs())}, from.GetBegun()
}

func micros(d time.Duration) uint64 { return uint64(d / time.Microsecond) }
