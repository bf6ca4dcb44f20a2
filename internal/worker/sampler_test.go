package worker

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/admission"
)

// A scriptedProbe answers by the sandbox's age, and records the ages at which it was sampled.
type scriptedProbe struct {
	started time.Time
	threads func(age time.Duration) int
	bytes   func(age time.Duration) int64
	agesMs  []int64
}

func (p *scriptedProbe) Runnable() int {
	p.agesMs = append(p.agesMs, time.Since(p.started).Milliseconds())
	return p.threads(time.Since(p.started))
}

func (p *scriptedProbe) HeldBytes() int64 { return p.bytes(time.Since(p.started)) }

// ticketAfter starts a run of a tenant whose last run used some CPU, and offers more runs.
func ticketAfter(cpu time.Duration, more int) (ticket *admission.Ticket) {
	controller := admission.New(admission.Options{Cores: 2, Sandboxes: 8})
	offer := admission.Offer{Tenant: "agents", Sandbox: true, Start: func(started *admission.Ticket) { ticket = started }}
	controller.Offer(new(offer))
	ticket.Charge(time.Millisecond)
	ticket.Computed(cpu)
	ticket.Done()
	controller.Offer(new(offer))
	for range more {
		controller.Offer(&admission.Offer{Tenant: "agents", Sandbox: true, Start: func(*admission.Ticket) {}})
	}
	return ticket
}

func TestOnlyALightTenantsSettledSleeperIsSampledRarely(t *testing.T) {
	const light, heavy = 5 * time.Millisecond, time.Second
	asleep := func(time.Duration) int { return 0 }
	computing := func(time.Duration) int { return 1 }
	waking := func(age time.Duration) int { return min(int(age/time.Second), 1) }
	steady := func(time.Duration) int64 { return 1 << 20 }
	growing := func(age time.Duration) int64 { return int64(age) }
	often := []int64{20, 60, 140, 300, 620, 1260, 2260, 3260, 4260}
	for name, c := range map[string]struct {
		usualCPU time.Duration
		more     int
		probe    *scriptedProbe
		want     []int64
	}{
		"light and asleep":    {light, 0, &scriptedProbe{threads: asleep, bytes: steady}, []int64{20, 60, 2060, 4060}},
		"light and waking":    {light, 0, &scriptedProbe{threads: waking, bytes: steady}, []int64{20, 60, 2060, 3060, 4060}},
		"light and computing": {light, 0, &scriptedProbe{threads: computing, bytes: steady}, often},
		"light and growing":   {light, 0, &scriptedProbe{threads: asleep, bytes: growing}, often},
		"while runs wait":     {light, 20, &scriptedProbe{threads: asleep, bytes: steady}, often},
		"heavy and asleep":    {heavy, 0, &scriptedProbe{threads: asleep, bytes: steady}, often},
	} {
		synctest.Test(t, func(t *testing.T) {
			samples := &sampler{admission: ticketAfter(c.usualCPU, c.more)}
			c.probe.started = time.Now()
			samples.start(c.probe)
			time.Sleep(5 * time.Second)
			samples.end()
			if !slices.Equal(c.probe.agesMs, c.want) {
				t.Errorf("%s: sampled at %v ms, not %v", name, c.probe.agesMs, c.want)
			}
		})
	}
}
