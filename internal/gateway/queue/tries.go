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
// same job, which must not land again, or by a run that only has the name. The command tells them apart.

// A specFinder returns what a failed run asks for.
type specFinder func(schedule.Run) (*api.RunSpec, error)

func (f Found) succeeded() bool {
	return f.Receipt.GetOutcome() == api.Committed || f.Receipt != nil && f.Receipt.DryRunSucceeded()
}

func (t *scheduler) summaryOf(spec *api.RunSpec) string {
	tenant, _ := t.cluster.Tenant(t.tenant)
	return summary.Of(spec, tenant)
}

// didJob reports whether a run that has the id of a failed one's later try has done that one's work.
func (t *scheduler) didJob(found Found, run schedule.Run, specOf specFinder) (bool, error) {
	if found.Owner != t.tenant || !found.succeeded() {
		return false, nil
	}
	spec, err := specOf(run)
	if err != nil {
		return false, err
	}
	return summary.KindOfSpec(spec).Repeats(found.ID, found.Kind) == nil && found.Receipt.Summary == t.summaryOf(spec), nil
}

// walkTries gives each of some failed runs the first of its further tries that has done its work, or whose id is free.
// It returns the former. passQueued hears of each id on the way that is queued.
func (t *scheduler) walkTries(
	ctx context.Context, runs []schedule.Run, tries schedule.Tries, specOf specFinder, passQueued func(schedule.Run, Place) error,
) (schedule.Tries, error) {
	succeeded := schedule.Tries{}
	for some := range slices.Chunk(runs, idsPerFind) {
		for len(some) > 0 {
			byID := make(map[string]schedule.Run, len(some))
			for _, run := range some {
				for {
					run.ID, tries[run.Number] = schedule.NextTry(run.ID)
					if place, queued := t.queuedIn(run.ID); !queued {
						break
					} else if err := passQueued(run, place); err != nil {
						return nil, err
					}
				}
				byID[run.ID] = run
			}
			found, err := t.cluster.Find(ctx, t.tenant, slices.Sorted(maps.Keys(byID)))
			if err != nil {
				return nil, err
			}
			some = nil
			for _, taken := range found {
				run := byID[taken.ID]
				if done, err := t.didJob(taken, run, specOf); err != nil {
					return nil, err
				} else if done {
					succeeded[run.Number] = tries[run.Number]
				} else {
					some = append(some, run)
				}
			}
		}
	}
	return succeeded, nil
}

// succeededTries finds the retries that did the work of some new lines, whose first tries had failed.
func (t *scheduler) succeededTries(ctx context.Context, failed []schedule.Run, lines []schedule.Line, defaults *api.RunSpec) (schedule.Tries, error) {
	specOf := func(run schedule.Run) (*api.RunSpec, error) { return lines[run.Number].Merged(defaults) }
	return t.walkTries(ctx, failed, schedule.Tries{}, specOf, func(schedule.Run, Place) error { return nil })
}

// chooseTries names the next try of some of a campaign's failed runs. It refuses one that another campaign is trying again.
func (t *scheduler) chooseTries(ctx context.Context, c *campaign, runs []schedule.Run, tries schedule.Tries) error {
	specOf := func(run schedule.Run) (*api.RunSpec, error) { return t.spec(c, run) }
	_, err := t.walkTries(ctx, runs, tries, specOf, func(run schedule.Run, place Place) error {
		if place.Tenant != t.tenant {
			return nil
		}
		other, rival, pending := t.pending(place.Campaign, run.ID)
		if !pending {
			return schedule.ErrEnding // so the call comes again, and finds its receipt
		}
		own, err := specOf(run)
		if err != nil {
			return err
		}
		theirs, err := t.spec(other, rival)
		if err == nil && t.summaryOf(own) == t.summaryOf(theirs) {
			err = failure(connect.CodeAlreadyExists, "the try %q is queued already: retry once it has ended", run.ID)
		}
		return err
	})
	return err
}
