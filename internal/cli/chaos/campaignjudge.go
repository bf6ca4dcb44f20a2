package chaos

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// queuedEnds is what the cluster says once a queued load has ended.
type queuedEnds struct {
	status   *api.Campaign
	receipts map[string]*api.Receipt
	// landed has the counters, by the id of the run whose work adds to each.
	landed map[string]string
}

// ids returns those of all the load's runs.
func (l *queuedLoad) ids() []string {
	ids := slices.Clone(l.singles)
	for _, run := range l.runs {
		ids = append(ids, run.ID)
	}
	for _, f := range l.families {
		ids = append(append(ids, f.first), f.heirs...)
	}
	return ids
}

func (l *queuedLoad) judge(ends queuedEnds, report *CampaignReport) {
	for _, id := range l.ids() {
		receipt := ends.receipts[id]
		if receipt == nil {
			report.add("%s has no receipt", id)
			return
		}
		report.Ends[receipt.Outcome+" "+receipt.Reason]++
	}
	outcomes := map[string]uint32{}
	for _, run := range l.runs {
		outcomes[ends.receipts[run.ID].Outcome]++
	}
	if status := ends.status; status.Committed != outcomes[api.Committed] || status.Aborted != outcomes[api.Aborted] ||
		status.Killed != outcomes[api.Killed] {
		report.add("the campaign's status is %v, and its receipts say %v", status, outcomes)
	}
	runs := slices.Clone(l.runs)
	for _, id := range l.singles {
		runs = append(runs, client.CampaignRun{ID: id})
	}
	for _, run := range runs {
		if problem := l.judgeRun(run, ends.receipts, ends.landed[run.ID], report.Faults); problem != "" {
			report.add("%s %s: %v", run.ID, problem, ends.receipts[run.ID])
		}
	}
	for _, f := range l.families {
		f.judge(ends, report)
	}
}

// judgeRun says what is wrong with a run's end, given its counter.
func (l *queuedLoad) judgeRun(
	run client.CampaignRun,
	receipts map[string]*api.Receipt,
	count string,
	faults []*Fault,
) string {
	receipt := receipts[run.ID]
	before := &api.Receipt{Outcome: api.Committed}
	if len(run.After) > 0 {
		before = receipts[run.After[0]]
	}
	committed := receipt.Outcome == api.Committed
	lostWith := func(f *Fault) bool { return f.mayLoseRuns() && slices.Contains(f.Nodes, receipt.Worker) }
	switch {
	case committed && count != "1", !committed && count != "":
		return fmt.Sprintf("landed %q times", count)
	case (before.Outcome != api.Committed) != (receipt.Reason == api.ReasonPredecessorFailed):
		return "waited for a run that was " + before.Outcome
	case committed && receipt.Fork < before.Version:
		return "did not see the run that it waited for"
	case receipt.Reason == api.ReasonPredecessorFailed:
	case receipt.Reason == api.ReasonWorkerLost && receipt.LostWorker != "" && slices.ContainsFunc(faults, lostWith):
	case committed == l.failing[run.ID], !committed && receipt.Reason != api.ReasonExit:
		return "did not end as its command does"
	}
	return ""
}

// judge checks that exactly one of a family has landed, or at most one if a member was lost with its workers.
func (f *family) judge(ends queuedEnds, report *CampaignReport) {
	commits, lost := 0, false
	for _, id := range append([]string{f.first}, f.heirs...) {
		switch receipt := ends.receipts[id]; {
		case receipt.Outcome == api.Committed:
			commits++
		case receipt.Reason == api.ReasonWorkerLost && (receipt.LostWorker != "" || id == f.first):
			lost = true
		case receipt.Reason == api.ReasonAlreadyDone, receipt.Reason == api.ReasonExit && id == f.first:
		default:
			report.add("%s did not end as its command does: %v", id, receipt)
		}
	}
	count := cmp.Or(ends.landed[f.first], "0")
	if count != fmt.Sprint(commits) || commits > 1 || commits == 0 && !lost {
		report.add("%s and its heirs made %d commits, and its work landed %s times", f.first, commits, count)
	}
}
