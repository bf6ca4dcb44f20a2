package main

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/api"
)

// A profile is one way in which the two busy tenants saturate a cluster, beside the main tenant's agents.
type profile struct {
	// steadyWeight is against the flood's weight of 1.
	steadyWeight uint32
	// offer starts a tenant's load, which is so many times a unit that the profile chooses.
	offer         func(l *load, ctx context.Context, tenant string, units int)
	steady, flood int
	// neighbours, clauses and full add what the files of those names hold.
	neighbours, clauses, full bool
}

// basicProfile is judged for the steady tenant alone, and has no limited tenant.
const basicProfile = "basic"

var profiles = map[string]profile{
	basicProfile:      {steadyWeight: 1, offer: (*load).offerSleepers, steady: 20, flood: 100},
	"sandboxes":       {steadyWeight: 2, offer: (*load).offerSleepers, steady: 30, flood: 100},
	"cpu":             {steadyWeight: 3, offer: (*load).offerSpinners, steady: 12, flood: 48},
	"commits":         {steadyWeight: 3, offer: (*load).offerCommits, steady: 3, flood: 9},
	neighboursProfile: {steadyWeight: 2, offer: (*load).offerResentSleepers, steady: 30, flood: 100, neighbours: true},
	clausesProfile:    {steadyWeight: 2, offer: (*load).offerResentSleepers, steady: 30, flood: 100, neighbours: true, clauses: true},
	fullProfile:       {steadyWeight: 2, offer: (*load).offerResentSleepers, steady: 30, flood: 100, neighbours: true, clauses: true, full: true},
}

// offerSleepers offers so many runs a second that each hold a sandbox for a second and conflict with nothing.
func (l *load) offerSleepers(ctx context.Context, tenant string, rate int) {
	l.every(ctx, time.Second/time.Duration(rate), func() { l.press(tenant, step{Op: "sleep", N: 1000}) })
}

// offerSpinners keeps so many runs open that each compute for three seconds.
func (l *load) offerSpinners(ctx context.Context, tenant string, count int) {
	for range count {
		l.group.Go(func() {
			for ctx.Err() == nil {
				time.Sleep(l.press(tenant, step{Op: "spin", N: 3000}).RetryAfter)
			}
		})
	}
}

func (l *load) press(tenant string, first step) *event {
	id := l.newID()
	return l.run(id, pressJob(id, tenant, first))
}

func pressJob(id, tenant string, first step) *job {
	return &job{Label: "press", Tenant: tenant, Steps: []step{first, {Op: "write", Key: tenant + "/" + id, Text: id}}}
}

// offerCommits offers so many hundreds of runs a second that have no agent, and each add a file and count it.
func (l *load) offerCommits(ctx context.Context, tenant string, hundreds int) {
	for range hundreds {
		l.every(ctx, 10*time.Millisecond, func() {
			id := l.newID()
			l.run(id, &job{Label: "press", Tenant: tenant, Piped: true, Steps: []step{
				{Op: "append", Key: tenant + "/" + id, Text: id}, {Op: "counter_add", Key: "counter/" + tenant, N: 1},
			}})
		})
	}
}

// limited is a tenant whose every run passes one of its limits, after writing what must then never be seen.
var limited = &api.Tenant{Name: "limited", Weight: 4, MaxReads: wideFiles / 2, WritePrefixes: []string{"hot"}}

func (l *load) offerTrespassers(ctx context.Context) {
	mark := step{Op: "write", Key: "hot/limited", Text: "limited"}
	for _, j := range []*job{
		{Label: "overread", Tenant: limited.Name, Steps: append([]step{mark}, each(wideFiles, step{Op: "read", Key: "wide/%d/file"})...)},
		{Label: "trespass", Tenant: limited.Name, Steps: []step{mark, {Op: "write", Key: "bank/0", Text: "limited"}}},
	} {
		l.group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				l.run(l.newID(), j)
			}
		})
	}
}
