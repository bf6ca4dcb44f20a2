package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/branchyard/branchyard/internal/bench/fairness"
)

// printedPortions is how many of the tenants' worst windows are printed.
const printedPortions = 12

// String prints a wait to about three digits.
func (m Milliseconds) String() string {
	switch {
	case math.IsInf(float64(m), 0):
		return "inf"
	case m < 100:
		return strconv.FormatFloat(float64(m), 'f', 1, 64)
	}
	return strconv.FormatFloat(float64(m), 'f', 0, 64)
}

// String prints p50, p99, p99.9 and the maximum.
func (q Quantiles) String() string {
	return fmt.Sprintf("%v / %v / %v / %v", q.P50, q.P99, q.P999, q.Max)
}

// printable keeps a trace's own words from acting on the terminal.
func printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

func (s Settings) describeAgents() string {
	text := s.Agents + " agents"
	if s.Concurrency > 0 {
		text = fmt.Sprintf("a closed loop of %d %s", s.Concurrency, text)
	}
	if s.SocketOnly {
		text += " with no mount"
	}
	if s.Repair != nil {
		text += fmt.Sprintf(" that repair in %g of their think time", *s.Repair)
	}
	if s.Refresh {
		text += " that refresh"
	}
	if s.PlainRetry {
		text += " with plain retry"
	}
	return text
}

// Print writes the report for a person.
func (r *Report) Print(out io.Writer) {
	title := printable(r.Name)
	if s := r.Scenario; s != nil {
		title = fmt.Sprintf("%s, scale %g, seed %d", strings.TrimSpace(s.Scenario+" "+s.Variant), s.Scale, s.Seed)
		if s.Pace != 0 {
			title += fmt.Sprintf(", pace %g", s.Pace)
		}
		if s.Skew != nil {
			title += fmt.Sprintf(", skew %g", *s.Skew)
		}
	}
	fmt.Fprintf(out, "%s: %g s, %s\n", title, r.DurationS, r.describeAgents())
	fmt.Fprintf(out, "%.1f commits/s; %d of %d runs committed, and %d ought to\n\n", r.CommitsPerS, r.Committed, r.Offered, r.OughtToCommit)
	r.printGroups(out)
	for _, why := range slices.Sorted(maps.Keys(r.NotLanded)) {
		failure := r.NotLanded[why]
		fmt.Fprintf(out, "Not landed: %d %s, such as %s %s\n", failure.Runs, why, failure.Example, printable(strings.TrimSpace(failure.Detail)))
	}
	if r.Restarted > 0 {
		fmt.Fprintf(out, "Started again after losing a worker: %d\n", r.Restarted)
	}
	var roles []string
	for _, role := range slices.Sorted(maps.Keys(r.CPUUsPerCommit)) {
		roles = append(roles, fmt.Sprintf("%s %.0f", role, r.CPUUsPerCommit[role]))
	}
	if len(roles) > 0 {
		fmt.Fprintf(out, "CPU per commit, in microseconds: %s\n", strings.Join(roles, ", "))
	}
	fmt.Fprintf(out, "Offered late by, in ms: %v\n", r.SendLag)
	if r.Overload != nil {
		r.Overload.print(out)
	}
	r.PrintFairness(out)
	if r.Name == "tidewater" {
		fmt.Fprintln(out, "\nThe headline's conditions:")
		for _, c := range r.Headline {
			fmt.Fprintf(out, "  %-10s  %s: %s\n", c.Status, c.Name, c.Detail)
		}
	}
	r.PrintVerdict(out)
}

func (r *Report) printGroups(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\toffered\trefused\tcommitted\taborted\tkilled\tattempts\tpaid\tworst\tparked\tlevelled\tcommit latency, ms\tadded wait, ms\tbacklog, runs")
	fmt.Fprintln(table, "\t\t\t\t\t\ta commit\tpasses\taborts\t\t\tp50 / p99 / p99.9 / max\tp50 / p99 / p99.9 / max\tby quarter")
	row := func(name string, g Group) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%.2f\t%.3f\t%d\t%.2f%%\t%.2f%%\t%v\t%v\t%.0f\n", name, g.Offered, g.Refused, g.Committed, g.Aborted, g.Killed,
			g.AttemptsPerCommit, g.PaidPasses, g.MaxConflictAborts, 100*g.ParkedShare, 100*g.LevelledShare, g.CommitLatency, g.AddedWait, g.Backlog)
	}
	rows := func(kind string, groups map[string]Group) {
		for _, name := range slices.Sorted(maps.Keys(groups)) {
			if len(groups) > 1 {
				row(kind+" "+printable(name), groups[name])
			}
		}
	}
	row("all", r.Group)
	rows("label", r.Labels)
	rows("tenant", r.Tenants)
	fmt.Fprintln(table)
	table.Flush()
}

// PrintFairness writes how the cluster was shared.
func (r *Report) PrintFairness(out io.Writer) {
	f := r.Fairness
	fmt.Fprintf(out, "Fair shares: %d of %d windows were saturated, and %d fell short\n", f.SaturatedWindows, f.Windows, f.ShortWindows)
	worst := slices.SortedStableFunc(slices.Values(f.Tenants), func(a, b fairness.Portion) int { return cmp.Compare(a.Ratio, b.Ratio) })
	for _, portion := range worst[:min(len(worst), printedPortions)] {
		fmt.Fprintf(out, "  %v\n", &portion)
	}
	if f.Idle != nil {
		fmt.Fprintf(out, "  %v\n", f.Idle)
	}
	if f.NoAllowance != nil {
		fmt.Fprintf(out, "  With no allowance, %v\n", f.NoAllowance)
	}
	fmt.Fprintf(out, "  %v\n", f.Held)
}

// PrintVerdict writes what was checked and what was found.
func (r *Report) PrintVerdict(out io.Writer) {
	c := r.Checked
	fmt.Fprintf(out, "\nChecked: %d commits replayed, what %d agents saw, %d files, %d snapshot reads, %d answers asked for again\n",
		c.Commits, c.Witnesses, c.Files, c.Samples, c.ReceiptsAgain)
	if len(r.Violations) == 0 {
		fmt.Fprintln(out, "No violations.")
		return
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(out, "VIOLATED (%s), %d times:\n", kind, r.Counts[kind])
		for _, v := range r.Violations {
			if v.Kind == kind && v.Run != "" {
				fmt.Fprintf(out, "  run %s: %s\n", v.Run, printable(v.Detail))
			} else if v.Kind == kind {
				fmt.Fprintf(out, "  %s\n", printable(v.Detail))
			}
		}
	}
}
