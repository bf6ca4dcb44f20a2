package admission

import (
	"testing"
	"time"
)

// accepted returns the ticket of a run that has no place.
func (m *model) accepted() (ticket *Ticket) {
	m.Offer(&Offer{Tenant: "red", Sandbox: true, Restart: true, Start: func(started *Ticket) { ticket = started }})
	return ticket
}

func TestASandboxThatOutlivesAConflictKeepsItsPlace(t *testing.T) {
	m := newModel(false)
	m.offerAs(Offer{Tenant: "red", Sandbox: true}, 9, 0)
	if m.queue[0].ticket.Lost(false); m.started("red") != 8 {
		t.Errorf("%d sandboxes are alive", m.started("red"))
	}
}

func TestOnlyTheTokenPassesTheLimitAndOtherHoldersTakeWhatComesFree(t *testing.T) {
	m := newModel(false)
	var holders []*Ticket
	for range 8 * limitPerCapacity {
		holders = append(holders, m.accepted())
		holders[len(holders)-1].Enter(true, nil)
	}
	placed, last := false, m.accepted()
	if last.HasToken(); m.accepted().Enter(true, func() { placed = true }) || !last.Enter(true, nil) {
		t.Fatalf("at the limit: %+v", m.Load())
	}
	last.Done()
	if holders[0].Done(); !placed {
		t.Error("a holder waits beside a free place")
	}
}

func TestTheTokenOverdrawsMemoryOnlyBesideRunsThatWaitForOthers(t *testing.T) {
	m, sizes := computingModel(), map[string]int64{"red": workerBytes * 80 / 100}
	m.offerAs(Offer{Tenant: "red", Sandbox: true}, 1, 0)
	m.fill(sizes)
	placed, last := false, m.accepted()
	last.HasToken()
	placed = last.Enter(true, func() { placed = true })
	m.accepted().Enter(true, nil)
	if m.pass(time.Minute, sizes); placed {
		t.Fatal("it did not wait for a run that would end")
	}
	if m.queue[0].ticket.Waiting(); !placed {
		t.Error("it waits for a run that may wait for it")
	}
}

func TestRunsThatStepAsideLendTheirPlaces(t *testing.T) {
	m := newModel(false)
	var backs []func()
	for i := range 40 {
		if m.offerAs(Offer{Tenant: "red", Sandbox: true}, 1, 0); len(m.queue) == i {
			t.Fatalf("%d blocked runs keep the next out", i)
		}
		m.queue[i].ticket.Blocked()
		backs = append(backs, m.queue[i].ticket.StepAside())
	}
	for _, back := range backs {
		back()
	}
	if m.offerAs(Offer{Tenant: "red", Sandbox: true}, 1, 0); len(m.queue) != 40 {
		t.Error("they did not get their places back")
	}
}

func TestWithdrawnOffersCountForNothing(t *testing.T) {
	m := newModel(false)
	m.offerAs(Offer{Tenant: "red", Sandbox: true}, 8, 0)
	var offers []*Offer
	for range shortestPlaceQueue + 1 {
		offers = append(offers, &Offer{Tenant: "red", Sandbox: true, Bytes: 1})
	}
	for _, offer := range offers[1:] {
		m.Offer(offer)
	}
	m.Withdraw(offers...)
	m.Offer(offers[0])
	m.offerAs(Offer{Tenant: "red", Sandbox: true}, 1, 0)
	if l := m.lines["red"]; m.refused["red"] != 0 || m.queued != 1 || l.runs != 9 || l.bytes != 0 {
		t.Errorf("%v were refused, %d of %d runs wait, and they hold %d bytes", m.refused, m.queued, l.runs, l.bytes)
	}
}
