package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/image"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// barred says why a tenant's limits, as they are now, do not let a commit land, or returns "".
// Whoever made the commit judged it by limits that may have changed since.
func barred(tenant *api.Tenant, permit *pb.Permit, commit *pb.Commit) string {
	rules := access.Rules{Tenant: tenant}
	switch {
	case permit == nil:
		return ""
	case tenant.DryRunsOnly && !permit.Reviewed:
		return "Its tenant may now only make dry runs."
	case len(tenant.RequiredCheck) > 0 && !slices.Equal(tenant.RequiredCheck, permit.PassedCheck):
		return "Its tenant now has a required check, which it has not passed."
	case len(tenant.WritePrefixes) == 0:
		return ""
	}
	// The paths of chunks are not kept, so those land only if no prefix has been taken away.
	lost := func(prefix string) bool { return !rules.CanWrite(strings.Trim(prefix, "/")) }
	if commit.Chunks > 0 && (len(permit.WritePrefixes) == 0 || slices.ContainsFunc(permit.WritePrefixes, lost)) {
		return "Its tenant may now change fewer paths than when it began."
	}
	for _, m := range commit.Mutations {
		if m.Op <= pb.Mutation_DELETE_FILE && !rules.CanWrite(m.Key) {
			return fmt.Sprintf("Its tenant may no longer change %q.", m.Key)
		}
	}
	return ""
}

// checksOutdated reports whether a commit might now have other checks, or get another verdict from them.
func checksOutdated(config *pb.Config, tenant *api.Tenant, under *pb.CheckedUnder) bool {
	return under != nil && (under.PolicyVersion != config.PolicyVersion ||
		len(under.Sandbox) > 0 && !bytes.Equal(under.Sandbox, image.SandboxDigest(config.Images, tenant)))
}
