package admission

import (
	"testing"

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
