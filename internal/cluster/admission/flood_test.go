package admission

import (
	"testing"
	"time"
)

// The flood's runs wait for something slow, and use none of the work by which turns are taken.
func TestATenantThatIsAheadWaitsASecondAtMostBesideAFlood(t *testing.T) {
	m := newModel(false)
	m.offer("ahead", 1, time.Second)
	m.step()
	m.offer("flood", 1000, 0)
	m.offer("ahead", 10, 0)
	for range time.Second / TickInterval {
		m.Tick()
	}
	if m.started("ahead") != 10 {
		t.Errorf("%d of its runs started", m.started("ahead"))
	}
}
