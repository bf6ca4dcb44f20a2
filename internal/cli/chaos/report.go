package chaos

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// The kinds of violation that only a trial can find.
const (
	kindRecovery = "recovery" // the majority stopped committing, or a node did not come back
	kindVerify   = "verify"   // a replica or the history is wrong
	kindLostRun  = "lost_run" // a run failed though no worker did, or did not start again when one did
)

// Report is the result of a trial.
type Report struct {
	Seed   int64    `json:"seed"`
	Faults []*Fault `json:"faults"`
	// LeaderResume is over the deaths of the leader. The other three are the worst of their faults.
	LeaderResume       bench.Quantiles    `json:"resume_after_leader_death_ms"`
	LostStoreP99       bench.Milliseconds `json:"commit_p99_around_lost_store_ms"`
	LostGatewayP99     bench.Milliseconds `json:"commit_p99_around_lost_gateway_ms"`
	LostWorkerReceipts bench.Milliseconds `json:"lost_worker_receipts_ms"`
	VerifiedReplicas   uint32             `json:"verified_replicas"`
	VerifyNotes        []string           `json:"verify_notes,omitempty"`
	*bench.Report
}

// Effects are what clients saw from a fault's start until the cluster had settled.
type Effects struct {
	// Resume is the time to the first commit of a run that was sent after the start.
	Resume bench.Milliseconds `json:"resume_ms"`
	// CommitP99 is the p99 of commit latency. PulseP99 is that of the whole life of the smallest runs,
	// so it also shows the time that a client lost in finding another gateway.
	CommitP99 bench.Milliseconds `json:"commit_p99_ms"`
	PulseP99  bench.Milliseconds `json:"pulse_p99_ms"`
	// RestartedRuns lost their worker and started again.
	RestartedRuns int `json:"restarted_runs"`
	// LostRuns were killed with their worker, and LastReceipt is the time until the last of them was told.
	LostRuns    int                `json:"lost_runs"`
	LastReceipt bench.Milliseconds `json:"last_lost_receipt_ms"`
}

func microseconds(seconds float64) int64 { return int64(seconds * 1e6) }

// during reports whether a run was live at some time in a fault.
func (f *Fault) during(r *checker.Record) bool {
	return r.EndedUs >= microseconds(f.StartedS) && r.SentUs <= microseconds(f.SettledS)
}

func (f *Fault) measure(records []*checker.Record) {
	startedUs := microseconds(f.StartedS)
	var commits, pulses, resumes []bench.Milliseconds
	for _, r := range records {
		if !f.during(r) || r.Outcome != api.Committed {
			continue
		}
		if r.SentUs > startedUs {
			resumes = append(resumes, bench.FromMicroseconds(r.EndedUs-startedUs))
		}
		if r.CommitUs > 0 && r.EndedUs-r.CommitUs <= microseconds(f.SettledS) {
			commits = append(commits, bench.FromMicroseconds(r.CommitUs))
		}
		if r.Label == trace.PulseLabel {
			pulses = append(pulses, bench.FromMicroseconds(r.EndedUs-r.SentUs))
		}
	}
	if len(resumes) > 0 {
		f.Resume = slices.Min(resumes)
	}
	f.CommitP99, f.PulseP99 = bench.QuantilesOf(commits).P99, bench.QuantilesOf(pulses).P99
}

// judge measures each fault, and blames each run that did not land on one that struck its own worker. If such a
// run holds a reservation, fair shares may need it killed before its worker's lease ends.
func (r *Report) judge(records []*checker.Record) {
	for _, record := range records {
		if record.Interruptions > r.notices(record) {
			r.Add(kindLostRun, record.ID, "it was interrupted, though no fault takes every replica of only some shards")
		}
		lost := record.Reason == api.ReasonWorkerLost
		// Attempts alone miss a restart if the run's last attempt lost a conflict too.
		restarted := record.Restarts() > 0 || record.LostWorker != ""
		if cause := r.faultOn(record.LostWorker, record); restarted && cause != nil {
			cause.RestartedRuns++
		} else if restarted {
			r.Add(kindLostRun, record.ID, "it started again before %.1f s, which no lost worker explains", float64(record.EndedUs)/1e6)
		}
		if record.Outcome != api.Aborted && record.Outcome != api.Killed || record.Doomed && !lost {
			continue
		}
		cause := r.faultOn(record.Worker, record)
		if cause == nil || !lost && record.Reason != api.ReasonFairness {
			r.Add(kindLostRun, record.ID, "it was %s (%s) at %.1f s, which no lost worker explains: %s", record.Outcome, record.Reason, float64(record.EndedUs)/1e6, record.Detail)
			continue
		}
		if lost && cause.target == identity.Worker && !restarted {
			r.Add(kindLostRun, record.ID, "it lost %s and did not start again: %s", record.Worker, record.Detail)
		}
		cause.LostRuns++
		cause.LastReceipt = max(cause.LastReceipt, bench.FromMicroseconds(record.EndedUs-microseconds(cause.StartedS)))
	}
	var resumes []bench.Milliseconds
	for _, f := range r.Faults {
		switch f.measure(records); f.Kind {
		case "kill:" + leader:
			resumes = append(resumes, f.Resume)
		case "kill:" + identity.Store:
			r.LostStoreP99 = max(r.LostStoreP99, f.CommitP99)
		case "kill:" + identity.Gateway:
			r.LostGatewayP99 = max(r.LostGatewayP99, f.CommitP99)
		case "kill:" + identity.Worker:
			r.LostWorkerReceipts = max(r.LostWorkerReceipts, f.LastReceipt)
		}
	}
	r.LeaderResume = bench.QuantilesOf(resumes)
}

// Print writes the report for a person.
func (r *Report) Print(out io.Writer) {
	fmt.Fprintf(out, "%d faults in %.0f s, seed %d, %s agents: %d of %d runs committed, and %d ought to\n\n",
		len(r.Faults), r.DurationS, r.Seed, r.Agents, r.Committed, r.Offered, r.OughtToCommit)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "at\tfault\tnodes\tlasted\tsettled in\tresumed, ms\tcommit p99, ms\tpulse p99, ms\trestarted runs\tlost runs\t")
	for _, f := range r.Faults {
		nodes := strings.Join(f.Nodes, " ")
		if f.target == everyone {
			nodes = everyone
		}
		fmt.Fprintf(table, "%.0f s\t%s\t%s\t%.1f s\t%.1f s\t%v\t%v\t%v\t%d\t%d\t%s\n", f.StartedS, f.Kind, nodes,
			f.HealedS-f.StartedS, f.SettledS-f.HealedS, f.Resume, f.CommitP99, f.PulseP99, f.RestartedRuns, f.LostRuns, f.Detail)
	}
	fmt.Fprintln(table)
	table.Flush()
	measured := func(value bench.Milliseconds, format string, args ...any) {
		if value > 0 {
			fmt.Fprintf(out, format+"\n", append([]any{value}, args...)...)
		}
	}
	measured(r.LeaderResume.P50, "After the leader's death, commits resumed in %v ms at the median and %v ms at worst", r.LeaderResume.Max)
	measured(r.LostStoreP99, "Around a killed store, commit p99 was %v ms at worst")
	measured(r.LostGatewayP99, "Around a killed gateway, commit p99 was %v ms at worst")
	measured(r.LostWorkerReceipts, "A killed worker's runs had their receipts in %v ms at worst")
	fmt.Fprintln(out, strings.Join(append([]string{fmt.Sprintf("verify compared %d replicas", r.VerifiedReplicas)}, r.VerifyNotes...), "; "))
	r.PrintFairness(out)
	r.PrintVerdict(out)
}

// notices returns how many times a run may have lost a worker that had been told to stop.
func (r *Report) notices(record *checker.Record) (count uint32) {
	lastHadNotice := false
	for _, f := range r.Faults {
		if f.action.name == preempt && f.during(record) && record.LostWorker != "" {
			count++
			lastHadNotice = lastHadNotice || slices.Contains(f.Nodes, record.LostWorker)
		}
	}
	// A receipt names only the last worker that was lost. If the run landed with its restart unused, that had notice too.
	if record.Outcome == api.Committed && record.Restarts() == 0 && !lastHadNotice {
		return 0
	}
	return count
}

// faultOn returns the last fault that may have cost a run one of its workers, or nil.
func (r *Report) faultOn(worker string, record *checker.Record) (cause *Fault) {
	for _, f := range r.Faults {
		if f.mayLoseRuns() && f.during(record) && slices.Contains(f.Nodes, worker) {
			cause = f
		}
	}
	return cause
}
