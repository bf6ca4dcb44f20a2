package admission

import (
	"testing"
	"time"
)

// finished returns runs that have started, slept and left their places.
func (m *model) finished(tenant string, count int) (tickets []*Ticket) {
	m.queue = nil
	m.offer(tenant, count, 0)
	for i := 0; i < len(m.queue); i++ {
		m.queue[i].ticket.Idle()
		tickets = append(tickets, m.queue[i].ticket)
	}
	return tickets
}

// The leader answers in order of arrival. Every run has slept, and all wake at once.
func TestCommitsAreSharedByCostAndWeight(t *testing.T) {
	m := newModel(false)
	m.SetWeight("wide", 2)
	costs := map[string]float64{"narrow": 1, "wide": 8}
	runs := map[string][]*Ticket{"narrow": m.finished("narrow", 2000), "wide": m.finished("wide", 2000)}
	var inside []*Ticket
	for _, tenant := range []string{"narrow", "wide"} {
		for _, ticket := range runs[tenant] {
			if enter := func() { inside = append(inside, ticket) }; ticket.Commit(costs[tenant], enter) {
				enter()
			}
		}
	}
	landed := map[string]float64{}
	for i := range 2200 {
		if len(inside)-i > 2*int(m.window.size) {
			t.Fatalf("%d commits are under way", len(inside)-i)
		}
		if tenant := inside[i].line.tenant; i >= 1000 {
			landed[tenant] += costs[tenant]
		}
		inside[i].Done()
	}
	if ratio := landed["wide"] / landed["narrow"]; ratio < 1.9 || ratio > 2.1 {
		t.Errorf("with twice the weight, a tenant landed %.2f times the cost", ratio)
	}
}

func TestWhoWaitsAtAFullGateForCommits(t *testing.T) {
	m := newModel(false)
	flood, quiet, entered := m.finished("flood", 1000), m.finished("quiet", 1)[0], 0
	holder, cancelled := flood[998], flood[999]
	for _, ticket := range flood[:998] {
		if ticket.Commit(1, func() { entered++ }) {
			entered++
		}
	}
	holder.Reserved()
	if entered != int(m.window.size) || !quiet.Commit(1, nil) || !holder.Commit(1, nil) || cancelled.Commit(1, func() {}) {
		t.Fatalf("after %d of the flood's commits, only the other tenant's and the holder's should enter", entered)
	}
	cancelled.Submitted()
	// None is answered, as when all are parked behind a reservation.
	for range 6 * leaseTicks {
		m.Tick()
	}
	if load := m.Load(); entered != 998 || load.Commits != 0 {
		t.Errorf("after %v, %d have entered: %+v", 6*leaseTicks*TickInterval, entered, load)
	}
}

func TestAWaitAtTheGateDoesNotShrinkTheWindow(t *testing.T) {
	m := newModel(false)
	for _, ticket := range m.finished("red", 100) {
		ticket.Queued(time.Second)
		ticket.Landed(time.Second + time.Millisecond)
		ticket.Done()
		m.Tick()
	}
	if m.window.size != m.window.most {
		t.Errorf("the window is %v", m.window.size)
	}
}
