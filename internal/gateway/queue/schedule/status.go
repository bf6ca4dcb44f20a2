package schedule

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// maxSamples bounds a campaign's progress. When it is full, every other sample goes.
	maxSamples = 128
	// exampleRuns is how many ids are kept of each cause of failure.
	exampleRuns = 3
)

// Len returns how many runs the campaign has, and in how many batches.
func (c *Campaign) Len() (runs, batches int) { return len(c.entries), len(c.batches) }

// SizeOf returns about how much memory some runs take, with their links to predecessors, in that of one run.
func SizeOf(runs, links int) int { return runs + links/4 }

// Size is SizeOf all of the campaign's runs, ended or not.
func (c *Campaign) Size() int { return SizeOf(len(c.entries), c.links) }

// Unended returns how many runs have no receipt, as far as is known.
func (c *Campaign) Unended() int { return int(c.counts[unended]) }

// Failed returns how many runs a retry would queue.
func (c *Campaign) Failed() int { return int(c.counts[aborted] + c.counts[killed]) }

// Created returns when the campaign was, in nanoseconds since 1970.
func (c *Campaign) Created() int64 { return c.header.Status.CreatedUnixNs }

// Parallel returns how many runs may be handed out to start, or zero for any number.
func (c *Campaign) Parallel() uint32 { return c.header.Status.Parallel }

// Done reports whether Status would say so.
func (c *Campaign) Done() bool { return len(c.started) == 0 && c.counts[unended] == c.cancelled }

// Pending yields the runs that have not ended, lowest first.
func (c *Campaign) Pending() iter.Seq[Run] { return c.unendedFrom(0) }

// Waiting is Pending, less those that are cancelled or were seen to be live.
func (c *Campaign) Waiting() iter.Seq[Run] {
	return func(yield func(Run) bool) {
		for run := range c.unendedFrom(int32(c.header.CancelledBelow)) {
			if !c.started[run.Number] && !yield(run) {
				return
			}
		}
	}
}

func (c *Campaign) unendedFrom(first int32) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		for number := first; int(number) < len(c.entries); number++ {
			if c.entries[number].outcome == unended && !yield(c.run(number)) {
				return
			}
		}
	}
}

// QueuedAt returns when a run was queued, in nanoseconds since 1970.
func (c *Campaign) QueuedAt(run Run) int64 { return c.batches[run.Batch].unixNs }

// storedStatus counts only what has a receipt.
func (c *Campaign) storedStatus() *api.Campaign {
	status := c.header.Status.CloneVT()
	status.Total, status.Queued, status.Live = uint32(len(c.entries)), c.counts[unended], 0
	status.Committed, status.DryRuns, status.Killed = c.counts[committed], c.counts[dryRun], c.counts[killed]
	status.Aborted = c.counts[aborted] + c.counts[dryRun]
	slices.SortStableFunc(status.Failures, func(a, b *api.CampaignFailure) int { return cmp.Compare(b.Count, a.Count) })
	status.State = state(status, c.header.Paused)
	return status
}

// Status describes the campaign. A cancelled run that no worker has been given counts as killed before it has its
// receipt, since it can get no other.
func (c *Campaign) Status() *api.Campaign {
	status, owed := c.storedStatus(), c.cancelled
	for number, accepted := range c.started {
		if c.isCancelled(number) {
			owed--
		}
		if accepted || c.isCancelled(number) {
			status.Live++
		}
	}
	status.Queued, status.Killed = status.Queued-status.Live-owed, status.Killed+owed
	if owed > 0 {
		failureOf(status, api.ReasonCancelled, 0).Count += owed
	}
	status.State = state(status, c.header.Paused)
	return status
}

func state(status *api.Campaign, paused bool) string {
	switch {
	case status.Queued+status.Live == 0:
		return api.CampaignDone
	case paused:
		return api.CampaignPaused
	}
	return api.CampaignRunning
}

// Extend makes a header count some more batches, which hold so many runs.
func Extend(header *pb.CampaignHeader, batches, runs int) {
	header.Batches += uint32(batches)
	header.Status.Total += uint32(runs)
	header.Status.Queued += uint32(runs)
	header.Status.State = state(header.Status, header.Paused)
}

func failureOf(status *api.Campaign, reason string, exitCode int32) *api.CampaignFailure {
	for _, failure := range status.Failures {
		if failure.Reason == reason && failure.ExitCode == exitCode {
			return failure
		}
	}
	failure := &api.CampaignFailure{Reason: reason, ExitCode: exitCode}
	status.Failures = append(status.Failures, failure)
	return failure
}

func (c *Campaign) countFailure(id string, receipt *api.Receipt) {
	failure := failureOf(c.header.Status, receipt.Reason, receipt.ExitCode)
	if failure.Count++; len(failure.Runs) < exampleRuns {
		failure.Runs = append(failure.Runs, id)
	}
}

// Sample notes the campaign's progress. Each sample holds until the next. While the counts keep changing, the newest
// moves on until it is a fair step after the one before.
func (c *Campaign) Sample(now time.Time) {
	status := c.header.Status
	sample := &api.CampaignProgress{UnixNs: now.UnixNano(), Succeeded: c.counts[committed] + c.counts[dryRun]}
	sample.Failed = uint32(c.Failed())
	samples := status.Progress
	if len(samples) == 0 {
		samples = append(samples, &api.CampaignProgress{UnixNs: status.CreatedUnixNs})
	}
	last := len(samples) - 1
	if samples[last].Succeeded == sample.Succeeded && samples[last].Failed == sample.Failed {
		return
	}
	heldFor := func(i int) int64 { return samples[i+1].UnixNs - samples[i].UnixNs }
	step := max(int64(time.Second), (sample.UnixNs-status.CreatedUnixNs)/maxSamples)
	if last > 0 && max(heldFor(last-1), sample.UnixNs-samples[last].UnixNs) < step {
		samples = samples[:last]
	}
	if len(samples) == maxSamples {
		// Leave out the one that changes the least area of a chart.
		area := func(i int) float64 {
			apart := func(a, b uint32) float64 { return float64(max(a, b) - min(a, b)) }
			was, is := samples[i-1], samples[i]
			return float64(heldFor(i)) * (apart(was.Succeeded, is.Succeeded) + apart(was.Failed, is.Failed))
		}
		least := 1
		for i := 2; i < last; i++ {
			if area(i) < area(least) {
				least = i
			}
		}
		samples = slices.Delete(samples, least, least+1)
	}
	samples = append(samples, sample)
	status.Progress = samples
}
