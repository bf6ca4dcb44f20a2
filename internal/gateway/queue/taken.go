package queue

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/branchyard/branchyard/api"
)

// Ids that another tenant took
//
// The leader gives an id to the first run that starts with it, and hears nothing of a queued run before its turn. A
// Directory turns others away, but only once it has read of the run. If another tenant gets in before that, the queued
// run has been accepted and cannot start. It gets its receipt under an alias, which its tenant's lookups try next.

// AliasPrefix begins every alias. No caller may choose an id that begins so.
const AliasPrefix = "#taken-"

// Alias returns the id of the receipt for a tenant's queued run, if another tenant took the run's own.
func Alias(tenant, id string) string {
	sum := sha256.Sum256([]byte(tenant + "/" + id))
	return fmt.Sprintf("%s%x", AliasPrefix, sum[:16])
}

// endTaken gives such a run its receipt.
func (t *scheduler) endTaken(ctx context.Context, spec *api.RunSpec) (*api.Receipt, error) {
	aliased := spec.CloneVT()
	aliased.Id = Alias(t.tenant, spec.Id)
	return t.cluster.End(ctx, aliased, takenEnding(spec.Id))
}

func takenEnding(id string) *api.Receipt {
	detail := fmt.Sprintf("Another run took the id %q as this run was being queued. Queue it under another.", id)
	return &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonIDTaken, Detail: detail}
}
