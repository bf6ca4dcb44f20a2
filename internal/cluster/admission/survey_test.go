package admission

import (
	"fmt"
	"testing"
)

// BenchmarkATickWithManyNewTenants should take time in proportion to their number.
func BenchmarkATickWithManyNewTenants(b *testing.B) {
	for _, tenants := range []int{500, 2000} {
		b.Run(fmt.Sprint(tenants), func(b *testing.B) {
			m := crowdedWith(tenants)
			for b.Loop() {
				m.dispatch()
				m.keepMemory()
			}
		})
	}
}

// crowdedWith has new tenants wait, behind a few whose trials have filled the memory.
func crowdedWith(tenants int) *model {
	m := computingModel()
	m.SetFreeMemory(workerBytes)
	for i := range tenants {
		m.offerAs(Offer{Tenant: fmt.Sprint(i), Sandbox: true}, 1, 0)
		if i < len(m.queue) {
			m.queue[i].ticket.Holds(workerBytes/4, true)
			m.queue[i].ticket.Computing(0)
		}
	}
	return m
}
