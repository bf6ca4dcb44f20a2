package secrets

import "github.com/branchyard/branchyard/api"

// Strip removes all that no backup or archive may hold, and reports whether the tenant had secrets.
func Strip(tenant *api.Tenant) (had bool) {
	had = len(tenant.Secrets)+len(tenant.HiddenKeys) > 0
	tenant.Secrets, tenant.HiddenKeys, tenant.TokenHashes = nil, nil, nil
	return had
}
