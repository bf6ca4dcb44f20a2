package bench

import (
	"cmp"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
)

// agentsRole is the name under which the CPU time in receipts is reported.
const agentsRole = "agents"

// Report is the result of a benchmark.
type Report struct {
	Settings
	DurationS float64 `json:"duration_s"`
	// Group is all the runs.
	Group
	Tenants map[string]Group `json:"tenants"`
	Labels  map[string]Group `json:"labels"`
	// NotLanded says what became of the runs that ought to have committed and did not.
	NotLanded map[string]Failure `json:"not_landed"`
	// CPUUsPerCommit has each role, this tool, and the agents if they were processes of their own.
	CPUUsPerCommit map[string]float64 `json:"cpu_us_per_commit"`
	// SendLag is how late this tool offered runs. It is part of their added wait.
	SendLag  Quantiles   `json:"send_lag_ms"`
	Headline []Condition `json:"headline_conditions"`
	Overload *Overload   `json:"overload,omitempty"`
	*checker.Verdict
}

// Failure counts the runs that ended with one outcome and reason.
type Failure struct {
	Runs    int    `json:"runs"`
	Example string `json:"example"`
	Detail  string `json:"detail,omitempty"`
}

func newReport(recording *Recording, verdict *checker.Verdict, plainP99 time.Duration) *Report {
	report := &Report{
		Settings: recording.Settings, DurationS: float64(recording.DurationUs) / 1e6, Verdict: verdict,
		NotLanded: map[string]Failure{}, CPUUsPerCommit: map[string]float64{},
	}
	var groups sync.WaitGroup
	groups.Go(func() { report.Group = summarize(recording.Records, recording.DurationUs) })
	groups.Go(func() { report.Tenants = summarizeBy(recording, func(r *checker.Record) string { return r.Tenant }) })
	groups.Go(func() {
		report.Labels = summarizeBy(recording, func(r *checker.Record) string { return cmp.Or(r.Label, "unlabelled") })
	})
	var agentsUs int
	lags := make([]Milliseconds, len(recording.Records))
	for i, r := range recording.Records {
		agentsUs, lags[i] = agentsUs+int(r.CPUUs), FromMicroseconds(r.SentUs-r.ArrivalUs)
		if r.Outcome != api.Committed && !r.Doomed {
			why := r.Outcome + ": " + cmp.Or(r.Reason, "no receipt")
			failure := cmp.Or(report.NotLanded[why], Failure{Example: r.ID, Detail: r.Detail})
			failure.Runs++
			report.NotLanded[why] = failure
		}
	}
	report.SendLag = QuantilesOf(lags)
	groups.Wait()
	for role, us := range recording.CPU.RoleUs {
		report.CPUUsPerCommit[role] = ratio(int(us), int(recording.CPU.Commits))
	}
	if report.Agents != Inline {
		report.CPUUsPerCommit[agentsRole] = ratio(agentsUs, report.Committed)
	}
	report.Overload = measureOverload(recording)
	report.Headline = report.conditions(plainP99)
	return report
}

func summarizeBy(recording *Recording, key func(*checker.Record) string) map[string]Group {
	members := map[string][]*checker.Record{}
	for _, r := range recording.Records {
		members[key(r)] = append(members[key(r)], r)
	}
	groups := map[string]Group{}
	for name, records := range members {
		groups[name] = summarize(records, recording.DurationUs)
	}
	return groups
}
