package queue

import (
	"context"
	"errors"

	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// idsPerFind bounds what one call asks of the leader and the stores.
const idsPerFind = 2048

// A scan asks what has become of a campaign's runs since it was saved.
type scan struct {
	campaign *campaign
	ids      []string // that are left
}

// load reads the open campaigns. Runs start lowest first, so it scans each only until it finds none that has started.
// That is soon enough to restart those whose worker is lost too. It returns the rest of each scan.
func (t *scheduler) load() ([]*scan, error) {
	head, _, err := t.cluster.Head(t.ctx)
	if err != nil {
		return nil, err
	}
	if err := t.writer.takeOver(t.ctx, head); err != nil {
		return nil, err
	}
	if err := t.Sync(t.ctx, head); err != nil { // ids are checked against the directory
		return nil, err
	}
	headers, err := listHeaders(t.ctx, t.cluster, t.tenant, head, openPrefix+t.tenant+"/")
	if err != nil {
		return nil, err
	}
	var scans []*scan
	for _, header := range headers {
		t.writer.holds.note(header)
		c, err := t.read(t.ctx, header)
		if err != nil {
			return nil, err
		}
		s := &scan{c, pendingIDs(c.Campaign)}
		for found := true; found; {
			if found, err = t.step(s); err != nil {
				return nil, err
			}
		}
		scans = append(scans, s)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range scans {
		t.enlist(s.campaign)
	}
	return scans, nil
}

func pendingIDs(c *schedule.Campaign) (ids []string) {
	for run := range c.Pending() {
		ids = append(ids, run.ID)
	}
	return ids
}

// finishScans lets runs start once it is certain how many are live.
func (t *scheduler) finishScans(scans []*scan) error {
	for _, s := range scans {
		for len(s.ids) > 0 {
			if _, err := t.step(s); err != nil {
				return err
			}
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.caughtUp = true
	t.dispatch()
	return nil
}

// step asks about a scan's next few ids, and reports whether the cluster knows any. It stands by those that are live.
func (t *scheduler) step(s *scan) (bool, error) {
	if len(s.ids) == 0 {
		return false, nil
	}
	count := min(len(s.ids), idsPerFind)
	found, err := t.cluster.Find(t.ctx, t.tenant, s.ids[:count])
	if err != nil {
		return false, err
	}
	s.ids = s.ids[count:]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, f := range found {
		run, pending := s.campaign.Find(f.ID)
		switch {
		case !pending || f.Owner != t.tenant || !mayBeOf(s.campaign, f):
		case f.Receipt != nil:
			t.settle(s.campaign, run, f.Receipt)
		case s.campaign.Adopt(run):
			t.launch(&flight{campaign: s.campaign, run: run, accepted: true})
		}
	}
	return len(found) > 0, nil
}

// mayBeOf reports whether a run is of the kind that a campaign has under its id. If not, starting that one finds the id taken.
func mayBeOf(c *campaign, found Found) bool {
	_, mayBeDry := c.MayBeDry(schedule.FirstID(found.ID))
	is := func(dry bool) bool { return summary.KindOfCommand(dry).Repeats(found.ID, found.Kind) == nil }
	return is(false) || mayBeDry && is(true)
}

func (t *scheduler) read(ctx context.Context, header *pb.CampaignHeader) (*campaign, error) {
	c := t.newCampaign(header)
	if err := readRuns(ctx, ownStorage{t.cluster, t}, header, c.Campaign); err != nil {
		c.cancel()
		return nil, err
	}
	return c, nil
}

// readRuns gives a new campaign the batches that its header counts.
func readRuns(ctx context.Context, storage Storage, header *pb.CampaignHeader, c *schedule.Campaign) error {
	add := func(entries []*pb.Entry) error {
		var index pb.QueueIndex
		var outcomes pb.QueueOutcomes
		if err := decode(entries[0], &index); err != nil {
			return err
		}
		if err := decode(entries[1], &outcomes); err != nil && !errors.Is(err, errMissing) {
			return err
		}
		c.Append(&index, &outcomes)
		return nil
	}
	parts := []string{indexPart, outcomesPart}
	if err := readBatches(ctx, storage, placeOf(header), 0, int(header.Batches), parts, add); err != nil {
		return err
	}
	c.Link()
	return nil
}
