package api

// operatorOwner is a name that no tenant can have.
const operatorOwner = "the operator"

// OwnerOf returns whose a run is: its tenant's, or if it is the operator's own, a name that no tenant has.
// Only its owner and the operator may see, kill or revert it, and only its owner's quotas bind it.
func OwnerOf(tenant string, operators bool) string {
	if operators {
		return operatorOwner
	}
	return tenant
}

// Owner returns the run's owner. See OwnerOf.
func (r *Receipt) Owner() string { return OwnerOf(r.GetTenant(), r.GetOperators()) }

// Owner is as a Receipt's.
func (r *LiveRun) Owner() string { return OwnerOf(r.GetTenant(), r.GetOperators()) }

// Owner is as a Receipt's.
func (r *Reservation) Owner() string { return OwnerOf(r.GetTenant(), r.GetOperators()) }
