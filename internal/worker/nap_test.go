package worker

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/internal/admit"
)

func TestASandboxIsSeenToWakeOnceAnotherOfItsTenantHasComputed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := admit.New(2, false)
		watch := func(runnable func() bool) *napWatch {
			naps := &napWatch{}
			admission.Offer(&admit.Offer{Tenant: "red", Sandbox: true, Start: func(ticket *admit.Ticket) { naps.admission = ticket }})
			naps.start(runnable)
			t.Cleanup(naps.end)
			return naps
		}
		var first *admit.Ticket
		admission.Offer(&admit.Offer{Tenant: "red", Sandbox: true, Start: func(ticket *admit.Ticket) { first = ticket }})
		first.Done()
		for range 100 { // after which its sandboxes are no longer new
			admission.Tick()
		}
		var awake atomic.Bool
		early := watch(awake.Load)
		spinning := watch(func() bool { return true })
		time.Sleep(2 * time.Second)
		late := watch(awake.Load)
		time.Sleep(time.Second)
		_, before := admission.Load()
		awake.Store(true)
		time.Sleep(2 * time.Second)
		if _, after := admission.Load(); after != 2*before || early.computing.Load() || !spinning.computing.Load() || !late.computing.Load() {
			t.Errorf("the seats taken went from %v to %v; computing: %v, %v and %v", before, after, early.computing.Load(), spinning.computing.Load(), late.computing.Load())
		}
	})
}
