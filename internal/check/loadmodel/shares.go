package main

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// A shareTrial gathers what the judge of fair shares needs. The model uses no CPU, so only commits are judged.
type shareTrial struct {
	runs   []fairness.Run
	faults []fairness.Fault
}

// noteLoss records an attempt that lost to the run's own tenant, which the promise counts as received.
func (a *attempt) noteLoss(version uint64) {
	if a.shares != nil && a.authors[version] == a.Tenant {
		a.ownLosses = append(a.ownLosses, fairness.Work{From: a.began - a.report.began, To: a.now - a.report.began, Lost: fairness.ToOwnTenant})
	}
}

func (s *shareTrial) add(a *agent, receipt *api.Receipt) {
	header, began := a.files.header, a.report.began
	run := fairness.Run{
		Tenant:  slices.IndexFunc(header.Tenants, func(t trace.Tenant) bool { return t.ID == a.Tenant }),
		Arrived: a.born - began, Started: a.born - began, Ended: a.now - began, Own: a.own,
		Conflicted: receipt.GetConflictAborts() > 0, Size: float64(receipt.GetCost()), Work: a.ownLosses,
	}
	if receipt.GetAttempts() == 1 { // as in the checker, with the turns that it repeated
		run.Own = fairness.OwnTime(a.own, a.paid)
	}
	switch {
	case a.fails:
		run.Outcome = fairness.Failed
	case receipt.GetOutcome() != api.Committed:
		run.Outcome = fairness.Denied
	}
	for _, step := range a.Steps { // the files that runs contend for are outside the first tree
		if step.Op == script.Add && (len(header.Trees) == 0 || !strings.HasPrefix(step.Path, header.Trees[0].Root)) {
			run.File = xxhash.Sum64String(step.Path) | 1
		}
	}
	s.runs = append(s.runs, run)
}

func (s *shareTrial) judge(header *trace.Header) *fairness.Verdict {
	trial := &fairness.Trial{Duration: header.Duration(), Faults: s.faults, Runs: func(yield func(*fairness.Run) bool) {
		for i := range s.runs {
			if !yield(&s.runs[i]) {
				return
			}
		}
	}}
	for _, t := range header.Tenants {
		trial.Tenants = append(trial.Tenants, fairness.Tenant{Name: t.ID, Weight: float64(t.Weight)})
	}
	return fairness.Judge(trial)
}
