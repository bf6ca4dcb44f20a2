package pb

import "github.com/branchyard/branchyard/api"

// Operators reports whether a run is the operator's own: it has the operator's rights, and is for no tenant in particular.
// Kept changes stay their tenant's, whoever applies them, and so does an import that has their review.
func (e *Execute) Operators() bool {
	apply := e.Spec.GetApply()
	return e.Operator && (apply == nil || len(apply.Imported) > 0 && apply.Run == "") && e.Spec.GetTenant() == api.DefaultTenant
}

// Owner is as its receipt's.
func (e *Execute) Owner() string { return api.OwnerOf(e.Spec.GetTenant(), e.Operators()) }

// Owner is as its receipt's.
func (a *Accepted) Owner() string { return api.OwnerOf(a.Tenant, a.Operators) }
