package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// shownCampaigns is how many of the newest the list has.
const shownCampaigns = 200

type campaignsPage struct {
	Campaigns []*api.Campaign
	Older     int
	// Incomplete is set if even the command lacks some.
	Incomplete string
}

func campaignsOf(r *http.Request, v *viewer, _ *api.Caller) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), 2*patience)
	defer cancel()
	all, err := v.cluster.Campaigns(ctx, "")
	shown := min(len(all), shownCampaigns)
	page := &campaignsPage{Campaigns: all[:shown], Older: len(all) - shown}
	if errors.Is(err, client.ErrIncomplete) {
		page.Incomplete, err = err.Error(), nil
	}
	return page, err
}

type campaignPage struct {
	*api.Campaign
	// SucceededLine and FailedLine are counts over Span, in a box of 100 by 100 whose top is all of the runs.
	SucceededLine, FailedLine string
	Span                      time.Duration
}

func campaignOf(r *http.Request, v *viewer, _ *api.Caller) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), 2*patience)
	defer cancel()
	campaign := v.cluster.Campaign(r.FormValue("name"))
	campaign.Tenant = r.FormValue("tenant")
	status, err := campaign.Status(ctx)
	if err != nil {
		return nil, err
	}
	return chartOf(status, time.Now()), nil
}

// chartOf draws a campaign up to its last change, or up to now if it is not done.
func chartOf(status *api.Campaign, now time.Time) *campaignPage {
	last := &api.CampaignProgress{
		UnixNs:    now.UnixNano(),
		Succeeded: status.Committed + status.DryRuns,
		Failed:    status.Failed(),
	}
	if count := len(status.Progress); count > 0 {
		if newest := status.Progress[count-1].UnixNs; status.State == api.CampaignDone || newest > last.UnixNs {
			last.UnixNs = newest
		}
	}
	page := &campaignPage{
		Campaign: status,
		Span:     max(time.Duration(last.UnixNs-status.CreatedUnixNs), time.Millisecond),
	}
	var succeeded, failed strings.Builder
	height := func(count uint32) float64 { return 99 - 98*float64(count)/float64(max(status.Total, 1)) }
	var held *api.CampaignProgress // a sample is taken only on a change
	for _, sample := range append(status.Progress, last) {
		x := 100 * float64(sample.UnixNs-status.CreatedUnixNs) / float64(page.Span)
		for _, counts := range []*api.CampaignProgress{cmp.Or(held, sample), sample} {
			fmt.Fprintf(&succeeded, "%.1f,%.1f ", x, height(counts.Succeeded))
			fmt.Fprintf(&failed, "%.1f,%.1f ", x, height(counts.Failed))
		}
		held = sample
	}
	page.SucceededLine, page.FailedLine = succeeded.String(), failed.String()
	return page
}
