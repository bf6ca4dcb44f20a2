package gateway

import (
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// A race can be won by either way of finding a directory's log, so they must agree, also when most names are left out.
func TestALogByNamesIsTheLogByScan(t *testing.T) {
	c := storetest.NewCluster(t, 1)
	c.Grow(400)
	g, who := &gateway{stores: c.Client}, &caller{operator: true, roster: &roster{}, rules: access.Rules{Tenant: &api.Tenant{}, Operator: true}}
	at := func(version uint64) view { return view{c.Client.At("tenant", version), who} }
	for _, dir := range []string{"a", "b", "in", "hot"} {
		want := &commitPage{request: &api.LogRequest{Limit: maxLogLimit}}
		if err := g.logByScan(c.Context, at(c.Log.Head()), dir, want); err != nil || len(want.Commits) < 3 {
			t.Fatalf("the scan of %s found %d commits, and %v", dir, len(want.Commits), err)
		}
		for _, keep := range []int{2, keptNames} {
			var got []*api.Commit
			for version := c.Log.Head(); version > 0; {
				names, page := &recentNames{keep: keep, onLarge: func() {}}, &commitPage{request: &api.LogRequest{Limit: 7}}
				err := names.gather(c.Context, at(version), dir)
				if err == nil {
					err = g.logByNames(c.Context, at(version), "", names, page)
				}
				if err != nil || page.Next >= version {
					t.Fatalf("the page at %d goes on at %d, and %v", version, page.Next, err)
				}
				got, version = append(got, page.Commits...), page.Next
			}
			sameKey := func(a, b *api.Change) bool { return a.Key == b.Key }
			if !slices.EqualFunc(got, want.Commits, func(a, b *api.Commit) bool {
				return a.Version == b.Version && (keep < keptNames || slices.EqualFunc(a.Changes, b.Changes, sameKey))
			}) {
				t.Errorf("keeping %d names, the log of %s is\n%v, want\n%v", keep, dir, got, want.Commits)
			}
		}
	}
}

func TestNoPageLeadsBelowTheKeptHistory(t *testing.T) {
	const horizon = 9
	for next, want := range map[uint64][2]uint64{horizon - 1: {0, horizon}, horizon: {horizon, 0}} {
		page := &commitPage{request: &api.LogRequest{}}
		page.Next = next
		if list := page.list("", horizon); [2]uint64{list.Next, list.KeptFrom} != want {
			t.Errorf("a page that would go on at %d is %v", next, list)
		}
	}
}
