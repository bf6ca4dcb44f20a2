package schedule

import (
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ErrEnding means that the request must wait for runs that will never start to get their receipts.
var ErrEnding = errors.New("runs that were cancelled, or whose predecessors failed, are still getting their receipts")

// Tries has, by a failed run's number, the count in the id of its next try.
type Tries map[int32]uint32

// An UnnamedError lists the failed runs that the Tries of a retry lack.
type UnnamedError []Run

func (UnnamedError) Error() string { return "some failed runs have no id for their next try" }

// IsChangedBy reports whether Control has anything to do.
func (c *Campaign) IsChangedBy(request *api.ControlCampaignRequest) bool {
	switch {
	case request.FenceId != "" && c.hasObeyed(request.FenceId):
		return false
	case request.Action == api.ControlCampaignRequest_ACTION_CANCEL:
		return c.counts[unended] > c.cancelled || c.header.Paused
	case request.Action == api.ControlCampaignRequest_ACTION_RETRY:
		return c.Failed() > 0 || c.cancelled > 0
	}
	return c.header.Paused != (request.Action == api.ControlCampaignRequest_ACTION_PAUSE)
}

// Control pauses, resumes, cancels or retries. Store the Changes before anything more is handed out.
func (c *Campaign) Control(request *api.ControlCampaignRequest, tries Tries) error {
	switch request.Action {
	case api.ControlCampaignRequest_ACTION_PAUSE:
		c.header.Paused = true
	case api.ControlCampaignRequest_ACTION_RESUME:
		c.header.Paused = false
	case api.ControlCampaignRequest_ACTION_CANCEL:
		c.header.CancelledBelow, c.header.Paused = uint32(len(c.entries)), false
		c.cancelled, c.cancelCursor, c.ready, c.doomed = c.counts[unended], 0, nil, nil
	case api.ControlCampaignRequest_ACTION_RETRY:
		if c.cancelled > 0 ||
			slices.ContainsFunc(c.entries, func(e entry) bool { return e.doomed && e.outcome == unended }) {
			return ErrEnding
		}
		var unnamed UnnamedError
		for number := range int32(len(c.entries)) {
			if e := c.entries[number]; e.outcome.failed() && tries[number] <= e.retries {
				unnamed = append(unnamed, c.run(number))
			}
		}
		if len(unnamed) > 0 {
			return unnamed
		}
		c.retry(tries)
	}
	if h := c.header; h.ControlId != "" {
		kept := h.EarlierControls[max(0, len(h.EarlierControls)+1-rememberedControls):]
		h.EarlierControls = slices.Concat(kept, []uint64{xxhash.Sum64String(h.ControlId)})
	}
	c.header.ControlId = request.FenceId
	return nil
}

// rememberedControls is how many other calls may change a campaign while one's client is still sending it again.
const rememberedControls = 1024

func (c *Campaign) hasObeyed(id string) bool {
	return id == c.header.ControlId || slices.Contains(c.header.EarlierControls, xxhash.Sum64String(id))
}

func (c *Campaign) retry(tries Tries) {
	for at := range c.batches {
		entries := c.entriesOf(at)
		for i := range entries {
			if e := &entries[i]; e.outcome.failed() {
				c.counts[e.outcome]--
				c.counts[unended]++
				e.outcome, e.retries, c.batches[at].unsaved = unended, tries[c.batches[at].first+int32(i)], true
			}
		}
	}
	c.header.CancelledBelow, c.header.Status.Failures = 0, nil
	c.linked, c.ready, c.doomed = 0, nil, nil
	c.Link()
}

func (c *Campaign) entriesOf(batch int) []entry {
	if batch+1 < len(c.batches) {
		return c.entries[c.batches[batch].first:c.batches[batch+1].first]
	}
	return c.entries[c.batches[batch].first:]
}

// SetParallel limits the runs that are handed out to start. Zero means no limit.
func (c *Campaign) SetParallel(parallel uint32) { c.header.Status.Parallel = parallel }

// Unsaved reports whether some outcomes have changed since Changes.
func (c *Campaign) Unsaved() bool {
	return slices.ContainsFunc(c.batches, func(b batch) bool { return b.unsaved })
}

// Changes returns what to store, all in one commit: the header, and by batch the outcomes that have changed.
// If that fails, call Unsave.
func (c *Campaign) Changes() (*pb.CampaignHeader, map[int]*pb.QueueOutcomes) {
	changed := map[int]*pb.QueueOutcomes{}
	for at := range c.batches {
		if !c.batches[at].unsaved {
			continue
		}
		outcomes := &pb.QueueOutcomes{}
		for _, e := range c.entriesOf(at) {
			outcomes.Runs = append(outcomes.Runs, e.retries<<outcomeBits|uint32(e.outcome))
		}
		changed[at], c.batches[at].unsaved = outcomes, false
	}
	header := c.header.CloneVT()
	header.Batches, header.Status = uint32(len(c.batches)), c.storedStatus()
	return header, changed
}

// Unsave has the next Changes return these batches again.
func (c *Campaign) Unsave(changed map[int]*pb.QueueOutcomes) {
	for at := range changed {
		c.batches[at].unsaved = true
	}
}
