package admission

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A steadyProbe notes when it was sampled.
type steadyProbe struct {
	started time.Time
	threads int
	agesMs  []int64
}

func (p *steadyProbe) Runnable() int {
	p.agesMs = append(p.agesMs, time.Since(p.started).Milliseconds())
	return p.threads
}

func (*steadyProbe) HeldBytes() int64 { return megabyte }

// ticketAfter starts a run of a tenant whose earlier runs used some CPU.
func (m *model) ticketAfter(used []time.Duration) *Ticket {
	for _, cpu := range used {
		ticket := m.ticketAfter(nil)
		ticket.Charge(time.Millisecond)
		ticket.Computed(cpu)
		ticket.Done()
	}
	m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 1, 0)
	return m.queue[len(m.queue)-1].ticket
}

func TestALightTenantsSleeperIsSampledOnlyWhileThatDecidesSomething(t *testing.T) {
	light := slices.Repeat([]time.Duration{10 * time.Millisecond}, 100)
	nothing := func(*model) {}
	flood := func(tenant string) func(*model) {
		return func(m *model) { m.offerAs(Offer{Tenant: tenant, Sandbox: true}, 20, 0) }
	}
	compute := func(m *model) { m.ShareCPU(func(string) time.Duration { return 2 * modelCores * time.Second }) }
	often := []int64{20, 60, 140, 300, 620, 1260, 2260}
	for name, c := range map[string]struct {
		used    []time.Duration
		threads int
		at2s    func(*model)
		want    []int64
	}{
		"light and asleep":    {light, 0, nothing, []int64{20}},
		"light and computing": {light, 1, nothing, often},
		"no run has ended":    {nil, 0, nothing, often},
		"one run was heavy":   {append(slices.Clone(light), time.Second), 0, nothing, often},
		"another's backlog":   {light, 0, flood("others"), []int64{20}},
		"its own backlog":     {light, 0, flood("agents"), []int64{20, 2250, 2290, 2370, 2530, 2850}},
		"scarce cores":        {light, 0, compute, []int64{20, 2000, 2040, 2120, 2280, 2600}},
		"scarce memory":       {light, 0, func(m *model) { m.SetScarce(true) }, []int64{20, 2000, 2040, 2120, 2280, 2600}},
	} {
		synctest.Test(t, func(t *testing.T) {
			m, probe := computingModel(), &steadyProbe{started: time.Now(), threads: c.threads}
			sampler := &Sampler{Ticket: m.ticketAfter(c.used)}
			sampler.AfterFunc = func(d time.Duration, f func()) func() bool { return time.AfterFunc(d, f).Stop }
			sampler.Start(probe)
			time.Sleep(2 * time.Second)
			c.at2s(m)
			for range time.Second / TickInterval {
				m.Tick()
				time.Sleep(TickInterval)
			}
			sampler.End()
			if !slices.Equal(probe.agesMs, c.want) {
				t.Errorf("%s: sampled at %v ms, not %v", name, probe.agesMs, c.want)
			}
		})
	}
}
