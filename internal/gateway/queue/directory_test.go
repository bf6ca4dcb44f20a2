package queue

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const slowRead = 300 * time.Millisecond

// slowStores answer with what they had when they were asked.
type slowStores struct{ *fakeCluster }

func (s slowStores) Get(ctx context.Context, tenant string, version uint64, keys ...string) ([]*pb.Entry, error) {
	defer time.Sleep(slowRead)
	return s.fakeCluster.Get(ctx, tenant, version, keys...)
}

func (s slowStores) List(ctx context.Context, tenant string, version uint64, prefix string, values bool) ([]*pb.Entry, error) {
	defer time.Sleep(4 * slowRead) // it waits for the slowest of all shards
	return s.fakeCluster.List(ctx, tenant, version, prefix, values)
}

func (s slowStores) write(t *testing.T, mutations ...*pb.Mutation) {
	mutations = append(mutations, putToken(rootKey, tasks.Runtime{}.Text()))
	if err := s.Commit("", false, func(uint64) (*pb.Commit, error) { return &pb.Commit{Mutations: mutations}, nil }); err != nil {
		t.Error(err)
	}
}

// open stores a tenant's campaign, whose one run has the tenant's name.
func (s slowStores) open(t *testing.T, tenant string) Place {
	place := Place{tenant, "campaign"}
	header := &pb.CampaignHeader{Status: &api.Campaign{Tenant: tenant, Name: place.Campaign}, Batches: 1}
	index := &pb.QueueIndex{Ids: []string{tenant}, AfterCounts: []uint32{0}}
	s.write(t, put(place.openKey(), header), put(place.batchKey(0, indexPart), index))
	return place
}

func TestSlowStoresDelayTheDirectoryNoMoreForManyCampaignsThanForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tenants = 40
		stores := slowStores{newFakeCluster()}
		d, began := newDirectory(tasks.Runtime{}, stores), time.Now()
		err := tasks.Runtime{}.Each(1+tenants, func(i int) error {
			if i == tenants {
				time.Sleep(time.Millisecond)
				return d.Sync(t.Context(), 0)
			}
			stores.open(t, fmt.Sprint("unannounced-", i))
			place := stores.open(t, fmt.Sprint("announced-", i))
			time.Sleep(2 * time.Millisecond)
			err := d.SyncOne(t.Context(), place)
			if took := time.Since(began); took >= 3*slowRead {
				t.Errorf("the announcement of %v took %v", place, took)
			}
			return err
		})
		if took := time.Since(began); err != nil || took >= 7*slowRead || len(d.Tenants()) != 2*tenants {
			t.Errorf("after %v the directory has %d tenants: %v", took, len(d.Tenants()), err)
		}
	})
}

func TestReadsThatOverlapLeaveTheDirectoryAsTheLaterSawIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stores := slowStores{newFakeCluster()}
		d, ended := newDirectory(tasks.Runtime{}, stores), stores.open(t, "ended")
		stores.open(t, "both")
		err := tasks.Runtime{}.Each(3, func(i int) error {
			if i == 0 {
				return d.Sync(t.Context(), 0)
			}
			time.Sleep(2 * slowRead) // the listing is on its way
			if i == 1 {
				return d.SyncOne(t.Context(), stores.open(t, "later"))
			}
			time.Sleep(3 * slowRead)
			return d.SyncOne(t.Context(), Place{"both", "campaign"})
		})
		if _, listed := d.Lookup("later", "later"); err != nil || !listed || len(d.campaignsWith("both", "both")) != 1 {
			t.Errorf("the directory has %v, and %v for the one that was read twice: %v", d.Tenants(), d.campaignsWith("both", "both"), err)
		}

		// An announcement's read returns after a later listing has found the campaign closed.
		stale, _ := stores.fakeCluster.Get(t.Context(), "", 0, ended.openKey())
		version, _, _ := stores.Head(t.Context())
		stores.write(t, remove(ended.openKey()))
		var header pb.CampaignHeader
		if err := d.Sync(t.Context(), version+1); err != nil || decode(stale[0], &header) != nil {
			t.Fatal(err)
		}
		if _, listed := d.Lookup("ended", "ended"); listed || d.see(&header, version, nil) != nil {
			t.Error("a campaign that has ended is listed")
		}
	})
}
