package worker

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/admit"
	"github.com/branchyard/branchyard/internal/node"
)

func TestARestartedWorkerStartsRunsByWeightThoughAFloodAsksFirst(t *testing.T) {
	for rejoins, want := range map[time.Duration]time.Duration{time.Second: time.Second + gatherFor, time.Hour: rejoinFor} {
		w := &worker{
			node: &node.Node{}, admission: admit.New(1, false),
			sandboxes: newSlots("sandboxes", 1, false), inline: newSlots("inline", 1, false),
		}
		w.gather()
		started := map[string]int{}
		for _, tenant := range []string{"flood", "flood", "flood", "steady"} {
			w.admission.Offer(&admit.Offer{Tenant: tenant, Sandbox: true, Start: func(*admit.Ticket) { started[tenant]++ }})
		}
		var waited time.Duration
		for len(started) == 0 {
			waited += probeEvery
			w.isolate(w.isolation.gathers(waited >= rejoins))
		}
		if waited != want || started["flood"] != 1 || started["steady"] != 1 {
			t.Errorf("after %v it started %v, want one each after %v", waited, started, want)
		}
	}
}
