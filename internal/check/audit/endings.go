package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
	benchchecker "github.com/branchyard/branchyard/internal/bench/checker"
)

// endings are the reasons for which a job of each label may fail to commit. Replay judges "exit".
var endings = map[string][]string{
	"crash":    {api.ReasonExit},
	"receive":  {api.ReasonExit},
	"dry_run":  {api.ReasonDryRun},
	"apply":    {api.ReasonConflict},
	"proposal": {api.ReasonDryRun},
	"checked":  {api.ReasonConflict, api.ReasonAlreadyDone},
	"revert":   {api.ReasonAlreadyDone},
	"import":   {api.ReasonConflict},
	"kill":     {api.ReasonKill},
	"hang":     {api.ReasonTimeLimit},
	"overread": {api.ReasonReadQuota},
	"trespass": {api.ReasonForbidden},
	"squat":    {api.ReasonFairness},
	"broad":    {api.ReasonFairness},
}

// slide is how far the clocks of the audit and of the leaders may differ.
const slide = 100 * time.Millisecond

// landed returns when a run committed. That is in its receipt, unless the leader's clock had jumped.
func (r *run) landed() time.Time {
	ended := time.Unix(0, r.receipt.EndedUnixNs)
	if ended.Before(r.earliest) || ended.After(r.answered) || r.receipt.EndedUnixNs == r.receipt.AcceptedUnixNs {
		return r.answered
	}
	return ended
}

// accepted returns when a run was accepted. A refusal does not date that, since an earlier request may have got
// through. If the leader's clock had jumped, the first request is taken instead.
func (r *run) accepted() time.Time {
	if stamp := time.Unix(0, r.receipt.AcceptedUnixNs); stamp.After(r.sent) && stamp.Before(r.answered) {
		return stamp
	}
	return r.sent
}

// awaitedUntil returns when a run's receipt came. A run that was given up after a refusal may yet be accepted from an
// earlier request. Nobody asks for that one again until the load is over, so its receipt's own time counts.
func (r *run) awaitedUntil() time.Time {
	if r.requests[len(r.requests)-1].Refused && r.dated() {
		return time.Unix(0, r.receipt.EndedUnixNs)
	}
	return r.answered
}

// dated says whether both times in a run's receipt can be true, which they cannot if the leader's clock had jumped.
func (r *run) dated() bool {
	accepted, ended := time.Unix(0, r.receipt.GetAcceptedUnixNs()), time.Unix(0, r.receipt.GetEndedUnixNs())
	return r.receipt != nil && slices.IsSortedFunc([]time.Time{r.sent.Add(-slide), accepted, ended, r.answered.Add(slide)}, time.Time.Compare)
}

// checkEnding checks that a run ended in time, for a reason that it or a fault gave, and within five aborts.
func (c *checker) checkEnding(r *run) {
	receipt := r.receipt
	if waited := r.awaitedUntil().Sub(r.accepted()); waited > receiptPatience {
		c.fail("3 one receipt", "%s: %s (%s) got its receipt %v after it was accepted", clock(r.answered), r.id, r.job.Label, waited)
	}
	c.counts[strings.TrimSpace("runs: "+receipt.Outcome+" "+receipt.Reason)]++
	c.counts[fmt.Sprint("runs with conflict aborts: ", receipt.ConflictAborts)]++
	c.counts["repairs"] += int(receipt.Repairs)
	attempts := 6 + int(receipt.Interruptions)
	if receipt.Interruptions > 0 {
		c.checkInterruptions(r)
	}
	c.checkRestart(r)
	if receipt.LostWorker != "" {
		attempts++
	}
	if receipt.ConflictAborts > 5 || int(receipt.Attempts) > attempts || receipt.Repairs == 0 && len(r.executions()) > attempts {
		c.fail("5 five aborts", "%s started %d times: %v", r.id, len(r.executions()), receipt)
	}
	if benchchecker.LostSixthAttempt(receipt) {
		c.fail("5 five aborts", "%s lost its sixth attempt: %v", r.id, receipt)
	}
	if int(receipt.Attempts) > int(receipt.ConflictAborts)+attempts-5 {
		c.fail("3 restart", "%s has attempts that neither a conflict nor one lost worker explains: %v", r.id, receipt)
	}
	if r.job.Label == "hasty" && receipt.Attempts > fewerAttempts {
		c.fail("5 fewer attempts", "%s asked for %d attempts: %v", r.id, fewerAttempts, receipt)
	}
	switch {
	case r.job.Label == "hasty" && receipt.Reason == api.ReasonConflict && receipt.Attempts == fewerAttempts:
		c.counts["runs that used up their own number of attempts"]++
	case r.job.Label == "turn" && receipt.Reason == api.ReasonTimeLimit && c.faultsAt(r.landed().Add(-turnLimit-slide), r.answered) != "":
		// Only waiting for a reservation is promised to spare the time limit, so a fault may use it up once the turn has come.
	case r.job.Label == "open" && receipt.Reason == api.ReasonClosed && c.faultsAt(r.sent, r.answered) != "":
		// The audit closes a branch in which a call has failed.
	case receipt.Outcome == api.Committed:
		if r.job.Label == "hang" || r.job.Label == "dry_run" || r.job.Label == "proposal" || r.job.Tenant == limited.Name || receipt.AppliedFrom != r.job.Applies {
			c.fail("3 ending", "%s (%s) committed: %v", r.id, r.job.Label, receipt)
		}
		for _, path := range receipt.Excused {
			if areaOf(path) != "merged" {
				c.fail("2 reads", "%s was excused its read of %s, which has no rule", r.id, path)
			}
		}
	case receipt.Reason == api.ReasonWorkerLost:
		c.checkLoss(r, receipt.Worker)
	case receipt.Reason == api.ReasonReadQuota && r.job.Label == "overread":
		// Every attempt reads the same files in the same order, so the longest has read all that the run did.
		tooMany := func(reads []string) bool { return len(reads) > int(limited.MaxReads) }
		if !strings.Contains(receipt.Detail, `"sh`) || slices.ContainsFunc(r.executions(), tooMany) {
			c.fail("6 read quota", "%s read past its quota, or its receipt does not name the shell: %v", r.id, receipt)
		}
	case !slices.Contains(endings[r.job.Label], receipt.Reason):
		// No other agent holds a reservation against another tenant, so "fairness" is no excuse either.
		c.fail("3 ending", "%s: %s (%s) ended %v", clock(r.answered), r.id, r.job.Label, receipt)
	}
}

// checkRefusals checks that a run has a receipt unless it was refused, and that refusals are as promised.
func (c *checker) checkRefusals(r *run) {
	for _, e := range r.requests {
		if !e.Refused {
			continue
		}
		c.counts["refusals: "+r.job.Tenant+" "+e.Quota]++
		if e.Quota == "" || e.RetryAfter <= 0 || r.job.Label != "press" && (r.job.Label != cappedTenant || e.Quota != "live_runs") {
			c.fail("6 refusal", "%s: %s (%s of %s): %s", clock(e.Got), r.id, r.job.Label, r.job.Tenant, e.Error)
		}
		if e.Job.Resent {
			c.fail("6 resend", "%s: %s of %s had been accepted, and was refused for %s", clock(e.Got), r.id, r.job.Tenant, e.Quota)
		}
		if len(r.requests) == 1 && r.receipt != nil {
			c.fail("6 refusal", "%s: %s was refused, and yet ran: %v", clock(e.Got), r.id, r.receipt)
		}
	}
	if last := r.requests[len(r.requests)-1]; last.Receipt == nil && !last.Refused {
		c.fail("3 one receipt", "%s: %s (%s) got no receipt: %s", clock(r.sent), r.id, r.job.Label, last.Error)
	}
}
