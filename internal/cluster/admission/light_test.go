package admission

import (
	"testing"
	"time"
)

func TestATenantIsLightOnlyWhileItsRunsEndHavingUsedLittleCPU(t *testing.T) {
	m := newModel(false)
	start := func(tenant string) *Ticket {
		m.offerAs(Offer{Tenant: tenant, Sandbox: true}, 1, 0)
		return m.queue[len(m.queue)-1].ticket
	}
	run := func(cpu time.Duration) {
		ticket := start("agents")
		ticket.Charge(time.Millisecond)
		ticket.Computed(cpu)
		ticket.Done()
	}
	sleeper, stranger := start("agents"), start("others")
	if sleeper.Light() {
		t.Error("it is light before any run has ended")
	}
	for range 100 {
		run(10 * time.Millisecond)
	}
	if !sleeper.Light() || stranger.Light() {
		t.Errorf("after small runs it is light: %v, and another tenant: %v", sleeper.Light(), stranger.Light())
	}
	run(time.Second)
	if sleeper.Light() {
		t.Error("it is light after a run that computed for a second")
	}
}
