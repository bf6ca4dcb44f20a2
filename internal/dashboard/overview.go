package dashboard

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/merge"
	"github.com/branchyard/branchyard/internal/policy"
)

const (
	patience = 3 * time.Second
	// recentRuns is how many receipts the latencies and the contended paths are taken from.
	recentRuns = 1000
	rowsShown  = 8
)

type overview struct {
	Caller *api.Caller
	Status *api.Status
	Paused bool

	Rate, ChartTop   float64
	Chart            string
	LiveRuns         uint32
	RunTime, Waiting latency
	Tenants          []share
	Contended        []contention
	Reservations     []*api.Reservation
	Nodes            []nodeRow
	HiddenWorkers    int
	Live             []*api.LiveRun
	Ended            []*api.Receipt
}

type latency struct{ Median, P99 time.Duration }

type contention struct {
	Path, Advice string
	Conflicts    int
}

type nodeRow struct {
	*api.NodeStatus
	Shards int
	Lag    uint64
}

func overviewOf(r *http.Request, v *viewer, caller *api.Caller) (any, error) {
	status, err := v.cluster.Status(r.Context())
	if err != nil {
		return nil, err
	}
	page := &overview{Caller: caller, Status: status, Paused: r.FormValue("paused") != ""}
	page.Nodes, page.HiddenWorkers = nodeRows(status)
	if status.Note != "" { // no leader answers, so the rest would only wait
		return page, nil
	}
	samples := v.trend.add(status)
	from, to := windowStart(samples), samples[len(samples)-1]
	page.Rate, page.Tenants = commitRate(from, to), shares(from, to)
	page.Chart, page.ChartTop = chart(samples)
	for _, tenant := range status.Tenants {
		page.LiveRuns += tenant.LiveRuns
	}
	return page, page.addRuns(r, v)
}

func (o *overview) addRuns(r *http.Request, v *viewer) error {
	runs, err := v.cluster.Runs(r.Context(), &api.ListRunsRequest{Limit: recentRuns})
	if err != nil {
		return err
	}
	current, err := v.cluster.Policy(r.Context())
	if err != nil {
		return err
	}
	rules, err := policy.Parse(current.Text)
	if err != nil {
		return err
	}
	o.RunTime = latencyOf(runs.Ended, func(r *api.Receipt) time.Duration { return time.Duration(r.EndedUnixNs - r.AcceptedUnixNs) })
	o.Waiting = latencyOf(runs.Ended, func(r *api.Receipt) time.Duration { return time.Duration(r.WaitedUs+r.ParkedUs) * time.Microsecond })
	o.Contended, o.Live, o.Ended = contended(runs, rules), first(runs.Live), first(runs.Ended)
	reservations, err := v.cluster.Reservations(r.Context())
	o.Reservations = first(reservations)
	return err
}

func first[T any](rows []T) []T { return rows[:min(len(rows), rowsShown)] }

func latencyOf(receipts []*api.Receipt, measure func(*api.Receipt) time.Duration) latency {
	if len(receipts) == 0 {
		return latency{}
	}
	durations := make([]time.Duration, len(receipts))
	for i, receipt := range receipts {
		durations[i] = measure(receipt)
	}
	slices.Sort(durations)
	return latency{durations[len(durations)/2], durations[len(durations)*99/100]}
}

func contended(runs *api.RunList, rules *policy.Policy) []contention {
	counts := map[string]int{}
	tally := func(conflicts []*api.Conflict) {
		for _, conflict := range conflicts {
			counts[conflict.Path]++
		}
	}
	for _, run := range runs.Live {
		tally(run.Conflicts)
	}
	for _, receipt := range runs.Ended {
		tally(receipt.Conflicts)
	}
	var rows []contention
	for _, path := range first(slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })) {
		rows = append(rows, contention{path, advice(path, rules), counts[path]})
	}
	return rows
}

// advice names the rule that would spare a path its conflicts.
func advice(path string, rules *policy.Policy) string {
	switch match := rules.Lookup(path); {
	case strings.HasSuffix(path, "/"):
		return "no rule applies: list a narrower directory"
	case strings.Contains(path, ":"):
		return "no rule applies: read it less, or use --repair"
	case match.Rule.Kind == merge.None:
		return `rule = "` + string(cmp.Or(policy.Suggest(path).Kind, merge.Lines)) + `"`
	case !match.Tolerate:
		return `has a rule; readers = "tolerate" would spare its readers`
	}
	return "has a rule; these edits touch the same part"
}

// nodeRows leaves out healthy workers past the first few, since there may be a thousand.
func nodeRows(status *api.Status) (rows []nodeRow, hidden int) {
	workers := 0
	for _, node := range status.Nodes {
		if node.Role == "worker" && node.State == "up" {
			if workers++; workers > rowsShown {
				hidden++
				continue
			}
		}
		row := nodeRow{NodeStatus: node}
		for _, shard := range status.Shards {
			for _, replica := range shard.Replicas {
				if replica.Node == node.Name {
					row.Shards, row.Lag = row.Shards+1, max(row.Lag, replica.Lag)
				}
			}
		}
		rows = append(rows, row)
	}
	return rows, hidden
}
