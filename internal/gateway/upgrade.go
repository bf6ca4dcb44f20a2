package gateway

import (
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/api/apiconnect"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
)

// checkRelease refuses a program from before the last release. That one may do all but take a backup of an upgraded
// cluster, since it would leave out what it does not know of. Every backup asks for the queue.
func (r *roster) checkRelease(call *http.Request) error {
	needed := uint32(upgrade.Last)
	if call.URL.Path == apiconnect.BranchyardBackUpQueueProcedure {
		needed = upgrade.Oldest(r.config.GetTrust())
	}
	if release, ours := releaseOf(call.Header); ours && release < needed {
		return failure(connect.CodeFailedPrecondition,
			"this program is older than the cluster: use one of 0.%d or later (a client of your own can send the header `%s: %[1]d`)",
			upgrade.This, api.ReleaseHeader)
	}
	return nil
}

// releaseOf returns the release of this project's Go client, or 0 for one from before they named it. Those differ from
// other users of their library by accepting no compression.
func releaseOf(header http.Header) (release uint32, ours bool) {
	if named := header.Get(api.ReleaseHeader); named != "" {
		number, err := strconv.ParseUint(named, 10, 32)
		return uint32(number), err == nil
	}
	return 0, strings.HasPrefix(header.Get("User-Agent"), "connect-go/") &&
		!strings.Contains(header.Get("Accept-Encoding")+header.Get("Connect-Accept-Encoding"), "gzip")
}
