// Package transit lets a kill reach the requests that a gateway may yet move to the durable queue.
//
// Once a worker has turned such a run away, and until it is stored, only that gateway knows of it. So a kill comes here
// first. Afterwards no request that it names is stored, unless its id has a receipt, and such a run never starts.
package transit

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
)

// endsAtOnce is how many of one kill's receipts are with the leader at a time.
const endsAtOnce = 256

// A Request is known from Enter until Leave.
type Request struct {
	Tenant string
	Spec   *api.RunSpec
	// AtWorker reports whether a worker's answer is awaited.
	AtWorker func() bool
	killed   atomic.Bool
}

// Killed reports whether a kill has named the request. It must be asked after a worker's answer, and before the run is stored.
func (r *Request) Killed() bool { return r.killed.Load() }

// Requests are one gateway's. The zero value has none.
type Requests struct{ all sync.Map }

// Enter is called before a request is sent to any worker.
func (rs *Requests) Enter(r *Request) { rs.all.Store(r, nil) }

// Leave is called once the run is stored, or the request is answered. It may be repeated.
func (rs *Requests) Leave(r *Request) { rs.all.Delete(r) }

// Find returns the requests of a tenant that have an id. An empty one matches any.
func (rs *Requests) Find(tenant, id string) (found []*Request) {
	for key := range rs.all.Range {
		if r := key.(*Request); (tenant == "" || tenant == r.Tenant) && (id == "" || id == r.Spec.Id) {
			found = append(found, r)
		}
	}
	return found
}

// Kill has end give each request its receipt. One that is at a worker is left to be killed there, or to see Killed.
func Kill(requests []*Request, end func(*Request) error) error {
	var ends errgroup.Group
	ends.SetLimit(endsAtOnce)
	for _, r := range requests {
		r.killed.Store(true)
	}
	for _, r := range requests {
		if !r.AtWorker() {
			ends.Go(func() error { return end(r) })
		}
	}
	return ends.Wait()
}
