package api

// operatorOwner is a name that no tenant can have.
const operatorOwner = "the operator"

// Owner returns the tenant that may see the run, or a name that no tenant has if only the operator may.
func (r *Receipt) Owner() string {
	if r.GetOperators() {
		return operatorOwner
	}
	return r.GetTenant()
}

// Owner is as a Receipt's.
func (r *LiveRun) Owner() string {
	return (&Receipt{Tenant: r.GetTenant(), Operators: r.GetOperators()}).Owner()
}
