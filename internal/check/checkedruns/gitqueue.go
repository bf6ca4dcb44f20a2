package main

import (
	"slices"
	"time"
)

// A gitQueue is the baseline: it takes changes in order, checks them on top of the trunk, and keeps its cache warm.
type gitQueue struct {
	checker
	batch   int
	checked []span
	checks  map[string]int // by the first change of each
}

func (q *gitQueue) start() error {
	if _, err := shell(q.clone, nil, "git update-ref refs/remotes/origin/main HEAD; echo __pycache__/ >>.git/info/exclude"); err != nil {
		return err
	}
	return q.run(q.setup)
}

func (q *gitQueue) stop() {}

func (q *gitQueue) land(changes []change) (map[string]outcome, error) {
	outcomes, start := map[string]outcome{}, time.Now()
	for batch := range slices.Chunk(changes, q.batch) {
		if err := q.landOrHalve(batch, start, outcomes); err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

func (q *gitQueue) landOrHalve(batch []change, start time.Time, outcomes map[string]outcome) error {
	trunk, err := shell(q.clone, nil, "git reset -q --hard origin/main; git rev-parse HEAD")
	if err != nil {
		return err
	}
	var head string
	for _, c := range batch {
		if head, err = shell(q.clone, nil, c.script+`; git add -A; git commit -qm "$1"; git rev-parse HEAD`, c.id); err != nil {
			return err
		}
	}
	failure := q.run(q.check)
	q.checks[batch[0].id]++
	if half := len(batch) / 2; failure != nil && half > 0 {
		if err := q.landOrHalve(batch[:half], start, outcomes); err != nil {
			return err
		}
		return q.landOrHalve(batch[half:], start, outcomes)
	} else if failure != nil {
		outcomes[batch[0].id] = outcome{failedCheck: true, detail: failure.Error(), waited: time.Since(start), checks: q.checks[batch[0].id]}
		return nil //nolint:nilerr // a failed check is an outcome
	}
	for _, c := range batch {
		outcomes[c.id] = outcome{landed: true, waited: time.Since(start), checks: q.checks[c.id]}
	}
	q.checked = append(q.checked, span{trunk, head})
	_, err = shell(q.clone, nil, "git update-ref refs/remotes/origin/main HEAD")
	return err
}

func (q *gitQueue) history() (string, []span, error) { return q.clone, q.checked, nil }
