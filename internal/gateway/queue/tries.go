package queue

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// Tries that another campaign made
//
// A run's retries outlive its campaign, and several campaigns may have one id. So a later id may be taken by a try of the
// same job, which must not land again, or by a run that only has the name. A receipt has only a summary of its command,
// which can show that a job is another, but never that it is the same. So a retry that meets an equal one is refused.

// chooseTries gives each of some failed runs the first of its further tries whose id no other run has.
func (t *scheduler) chooseTries(ctx context.Context, c *campaign, runs []schedule.Run, tries schedule.Tries) error {
	for some := range slices.Chunk(runs, idsPerFind) {
		for len(some) > 0 {
			byID := make(map[string]schedule.Run, len(some))
			for _, run := range some {
				for queued := true; queued; {
					run.ID, tries[run.Number] = schedule.NextTry(run.ID)
					var err error
					if queued, err = t.passQueued(c, run); err != nil {
						return err
					}
				}
				byID[run.ID] = run
			}
			found, err := t.cluster.Find(ctx, t.tenant, slices.Sorted(maps.Keys(byID)))
			if err != nil {
				return err
			}
			some = nil
			for _, taken := range found {
				if err := t.passFound(c, byID[taken.ID], taken); err != nil {
					return err
				}
				some = append(some, byID[taken.ID])
			}
		}
	}
	return nil
}

func (t *scheduler) summaryOf(spec *api.RunSpec) string {
	tenant, _ := t.cluster.Tenant(t.tenant)
	return summary.Of(spec, tenant)
}

// passQueued reports whether a try's id is queued. It fails if that may be the same job.
func (t *scheduler) passQueued(c *campaign, try schedule.Run) (queued bool, err error) {
	place, queued := t.queuedIn(try.ID)
	if !queued || place.Tenant != t.tenant {
		return queued, nil
	}
	other, rival, pending := t.pending(place.Campaign, try.ID)
	if !pending {
		return false, nil // it has just got its receipt
	}
	own, err := t.spec(c, try)
	if err != nil {
		return true, err
	}
	theirs, err := t.spec(other, rival)
	if err == nil && own.DryRun == theirs.DryRun && t.summaryOf(own) == t.summaryOf(theirs) {
		err = failure(connect.CodeAlreadyExists, "the try %q is queued already, and may be the same job: wait for it", try.ID)
	}
	return true, err
}

// passFound fails if the run that has a try's id may have landed the same job.
func (t *scheduler) passFound(c *campaign, try schedule.Run, found Found) error {
	if found.Owner != t.tenant || found.Receipt.GetOutcome() != api.Committed {
		return nil
	}
	own, err := t.spec(c, try)
	if err == nil && !own.DryRun && found.Receipt.Summary == t.summaryOf(own) {
		err = failure(connect.CodeAlreadyExists, "the try %q has committed, and may be the same job, so nothing was retried: "+
			"start a campaign without the line %q, or with a new id for it if it should run again", try.ID, schedule.FirstID(try.ID))
	}
	return err
}
