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

// checkMayImportAgain refuses an older client's second try at a folder's import, which would replace the commit that
// the first lost to. A repository's import merges instead, and is known by reserving its notes.
func (c *caller) checkMayImportAgain(wanted *api.ImportReservation) error {
	if !c.older || len(wanted.ContextPrefixes) > 0 {
		return nil
	}
	return failure(connect.CodeFailedPrecondition,
		"the import lost to another commit, which this program would replace: import again if you mean that, and use one of 0.%d or later", upgrade.This)
}

// fromOlderClient recognizes the Go client of an earlier release.
func fromOlderClient(header http.Header) bool {
	return strings.HasPrefix(header.Get("User-Agent"), "connect-go/") && header.Get(api.ReleaseHeader) == ""
}

// fromOlderCommand recognizes that client as its command line sets it up.
func fromOlderCommand(header http.Header) bool {
	return fromOlderClient(header) && header.Get(api.IfBusyHeader) == ""
}
