package dashboard

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

const pageRows = 50

type runsPage struct {
	Tenant, State, LostOn string
	Tenants               []*api.TenantStatus
	States                []string

	// These are unset unless older runs are left out.
	KeepVersions uint64
	KeepAge      *api.KeepAge

	Problem       string
	QueuedOmitted bool
	// Short says that the search for ended runs stopped before the page was full.
	Short bool
	Live  []*api.LiveRun
	Ended []*api.Receipt
	// Links. First is empty on the first page.
	First, MoreLive, Older string
}

func runsOf(r *http.Request, v *viewer, _ *api.Caller) (any, error) {
	page := &runsPage{
		Tenant: r.FormValue("tenant"), State: r.FormValue("state"), LostOn: strings.TrimSpace(r.FormValue("lost_on")),
		States: []string{"live", api.Committed, "failed", api.Aborted, api.Killed, "dry_run"},
	}
	skipped, _ := strconv.ParseUint(r.FormValue("skip"), 10, 20) // anything else is the first page
	request := &api.ListRunsRequest{Tenant: page.Tenant, LostOn: page.LostOn, After: r.FormValue("after"), Limit: pageRows}
	if request.LiveOnly = page.State == "live"; request.LiveOnly {
		request.Limit += uint32(skipped) + 1
	} else if request.Outcome = page.State; page.State == api.Aborted { // a row calls a dry run "succeeded"
		request.Outcome = "failed_aborted"
	}
	status, err := v.cluster.Status(r.Context())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), 2*patience)
	defer cancel()
	runs, err := v.cluster.RunsPage(ctx, request)
	page.Tenants, page.KeepVersions, page.KeepAge = status.Tenants, status.KeepVersions, status.KeepAge
	if errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
		page.Problem = problem(client.ErrUnavailable) // and the filters stay
		return page, nil
	} else if err != nil {
		return nil, err
	}
	link := func(state string, more ...string) string {
		query := url.Values{"tenant": {page.Tenant}, "state": {state}, "lost_on": {page.LostOn}}
		for pair := range slices.Chunk(more, 2) {
			query.Set(pair[0], pair[1])
		}
		return "/runs?" + query.Encode()
	}
	live := slices.Concat(runs.Live, runs.Queued)
	live = live[min(len(live), int(skipped)):]
	page.Live, page.Ended = live[:min(len(live), pageRows)], runs.Ended
	if !request.LiveOnly && len(live) == pageRows { // the limit may have cut it
		request.LiveOnly, request.Limit = true, pageRows+1
		more, _ := v.cluster.RunsPage(ctx, request) // without it there is no link
		live = slices.Concat(more.GetLive(), more.GetQueued())
	}
	if page.QueuedOmitted = runs.QueuedOmitted; len(live) > pageRows {
		page.MoreLive = link("live", "skip", strconv.FormatUint(skipped+pageRows, 10))
	}
	if runs.Next != "" {
		page.Short = len(runs.Ended) < pageRows
		page.Older = link(page.State, "after", runs.Next)
	}
	if skipped > 0 || request.After != "" {
		page.First = link(page.State)
	}
	return page, nil
}
