package worker

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/admit"
)

// A core is one CPU, divided equally among the tenants that want it and are not throttled.
type core struct {
	*absences
	used             map[string]time.Duration
	wants, throttled map[string]bool
	paused           map[string]int // time limits
	saturated        bool
}

func newCore() *core {
	c := &core{used: map[string]time.Duration{}, wants: map[string]bool{}, throttled: map[string]bool{}, paused: map[string]int{}, saturated: true}
	c.absences = newAbsences(1, c)
	return c
}

func (c *core) Used(tenant string) (time.Duration, error) { return c.used[tenant], nil }

func (c *core) Throttle(tenant string, throttled bool) error {
	c.throttled[tenant] = throttled
	return nil
}

func (c *core) start(tenant string, agent presentAgent) (end func()) {
	agent.pause = func() func() {
		c.paused[tenant]++
		return func() { c.paused[tenant]-- }
	}
	c.wants[tenant], agent.working = true, func() bool { return true }
	leave := c.arrive(tenant, &agent)
	return func() {
		c.wants[tenant] = false
		leave()
	}
}

var spinner = presentAgent{computing: func() bool { return true }}

// pass returns the CPU time that a tenant got meanwhile.
func (c *core) pass(t *testing.T, length time.Duration, outage bool, tenant string) time.Duration {
	t.Helper()
	before := c.used[tenant]
	for range length / admit.TickInterval {
		var running []string
		for name, wants := range c.wants {
			if wants && !c.throttled[name] {
				running = append(running, name)
			}
		}
		for _, name := range running {
			c.used[name] += admit.TickInterval / time.Duration(len(running))
		}
		if err := c.tick(admit.TickInterval, c.saturated, outage); err != nil {
			t.Fatal(err)
		}
	}
	return c.used[tenant] - before
}

func TestNobodyTakesTheCPUOfATenantThatAnOutageKeepsAway(t *testing.T) {
	for _, blocked := range []bool{false, true} {
		c := newCore()
		c.start("flood", spinner)
		end := c.start("steady", spinner)
		c.pass(t, 20*time.Second, false, "flood")
		if c.wants["steady"] = false; !blocked {
			end()
		}
		// The worker takes a moment to notice the outage, and the tenant to come back after it.
		got := c.pass(t, isolatedAfter, false, "flood") + c.pass(t, 30*time.Second, true, "flood") + c.pass(t, time.Second, false, "flood")
		if got > admit.TickInterval || c.paused["flood"] != 1 {
			t.Errorf("blocked %v: the flood got %v, with %d time limits paused", blocked, got, c.paused["flood"])
		}
		c.start("steady", spinner)
		if got := c.pass(t, time.Second, false, "flood"); got < 450*time.Millisecond || c.paused["flood"] != 0 {
			t.Errorf("blocked %v: afterwards the flood got %v of a second, with %d time limits paused", blocked, got, c.paused["flood"])
		}
	}
}

func TestATenantIsWaitedForSoonAfterARestart(t *testing.T) {
	for busyFor, waited := range map[time.Duration]bool{0: true, computingMemory: false} {
		c := newCore()
		c.restarted()
		c.pass(t, time.Minute, false, "") // the rest of the cluster is still down
		c.start("flood", spinner)
		c.pass(t, busyFor, false, "")
		end := c.start("steady", spinner)
		c.pass(t, 2*time.Second, false, "")
		end()
		if got := c.pass(t, mostCredit, false, "flood"); got <= admit.TickInterval != waited {
			t.Errorf("the other tenant came %v after the flood, which got %v of its absence", busyFor, got)
		}
	}
}

func TestATenantThatComesAndGoesWastesLittleCPU(t *testing.T) {
	c := newCore()
	c.start("flood", spinner)
	const rounds, stay, away = 50, 4 * time.Second, time.Second
	for range rounds {
		end := c.start("fickle", spinner)
		c.pass(t, stay, false, "")
		end()
		c.pass(t, away, false, "")
	}
	if wasted := rounds*(stay+away) - c.used["flood"] - c.used["fickle"]; wasted <= 0 || wasted > c.used["fickle"]/10 {
		t.Errorf("waiting for a tenant that used %v took %v", c.used["fickle"], wasted)
	}
}

// begin starts an agent that has its sandbox.
func (c *core) begin(tenant string, agent presentAgent) {
	c.start(tenant, agent)
	for agent := range c.tenants[tenant].agents {
		c.absences.begin(tenant, agent)
	}
}

// The worker has no backlog yet, and the newcomer no credit.
func TestNobodyTakesTheCPUOfANewcomerWhoseRunsAreLate(t *testing.T) {
	for _, outage := range []time.Duration{0, 20 * time.Second} {
		c := newCore()
		c.saturated = false
		c.begin("steady", spinner)
		c.pass(t, 10*time.Second, false, "")
		begun := c.expect("flood")
		got := c.pass(t, isolatedAfter, false, "steady") + c.pass(t, outage, true, "steady") + c.pass(t, time.Second, false, "steady")
		if got > lateAfter+admit.TickInterval || c.paused["steady"] != 1 {
			t.Errorf("with an outage of %v, the other tenant got %v meanwhile, with %d time limits paused", outage, got, c.paused["steady"])
		}
		c.expect("flood") // its backlog
		c.begin("flood", spinner)
		begun()
		if got := c.pass(t, time.Second, false, "steady"); got < 450*time.Millisecond || c.paused["steady"] != 0 {
			t.Errorf("afterwards the other tenant got %v of a second, with %d time limits paused", got, c.paused["steady"])
		}
	}
}

func TestTheFirstTenantToGetASandboxAfterARestartWaitsForTheOther(t *testing.T) {
	c := newCore()
	c.expect("flood")
	c.pass(t, time.Second, false, "")
	c.begin("steady", presentAgent{computing: func() bool { return false }})
	if got := c.pass(t, computingAfter, false, "steady"); got > admit.TickInterval {
		t.Errorf("it got %v before it was seen to compute", got)
	}
}

func TestRunsThatAreAlwaysLateWasteLittleCPUAndNoneIfThereIsRoom(t *testing.T) {
	const length = 10 * time.Minute
	for cores, most := range map[int]time.Duration{1: mostCredit + length/40, 2: 0} {
		c := newCore()
		c.cores = cores
		c.begin("steady", spinner)
		c.expect("stuck")
		if wasted := length - c.pass(t, length, false, "steady"); wasted > most {
			t.Errorf("on %d cores, waiting took %v of %v", cores, wasted, length)
		}
	}
}

func TestWhoIsNotThrottledInAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		agent     presentAgent
		saturated bool
		after     time.Duration
	}{
		"a tenant whose agents do not compute": {presentAgent{computing: func() bool { return false }}, true, 0},
		"a holder of reservations":             {presentAgent{computing: spinner.computing, urgent: true}, true, 0},
		"anybody, if no tenant has a backlog":  {spinner, false, 0},
		"anybody, after a minute":              {spinner, true, longestThrottle + admit.TickInterval},
	} {
		c := newCore()
		c.saturated = test.saturated
		c.start("other", test.agent)
		end := c.start("steady", spinner)
		c.pass(t, time.Second, false, "")
		end()
		c.pass(t, test.after, true, "")
		if got := c.pass(t, time.Second, true, "other"); got != time.Second {
			t.Errorf("%s got %v of a second", name, got)
		}
	}
}
