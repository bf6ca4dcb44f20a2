package admission

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The leader kills a lost worker's run unless another accepts it soon, which may be sooner than a backlog clears.
func TestARestartGoesBeforeItsTenantsBacklog(t *testing.T) {
	m := newModel(false)
	m.offerAs(Offer{Tenant: "flood", Sandbox: true}, 100, 0)
	if m.refused["flood"] == 0 {
		t.Fatal("the queue is not full")
	}
	var ticket *Ticket
	m.Offer(&Offer{
		Tenant: "flood", Sandbox: true, Detach: true, Restart: true,
		Start: func(started *Ticket) { ticket = started }, Refuse: func(refusal *pb.Refusal) { t.Errorf("refused: %v", refusal) },
	})
	if ticket == nil {
		t.Fatal("it was not started")
	}
	placed := false
	if ticket.Enter(false, func() { placed = true }) {
		t.Fatal("it took a sandbox beyond its tenant's share")
	}
	if m.queue[0].ticket.Done(); !placed {
		t.Error("a new run got the next sandbox")
	}
}

func TestARestartNeedsNoTurn(t *testing.T) {
	m := newModel(false)
	m.offer("small", 1, maxCharge)
	m.step()
	m.offer("small", 100, time.Millisecond)
	m.offer("large", 1000, time.Millisecond)
	started := false
	m.Offer(&Offer{Tenant: "small", Restart: true, Start: func(*Ticket) { started = true }})
	if !started {
		t.Error("it waits")
	}
}

func TestOnlyAFewWindowsOfRunsWaitForTheLeader(t *testing.T) {
	m := newModel(false)
	m.offer("a", 2000, 0)
	for asked := 0; m.ticks < 10*leaseTicks; m.Tick() {
		for ; asked < len(m.queue); asked++ {
			m.queue[asked].ticket.Asking()
		}
	}
	before := len(m.queue)
	if before > callingWindows*int(m.window.most) {
		t.Errorf("%d runs wait at the leader", before)
	}
	for _, run := range m.queue {
		run.ticket.Heard(0)
		run.ticket.Idle()
	}
	if m.Tick(); len(m.queue) == before {
		t.Error("no run starts once the leader has answered")
	}
}

// A lost worker's runs have had their turns. If they counted as new ones, their tenant would start nothing for seconds.
func TestRestartsDoNotKeepTheirTenantFromSpareSandboxes(t *testing.T) {
	m := newModel(false)
	m.SetSandboxes(100)
	quiet := sleeper{"quiet", 50, 5 * time.Second, time.Millisecond}
	for runs := range 50 { // so that they end evenly
		m.sleep(100*time.Millisecond, sleeper{"quiet", runs + 1, quiet.sleep, quiet.cpu})
	}
	m.sleep(10*time.Second, quiet)
	for range 60 {
		var ticket *Ticket
		m.Offer(&Offer{Tenant: "flood", Sandbox: true, Restart: true, Start: func(started *Ticket) { ticket = started }})
		if !ticket.Enter(false, func() {}) {
			t.Fatal("a restart waits, while sandboxes are spare")
		}
		ticket.Computing(0)
	}
	if m.offerAs(Offer{Tenant: "flood", Sandbox: true}, 5, time.Hour); m.started("flood") != 5 {
		t.Errorf("%d of its 5 new runs started", m.started("flood"))
	}
}
