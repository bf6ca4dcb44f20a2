package checker

import (
	"math"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/bench/trace"
)

// CheckFairness is the part of Check that judges shares and refusals.
func CheckFairness(tenants []trace.Tenant, history *History, verdict *Verdict) {
	d := newDescriber(tenants, history)
	trial := &fairness.Trial{Duration: microseconds(history.DurationUs), Runs: d.runs, Faults: history.Faults, Capacity: history.Capacity}
	for _, tenant := range tenants {
		trial.Tenants = append(trial.Tenants, fairness.Tenant{Name: tenant.ID, Weight: float64(tenant.Weight)})
	}
	verdict.Fairness = fairness.Judge(trial)
	for _, portion := range verdict.Fairness.Shortfalls() {
		verdict.Add(KindFairness, "", "%v", &portion)
	}
	checkRefusals(tenants, d.tenants, history, verdict)
}

func microseconds(us int64) time.Duration { return time.Duration(us) * time.Microsecond }

// describer tells the judge of shares what the records show.
type describer struct {
	*History
	tenants map[string]int
	// landed has the committed records by version, from Base.
	landed []*Record
}

func newDescriber(tenants []trace.Tenant, history *History) *describer {
	d := &describer{History: history, tenants: map[string]int{}, landed: make([]*Record, len(history.Records)+len(history.Bookkeeping)+1)}
	for i, tenant := range tenants {
		d.tenants[tenant.ID] = i
	}
	for _, r := range history.Records {
		if i := r.Version - history.Base; r.Outcome == api.Committed && i > 0 && i < uint64(len(d.landed)) {
			d.landed[i] = r
		}
	}
	return d
}

func (d *describer) runs(yield func(*fairness.Run) bool) {
	var run fairness.Run
	for _, r := range d.Records {
		// A closed loop's warm-up is before the start.
		if tenant, known := d.tenants[r.Tenant]; known && r.EndedUs >= 0 {
			if d.describe(r, tenant, &run); !yield(&run) {
				return
			}
		}
	}
}

func (d *describer) describe(r *Record, tenant int, run *fairness.Run) {
	*run = fairness.Run{
		Tenant: tenant, Arrived: microseconds(r.ArrivalUs), Ended: microseconds(r.EndedUs), Own: microseconds(r.OwnUs), Conflicted: r.ConflictAborts > 0,
		Size: float64(r.Cost), File: r.File, Held: microseconds(r.ParkedUs), Work: run.Work[:0],
	}
	if r.Attempts == 1 {
		run.Own = fairness.OwnTime(run.Own, microseconds(r.PaidUs))
	}
	switch {
	case r.Outcome == api.Committed:
		run.Unowed = r.Restarts() > 0
	case r.Outcome == Refused:
		run.Outcome, run.Unowed, run.Needs = fairness.Refused, r.Doomed, microseconds(r.BurnUs)
	case r.Doomed || r.Reason == api.ReasonExit || r.Reason == api.ReasonWorkerLost:
		run.Outcome = fairness.Failed
	default:
		run.Outcome, run.Needs = fairness.Denied, microseconds(r.BurnUs)
	}
	if r.Outcome == Unknown {
		run.Ended = math.MaxInt64 / 2
	}
	// A receipt that the sequencer wrote for a kill has no times, and does not say whether the run began.
	if run.Started = run.Ended; run.Outcome == fairness.Landed || r.CPUUs > 0 || r.ConflictAborts > 0 {
		run.Started = min(max(run.Arrived+microseconds(r.WaitedUs), microseconds(r.AcceptedUs)), run.Ended)
		d.describeWork(r, run)
	}
}

// describeWork divides a receipt's CPU time among its attempts. The last ends with the agent's exit, and each that lost
// ends with the latest commit that it lost to.
func (d *describer) describeWork(r *Record, run *fairness.Run) {
	losses, total := time.Duration(r.ConflictAborts), microseconds(r.CPUUs)
	kept := max(total/(losses+1), min(total, microseconds(r.BurnUs)))
	each := (total - kept) / max(losses, 1)
	if total == 0 {
		each = microseconds(r.BurnUs)
	}
	exited := max(run.Ended-microseconds(max(r.CommitUs, r.ParkedUs)), run.Started)
	length := max((exited-run.Started)/(losses+1), min(exited-run.Started, run.Own))
	for _, version := range r.LostTo {
		if i := version - d.Base; i < uint64(len(d.landed)) && d.landed[i] != nil && d.landed[i].Tenant == r.Tenant {
			to := min(max(microseconds(d.landed[i].EndedUs), run.Arrived), exited)
			run.Work = append(run.Work, fairness.Work{From: max(to-length, run.Arrived), To: to, CPU: each, Lost: fairness.ToOwnTenant})
		}
	}
	run.Work = append(run.Work, fairness.Work{From: exited - length, To: exited, CPU: kept})
}
