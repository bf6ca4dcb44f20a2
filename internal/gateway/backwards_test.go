package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func callerOfRelease(release uint32) *caller {
	config := &pb.Config{Trust: &pb.Trust{OldestRelease: release}}
	return &caller{operator: true, roster: &roster{config: config}, rules: access.Rules{Tenant: &api.Tenant{}, Operator: true}}
}

// rangesRead counts what a walk through all of a tenant's commits reads.
func rangesRead(t *testing.T, c *storetest.Cluster, tenant string) (ranges int) {
	only := &pb.Selection{Tenant: tenant, Traits: []pb.Selection_Trait{pb.Selection_COMMITTED}}
	err := backwardsAmong(c.Context, view{c.Client.At("", c.Log.Head()), callerOfRelease(upgrade.This)}, only, func(_, _ uint64) (bool, error) {
		ranges++
		return false, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return ranges
}

func TestListsByTenantAndOutcomeAreWholeAndSkipOtherHistory(t *testing.T) {
	c, random := storetest.NewCluster(t, 1), rand.New(rand.NewPCG(1, 1))
	for range 10 * storetest.Shards { // more blocks than one reply lists
		c.Publish(c.Log.AddRuns(keys.HistoryBlock, storetest.UnevenRuns(random)))
	}
	g, head := &gateway{stores: c.Client}, c.Log.Head()
	compare := func(who *caller, horizon uint64) {
		for _, tenant := range []string{"rare", "quiet", "absent"} {
			var got, want []string
			for _, end := range slices.Backward(c.Log.Ends()) {
				if end.Commit != nil && end.Receipt.Tenant == tenant && end.Head >= horizon {
					want = append(want, end.Receipt.Id)
				}
			}
			for at := head; at > 0; {
				page := &commitPage{request: &api.LogRequest{Tenant: tenant, Limit: 170}}
				if err := g.logByScan(c.Context, view{c.Client.At("", at), who}, "", page); err != nil {
					t.Fatal(err)
				}
				for _, commit := range page.Commits {
					got = append(got, commit.Run)
				}
				at = page.Next
			}
			if !slices.Equal(got, want) {
				t.Errorf("the log of %s from %d is\n%v, want\n%v", tenant, horizon, got, want)
			}
		}
		requests := []*api.ListRunsRequest{{Tenant: "quiet"}, {Outcome: api.Killed}, {LostOn: "hot"}}
		for outcome := range outcomeFilters {
			requests = append(requests, &api.ListRunsRequest{Tenant: "rare", Outcome: outcome})
		}
		for _, request := range requests {
			var got, want []string
			all, _ := newRunFilter(request, request.Tenant)
			for _, end := range slices.Backward(c.Log.Ends()) {
				if all.matches(end) && end.Head >= horizon {
					want = append(want, end.Receipt.Id)
				}
			}
			name := fmt.Sprint(request)
			for more := true; more; more = request.After != "" {
				filter, _ := newRunFilter(request, request.Tenant)
				list := &api.RunList{}
				if err := g.listEnded(c.Context, who, &pb.Response{Head: head, Index: uint64(len(c.Log.Entries))}, filter, list); err != nil {
					t.Fatal(err)
				}
				for _, receipt := range list.Ended {
					got = append(got, receipt.Id)
				}
				request.After = list.Next
			}
			if !slices.Equal(got, want) {
				t.Errorf("the runs of %s from %d are\n%v, want\n%v", name, horizon, got, want)
			}
		}
	}
	compare(callerOfRelease(upgrade.This), 0) // the index is being built
	for rangesRead(t, c, "absent") > 3 && sleep.For(c.Context, 50*time.Millisecond) {
		continue
	}
	compare(callerOfRelease(upgrade.This), 0)
	for _, request := range []*api.LogRequest{{BeforeUnixNs: new(int64(3000)), Limit: 1}, {Tenant: "quiet", SinceUnixNs: new(int64(3000)), Limit: 1000}} {
		var pages [2]*api.CommitList
		for i, release := range []uint32{upgrade.Last, upgrade.This} { // the first reads every block
			page := &commitPage{request: request}
			if err := g.logByScan(c.Context, view{c.Client.At("", head), callerOfRelease(release)}, "", page); err != nil {
				t.Fatal(err)
			}
			pages[i] = page.list("", 1)
		}
		if oldest := pages[1].Commits[len(pages[1].Commits)-1]; !pages[0].EqualVT(pages[1]) || (oldest.UnixNs < 3000) != (request.Tenant == "") {
			t.Errorf("the log of %v is\n%v, want\n%v", request, pages[1], pages[0])
		}
	}
	c.Log.Horizon = head - 5*keys.HistoryBlock - 77
	c.Publish(c.Log.AddRuns(0, nil))
	for i := range 3 {
		c.AwaitShards(i, storetest.Shards)
	}
	compare(callerOfRelease(upgrade.This), c.Log.Horizon)
	compare(callerOfRelease(upgrade.Last), c.Log.Horizon)
}
