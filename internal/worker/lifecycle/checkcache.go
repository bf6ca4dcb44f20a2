package lifecycle

import (
	"crypto/sha256"
	"fmt"

	"github.com/branchyard/branchyard/api"
)

// A CheckCache is the private build cache of one check.
type CheckCache interface {
	// WrittenNs is no earlier than the time of any file in it.
	WrittenNs() int64
	// Close passes what the check left on to later checks, if its run has landed.
	Close(landed bool)
}

// cacheKey is the same for checks that may build on each other's cache.
func (c check) cacheKey(tenant *api.Tenant) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", c.argv, c.env, tenant.Secrets, tenant.Rootfs))
	return string(digest[:])
}

// landed reports whether the run is known to have committed.
func (r *Run) landed() bool { return r.end != nil && r.end.receipt.GetOutcome() == api.Committed }
