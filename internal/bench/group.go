package bench

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
)

// Milliseconds is a wait. That of a run which never landed is infinite, and is null in JSON.
type Milliseconds float64

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// Quantiles sum up some waits. All are 0 if there were none.
type Quantiles struct {
	P50  Milliseconds `json:"p50"`
	P99  Milliseconds `json:"p99"`
	P999 Milliseconds `json:"p99_9"`
	Max  Milliseconds `json:"max"`
}

// QuantilesOf sorts the waits, and gives the least that each share of them does not exceed.
func QuantilesOf(waits []Milliseconds) Quantiles {
	if len(waits) == 0 {
		return Quantiles{}
	}
	slices.Sort(waits)
	at := func(thousandths int) Milliseconds { return waits[(len(waits)*thousandths+999)/1000-1] }
	return Quantiles{P50: at(500), P99: at(990), P999: at(999), Max: at(1000)}
}

// FromMicroseconds converts a record's time.
func FromMicroseconds(us int64) Milliseconds { return Milliseconds(us) / 1000 }

// Group sums up some runs: all of them, a tenant's or a label's.
type Group struct {
	Offered   int `json:"offered"`
	Refused   int `json:"refused"`
	Committed int `json:"committed"`
	Aborted   int `json:"aborted"`
	Killed    int `json:"killed"`
	Unknown   int `json:"unknown"`
	// Restarted counts the runs that started again after losing their worker.
	Restarted int `json:"restarted"`
	// OughtToCommit leaves out the runs whose scripts crash, hang or outlast their time limit.
	OughtToCommit int `json:"ought_to_commit"`
	// CommitsPerS counts the commits acknowledged in the trace's duration, each moved earlier by its
	// script's own time. So the runs that are still thinking when arrivals stop count, and a backlog does not.
	CommitsPerS float64 `json:"commits_per_s"`
	// AttemptsPerCommit is over the runs that ought to commit.
	AttemptsPerCommit float64 `json:"attempts_per_commit"`
	// PaidPasses is all the think and burn time that those runs spent, over one pass of the ones that landed.
	PaidPasses float64 `json:"paid_passes"`
	// ConflictShare is the share of attempts that lost to a conflict.
	ConflictShare     float64 `json:"conflict_share"`
	MaxConflictAborts uint32  `json:"max_conflict_aborts"`
	// ParkedShare is the share of commits that waited, for another run's reservation or for other tenants' shares.
	ParkedShare float64 `json:"parked_share"`
	// LevelledShare is the share of commits that waited for other tenants' shares.
	LevelledShare float64 `json:"levelled_share"`
	// CommitLatency is from the agent's exit to the acknowledgement.
	CommitLatency Quantiles `json:"commit_latency_ms"`
	// AddedWait is from the planned arrival to the receipt, less one pass of the script's own time.
	AddedWait Quantiles `json:"added_wait_ms"`
	// Backlog is the mean number of overdue runs in each quarter of the duration.
	Backlog [4]float64 `json:"backlog"`
}

func summarize(records []*checker.Record, durationUs int64) Group {
	g := Group{Offered: len(records)}
	var inTime, attempts, conflicts, parked, levelled, paid, landedUs int
	latencies, waits := make([]Milliseconds, 0, len(records)), make([]Milliseconds, 0, len(records))
	outcomes := map[string]*int{api.Committed: &g.Committed, api.Aborted: &g.Aborted, api.Killed: &g.Killed, checker.Refused: &g.Refused}
	for _, r := range records {
		*cmp.Or(outcomes[r.Outcome], &g.Unknown)++
		g.Restarted += r.Restarts()
		g.MaxConflictAborts = max(g.MaxConflictAborts, r.ConflictAborts)
		if r.Doomed {
			continue
		}
		g.OughtToCommit++
		attempts, conflicts = attempts+int(r.Attempts), conflicts+int(r.ConflictAborts)
		g.addBacklog(r.ArrivalUs, r.EndedUs-r.OwnUs, durationUs)
		paid += int(paidUs(r))
		wait := Milliseconds(math.Inf(1))
		if r.Outcome == api.Committed {
			landedUs += int(r.OwnUs)
			wait = FromMicroseconds(max(r.EndedUs-r.OwnUs-r.ArrivalUs, 0))
			if at := max(r.EndedUs-r.OwnUs, r.ArrivalUs); at >= 0 && at < durationUs {
				inTime++
			}
			if r.ParkedUs > 0 {
				parked++
			}
			if r.LevelledUs > 0 {
				levelled++
			}
		}
		if r.ArrivalUs >= 0 {
			if waits = append(waits, wait); r.Outcome == api.Committed && r.CommitUs > 0 {
				latencies = append(latencies, FromMicroseconds(r.CommitUs))
			}
		}
	}
	g.CommitsPerS = 1e6 * ratio(inTime, int(durationUs))
	g.AttemptsPerCommit, g.ConflictShare, g.ParkedShare = ratio(attempts, g.Committed), ratio(conflicts, attempts), ratio(parked, g.Committed)
	g.LevelledShare, g.PaidPasses = ratio(levelled, g.Committed), ratio(paid, landedUs)
	var sorting sync.WaitGroup
	sorting.Go(func() { g.CommitLatency = QuantilesOf(latencies) })
	g.AddedWait = QuantilesOf(waits)
	sorting.Wait()
	return g
}

func (g *Group) addBacklog(fromUs, toUs, durationUs int64) {
	quarterUs := durationUs / int64(len(g.Backlog))
	for i := range g.Backlog {
		overlap := min(toUs, int64(i+1)*quarterUs) - max(fromUs, int64(i)*quarterUs)
		g.Backlog[i] += ratio(int(max(overlap, 0)), int(quarterUs))
	}
}

// ratio is 0 when the whole is.
func ratio(part, whole int) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}
