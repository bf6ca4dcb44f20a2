package dashboard

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
)

// figures turns an Activity's counts into rates.
type figures struct {
	*api.Activity
	Span       time.Duration
	Rate, Peak float64
	// Chart is a line of commits a second in a box of 100 by 100.
	Chart string
	// TopShare is the largest share, which fills a bar.
	TopShare float64
	ByTenant map[string]*tenantFigures
}

type tenantFigures struct {
	*api.TenantActivity
	Rate float64
}

func figuresOf(activity *api.Activity, err error) (*figures, error) {
	if err != nil {
		return nil, err
	}
	if activity.SpanMs == 0 {
		return nil, errors.New("this gateway has only just begun to count")
	}
	f := &figures{Activity: activity, Span: time.Duration(activity.SpanMs) * time.Millisecond, ByTenant: map[string]*tenantFigures{}}
	for _, tenant := range activity.Tenants {
		f.ByTenant[tenant.Name] = &tenantFigures{tenant, float64(tenant.Commits) / f.Span.Seconds()}
		f.TopShare = max(f.TopShare, tenant.CommitShare, tenant.CpuShare, tenant.Entitlement)
		f.Rate += f.ByTenant[tenant.Name].Rate
	}
	// The last step ends now, and may be too short to have a rate.
	stepRate := func(step *api.ActivityStep) float64 {
		return 1000 * float64(step.Commits) / float64(max(step.SpanMs, 1000))
	}
	for _, step := range activity.Steps {
		f.Peak = max(f.Peak, stepRate(step))
	}
	var line strings.Builder
	x := 0.0
	for _, step := range activity.Steps {
		if y, width := 98-95*stepRate(step)/max(1, f.Peak), 100*float64(step.SpanMs)/float64(activity.SpanMs); step.SpanMs >= 1000 {
			fmt.Fprintf(&line, "%.1f,%.1f %.1f,%.1f ", x, y, x+width, y)
			x += width
		}
	}
	f.Chart = line.String()
	return f, nil
}
