package chaos

import (
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench"
	"github.com/branchyard/branchyard/internal/bench/checker"
)

func TestOnlyALostWorkerMayLoseRuns(t *testing.T) {
	report := &Report{
		Report: &bench.Report{Verdict: &checker.Verdict{Counts: map[string]int{}}},
		Faults: []*Fault{
			{Kind: "kill:leader", target: leader, StartedS: 1, SettledS: 4},
			{Kind: "kill:worker", target: "worker", Nodes: []string{"worker-1"}, StartedS: 10, SettledS: 25},
		},
	}
	report.judge([]*checker.Record{
		{ID: "in flight", Outcome: api.Committed, SentUs: 0.9e6, EndedUs: 1.1e6},
		{ID: "restarted by the leader", Outcome: api.Committed, Attempts: 2, SentUs: 0.9e6, EndedUs: 3e6},
		{ID: "restarted elsewhere", Outcome: api.Committed, LostWorker: "worker-1", Attempts: 2, SentUs: 9e6, EndedUs: 21e6},
		{ID: "restarted from a sound worker", Outcome: api.Committed, LostWorker: "worker-2", Attempts: 2, SentUs: 9e6, EndedUs: 21e6},
		{ID: "first after", Outcome: api.Committed, SentUs: 1.2e6, EndedUs: 1.5e6},
		{ID: "lost with the leader", Outcome: api.Killed, Reason: api.ReasonWorkerLost, SentUs: 2e6, EndedUs: 3e6},
		{ID: "lost with its worker", Outcome: api.Killed, Reason: api.ReasonWorkerLost, Worker: "worker-1", SentUs: 9e6, EndedUs: 20e6},
		{ID: "lost with its second worker", Outcome: api.Killed, Reason: api.ReasonWorkerLost, Worker: "worker-1", LostWorker: "worker-1", Attempts: 2, SentUs: 9e6, EndedUs: 20e6},
		{ID: "lost again after a conflict", Outcome: api.Killed, Reason: api.ReasonWorkerLost, Worker: "worker-1", LostWorker: "worker-1", Attempts: 2, ConflictAborts: 1, SentUs: 9e6, EndedUs: 20e6},
		{ID: "held on a dead worker", Outcome: api.Killed, Reason: api.ReasonFairness, Worker: "worker-1", SentUs: 9e6, EndedUs: 13e6},
		{ID: "held on a sound worker", Outcome: api.Killed, Reason: api.ReasonFairness, Worker: "worker-2", SentUs: 9e6, EndedUs: 13e6},
		{ID: "lost on a sound worker", Outcome: api.Killed, Reason: api.ReasonWorkerLost, Worker: "worker-2", SentUs: 9e6, EndedUs: 20e6},
	})
	var blamed []string
	for _, violation := range report.Violations {
		blamed = append(blamed, violation.Run)
	}
	if !slices.Equal(blamed, []string{
		"restarted by the leader", "restarted from a sound worker", "lost with the leader", "lost with its worker", "held on a sound worker", "lost on a sound worker",
	}) {
		t.Errorf("got %+v", report.Violations)
	}
	if report.LeaderResume.Max != 500 || report.LostWorkerReceipts != 10_000 {
		t.Errorf("resumed in %v ms, with receipts in %v ms", report.LeaderResume.Max, report.LostWorkerReceipts)
	}
}

func TestOnlyAPreemptedWorkerInterruptsRuns(t *testing.T) {
	report := &Report{
		Report: &bench.Report{Verdict: &checker.Verdict{Counts: map[string]int{}}},
		Faults: []*Fault{
			{action: action{name: preempt}, target: "worker", Nodes: []string{"w"}, StartedS: 1, SettledS: 4},
			{action: action{name: "kill"}, target: "worker", Nodes: []string{"w"}, StartedS: 50, SettledS: 60},
			{action: action{name: "kill"}, target: "worker", Nodes: []string{"v"}, StartedS: 1, SettledS: 4},
		},
	}
	report.judge([]*checker.Record{
		{ID: "beside", Outcome: api.Committed, LostWorker: "v", Attempts: 2, Interruptions: 1, EndedUs: 3e6},
		{ID: "both", Outcome: api.Committed, LostWorker: "v", Attempts: 3, Interruptions: 1, EndedUs: 3e6},
		{ID: "preempted", Outcome: api.Committed, LostWorker: "w", Interruptions: 1, EndedUs: 3e6},
		{ID: "twice", LostWorker: "w", Interruptions: 2, EndedUs: 3e6},
		{ID: "elsewhere", Interruptions: 1, EndedUs: 3e6},
		{ID: "killed", LostWorker: "w", Interruptions: 1, SentUs: 49e6, EndedUs: 55e6},
	})
	var blamed []string
	for _, violation := range report.Violations {
		blamed = append(blamed, violation.Run)
	}
	if !slices.Equal(blamed, []string{"beside", "twice", "elsewhere", "killed"}) {
		t.Errorf("got %+v", report.Violations)
	}
}
