package gateway

import (
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/api/apiconnect"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// outdatedNode names a node that is up though it is too old to serve beside this one.
func outdatedNode(config *pb.Config) string {
	for _, n := range config.GetNodes() {
		if upgrade.ReleaseOf(n) < upgrade.Last && !n.Lost {
			return n.Name
		}
	}
	return ""
}

// servedBesideOutdated lists the calls with which an operator finds and removes a node that is too old, or stops a tenant.
var servedBesideOutdated = []string{
	apiconnect.BranchyardPingProcedure, apiconnect.BranchyardGetStatusProcedure, apiconnect.BranchyardConfigureProcedure,
	apiconnect.BranchyardListTenantsProcedure, apiconnect.BranchyardSetTenantProcedure, apiconnect.BranchyardRevokeTokensProcedure,
	apiconnect.BranchyardGetHeadProcedure, // for their fences
}

// checkReleases refuses a call that an old node would mishandle, or whose old caller would.
func (r *roster) checkReleases(call *http.Request) error {
	if r.outdated != "" && !slices.Contains(servedBesideOutdated, call.URL.Path) {
		return failure(connect.CodeFailedPrecondition,
			"%s has an older version than 0.%d, and cannot serve beside this one: stop it, or start it with this version", r.outdated, upgrade.Last)
	}
	// Every backup lists the mailboxes. An older program's would leave out what that program does not know of.
	if call.URL.Path == apiconnect.BranchyardListMailboxesProcedure && fromOlderCommand(call.Header) {
		return failure(connect.CodeFailedPrecondition, "this program is older than the cluster: use one of 0.%d or later", upgrade.This)
	}
	return nil
}

// fromOlderCommand recognizes the Go client of an earlier release, as its command line sets it up.
func fromOlderCommand(header http.Header) bool {
	return strings.HasPrefix(header.Get("User-Agent"), "connect-go/") && header.Get(api.ReleaseHeader) == "" && header.Get(api.IfBusyHeader) == ""
}
