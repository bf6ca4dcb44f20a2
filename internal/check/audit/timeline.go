package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/branchyard/branchyard/api"
)

// printTimeline shows what each busy tenant asked for and got in each second, which is what explains a short share.
func printTimeline(w io.Writer, events []*event) error {
	c := newChecker(events)
	if c.end == nil {
		return fmt.Errorf("%v", c.violations)
	}
	c.gatherRuns()
	type cell struct {
		asked, refused, lost, landed, open int
		byWorker                           map[string]int
	}
	cells, tenants, first := map[string]*cell{}, map[string]bool{}, c.end.Sent
	at := func(tenant string, t time.Time) *cell {
		key := fmt.Sprint(tenant, t.Unix())
		if cells[key] == nil {
			cells[key] = &cell{byWorker: map[string]int{}}
		}
		return cells[key]
	}
	for _, r := range c.runs {
		if r.job.Label != "press" {
			continue
		}
		tenant, ended := r.job.Tenant, r.requests[len(r.requests)-1].Got
		if tenants[tenant] = true; r.sent.Before(first) {
			first = r.sent
		}
		at(tenant, r.sent).asked++
		switch {
		case r.receipt == nil:
			at(tenant, ended).refused++
		case r.receipt.Outcome == api.Committed:
			ended = r.landed()
			at(tenant, ended).landed++
			at(tenant, ended).byWorker[r.receipt.Worker]++
		default:
			at(tenant, ended).lost++
		}
		for t := r.sent; t.Unix() < ended.Unix(); t = t.Add(time.Second) {
			at(tenant, t).open++
		}
	}
	table := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	fmt.Fprint(table, "second")
	for _, tenant := range slices.Sorted(maps.Keys(tenants)) {
		fmt.Fprintf(table, "\t| %s\trefused\tlost\topen\tlanded\tby worker", tenant)
	}
	fmt.Fprintln(table, "\t| faults")
	for t := first.Truncate(time.Second); t.Before(c.end.Sent); t = t.Add(time.Second) {
		fmt.Fprint(table, t.Format(time.TimeOnly))
		for _, tenant := range slices.Sorted(maps.Keys(tenants)) {
			second := at(tenant, t)
			var parts []string
			for _, worker := range slices.Sorted(maps.Keys(second.byWorker)) {
				parts = append(parts, fmt.Sprint(strings.TrimPrefix(worker, "worker-"), ":", second.byWorker[worker]))
			}
			fmt.Fprintf(table, "\t| %d\t%d\t%d\t%d\t%d\t%s", second.asked, second.refused, second.lost, second.open, second.landed, strings.Join(parts, " "))
		}
		fmt.Fprintln(table, "\t|", c.faultsAt(t, t.Add(time.Second)))
	}
	return table.Flush()
}
