package lifecycle

import (
	"crypto/sha256"
	"fmt"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
)

// A CheckCache is the private build cache of one check.
type CheckCache interface {
	// Builds says what it was built from. They all landed before it was made.
	Builds() []filetime.Build
	// Close takes the version at which the run committed, or 0. Only a check that lands passes its cache on.
	Close(landed uint64)
}

// cacheKey is the same for checks that may build on each other's cache.
func (c check) cacheKey(tenant *api.Tenant) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", c.argv, c.env, tenant.Secrets, tenant.Rootfs))
	return string(digest[:])
}

// landedAt returns the version of the run's commit, or 0 if none is known.
func (r *Run) landedAt() uint64 {
	if r.end == nil || r.end.receipt.GetOutcome() != api.Committed {
		return 0
	}
	return r.end.receipt.Version
}
