package storeclient

import "sync"

const (
	// A transfer of fewer bytes never waits for others.
	largeTransfer = 256 << 10
	// allParcels is about how many parcels of large transfers a client has on their way, and so in memory.
	allParcels = 48
)

// parcelCount is how many parcels of large transfers are on their way to one store. Each store has its own part, so
// one that stalls holds up no other's.
type parcelCount struct {
	mutex    sync.Mutex
	all      int
	byTenant map[string]int
}

// take counts one more unless there are so many already. Each tenant can always have one.
func (p *parcelCount) take(tenant string, most int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.all >= most && p.byTenant[tenant] > 0 {
		return false
	}
	if p.byTenant == nil {
		p.byTenant = map[string]int{}
	}
	p.all++
	p.byTenant[tenant]++
	return true
}

func (p *parcelCount) give(tenant string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.all--
	if p.byTenant[tenant]--; p.byTenant[tenant] == 0 {
		delete(p.byTenant, tenant)
	}
}

// takeTurn reports whether a transfer may send a parcel now. If so, done must follow the answer.
func (s *staging) takeTurn(t *transfer) (done func(), ok bool) {
	if t.bytes < largeTransfer {
		return func() {}, true
	}
	parcels, tenant := &t.store.parcels, s.tenant
	most := max(allParcels/int(s.client.met.Load()), stageWindow)
	return func() { parcels.give(tenant) }, parcels.take(tenant, most)
}
