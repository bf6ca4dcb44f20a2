package chaos

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench"
	"github.com/branchyard/branchyard/internal/checker"
)

func TestOnlyALostWorkerMayLoseRuns(t *testing.T) {
	report := &Report{
		Report: &bench.Report{Verdict: &checker.Verdict{Counts: map[string]int{}}},
		Faults: []*Fault{
			{Kind: "kill:leader", target: leader, StartedS: 1, SettledS: 4},
			{Kind: "kill:worker", target: "worker", StartedS: 10, SettledS: 25},
		},
	}
	report.judge([]*checker.Record{
		{ID: "in flight", Outcome: api.Committed, SentUs: 0.9e6, EndedUs: 1.1e6},
		{ID: "first after", Outcome: api.Committed, SentUs: 1.2e6, EndedUs: 1.5e6},
		{ID: "lost with the leader", Outcome: api.Killed, Reason: api.ReasonWorkerLost, SentUs: 2e6, EndedUs: 3e6},
		{ID: "lost with its worker", Outcome: api.Killed, Reason: api.ReasonWorkerLost, SentUs: 9e6, EndedUs: 20e6},
	})
	if len(report.Violations) != 1 || report.Violations[0].Run != "lost with the leader" {
		t.Errorf("got %+v", report.Violations)
	}
	if report.LeaderResume.Max != 500 || report.LostWorkerReceipts != 10_000 {
		t.Errorf("resumed in %v ms, with receipts in %v ms", report.LeaderResume.Max, report.LostWorkerReceipts)
	}
}
