package queue

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// saveInterval bounds the receipts that the next scheduler has to read. Nothing else depends on it.
	saveInterval = 5 * time.Second
	// editWait is how long a save waits for a campaign that is being changed.
	editWait = 200 * time.Millisecond
)

// write stores mutations. After any error but a refusal, the scheduler has stopped.
func (t *scheduler) write(charged bool, mutations []*pb.Mutation) error {
	if charged { // a large file takes many commits
		if err := t.checkNotPaused(); err != nil {
			return err
		}
	}
	err := t.writer.write(t.ctx, charged, mutations)
	if _, refused := errors.AsType[Refused](err); err != nil && !refused {
		t.stop()
		return errors.Join(errMoved, err)
	}
	return err
}

// publish lets every gateway find the runs that were added to a campaign.
func (t *scheduler) publish(place Place) {
	announced := make(chan struct{})
	t.runtime.Go(func() {
		defer close(announced)
		t.cluster.Announce(t.ctx, place)
	})
	if t.SyncOne(t.ctx, place) != nil {
		t.stop() // it could give the ids to another campaign
	}
	t.runtime.Receive(t.ctx, announced)
}

// A change is a campaign's state, on its way to the stores.
type change struct {
	campaign *campaign
	header   *pb.CampaignHeader
	outcomes map[int]*pb.QueueOutcomes
}

// changes must be followed by store, under the campaign's editLock. The caller holds the mutex.
func (t *scheduler) changes(c *campaign) change {
	c.Sample(t.runtime.Now())
	header, outcomes := c.Changes()
	return change{c, header, outcomes}
}

func putOutcomes(place Place, outcomes map[int]*pb.QueueOutcomes) (mutations []*pb.Mutation) {
	for _, batch := range slices.Sorted(maps.Keys(outcomes)) {
		mutations = append(mutations, put(place.batchKey(batch, outcomesPart), outcomes[batch]))
	}
	return mutations
}

// closes reports whether the campaign is no longer open afterwards. Those of single runs are erased instead.
func (c change) closes() bool {
	return c.header.Status.State == api.CampaignDone && !isSingles(c.campaign.place.Campaign)
}

// store writes changes, with any other mutations.
func (t *scheduler) store(adds bool, mutations []*pb.Mutation, changes ...change) error {
	changesIDs := adds
	for _, change := range changes {
		place, done := change.campaign.place, change.closes()
		mutations = append(mutations, putOutcomes(place, change.outcomes)...)
		if done {
			mutations = append(mutations, put(place.doneKey(), change.header), remove(place.openKey()))
		} else {
			mutations = append(mutations, put(place.openKey(), change.header))
		}
		t.mutex.Lock()
		reopens := !done && t.openCampaign(place.Campaign) == nil && !isSingles(place.Campaign)
		t.mutex.Unlock()
		if reopens {
			mutations = append(mutations, remove(place.doneKey()))
		}
		changesIDs = changesIDs || reopens || done
	}
	if changesIDs {
		mutations = append(mutations, t.changeRoot())
	}
	err := t.write(adds, mutations)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, change := range changes {
		if err != nil {
			change.campaign.Unsave(change.outcomes)
		} else if change.closes() {
			t.delist(change.campaign)
		}
	}
	return err
}

func (t *scheduler) delist(c *campaign) {
	t.open = slices.DeleteFunc(t.open, func(other *campaign) bool { return other == c })
	c.cancel()
	t.Changed()
}

// erase deletes all that is stored of a campaign, under its editLock.
func (t *scheduler) erase(ctx context.Context, place Place) error {
	head, _, err := t.cluster.Head(ctx)
	if err != nil {
		return err
	}
	entries, err := t.cluster.List(ctx, t.tenant, head, place.batches(), false)
	if err != nil {
		return err
	}
	mutations := []*pb.Mutation{remove(place.openKey()), remove(place.doneKey()), t.changeRoot()}
	for _, entry := range entries {
		mutations = append(mutations, remove(entry.Name))
	}
	if err := t.write(false, mutations); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.openCampaign(place.Campaign); c != nil {
		t.delist(c)
	}
	return nil
}

// keepSaving saves campaigns as they end, and all of them now and then.
func (t *scheduler) keepSaving() {
	timer := t.runtime.NewTimer(saveInterval)
	defer timer.Stop()
	for {
		all := false
		switch t.runtime.Wait(t.ctx, &timer, t.saveWanted, nil) {
		case tasks.TimedOut:
			timer.Reset(saveInterval)
			all = true
		case tasks.Cancelled:
			return
		}
		if t.checkNotPaused() != nil { // it makes no version, and the receipts say all that a save would
			continue
		}
		t.mutex.Lock()
		due := slices.DeleteFunc(slices.Clone(t.open), func(c *campaign) bool {
			return c.Unended() > 0 && (!all || !c.Unsaved())
		})
		t.mutex.Unlock()
		for _, c := range due {
			t.save(c)
		}
	}
}

// save leaves any failure to the next.
func (t *scheduler) save(c *campaign) {
	waiting, cancel := t.runtime.WithTimeout(t.ctx, editWait)
	defer cancel()
	release, err := t.edit(waiting, c.place.Campaign)
	if err != nil {
		return
	}
	defer release()
	t.mutex.Lock()
	switch {
	case t.openCampaign(c.Name()) != c:
		t.mutex.Unlock()
	case c.Unended() == 0 && isSingles(c.Name()):
		t.mutex.Unlock()
		_ = t.erase(t.ctx, c.place)
	default:
		change := t.changes(c)
		t.mutex.Unlock()
		_ = t.store(false, nil, change)
	}
}
