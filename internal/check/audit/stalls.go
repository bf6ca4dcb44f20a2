package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// longestStall is how long no commit may be acknowledged while a majority of everything is sound.
const longestStall = 5 * time.Second

// checkStalls finds the times in which no commit was acknowledged, leaving out declared outages. The busy tenants'
// commits do not count, since their backlog can drain while nothing new gets in.
func (c *checker) checkStalls() {
	times := []time.Time{c.end.Sent}
	for _, r := range c.commits {
		if r.job.Label != "press" && r.answered.Before(c.end.Sent) {
			times = append(times, r.answered)
		}
	}
	for _, fault := range c.byKind[kindFault] {
		for t := fault.Sent; fault.Outage && t.Before(fault.Got); t = t.Add(100 * time.Millisecond) {
			times = append(times, t)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	var longest, slowest time.Duration
	for i := 1; i < len(times); i++ {
		gap := times[i].Sub(times[i-1])
		if longest = max(longest, gap); gap > longestStall {
			c.fail("6 stall", "%s: no commit for %v, under %s", clock(times[i-1]), gap, c.faultsAt(times[i-1], times[i]))
		}
	}
	for _, r := range c.runs {
		if r.receipt != nil {
			slowest = max(slowest, r.answered.Sub(r.sent))
		}
	}
	c.notes = append(c.notes, fmt.Sprintf("longest time without a commit, outages aside: %.1f s; longest wait for a receipt: %.1f s", longest.Seconds(), slowest.Seconds()))
}

func (c *checker) faultsAt(from, to time.Time) string {
	var names []string
	for _, fault := range c.byKind[kindFault] {
		if fault.Sent.Before(to) && fault.Got.After(from) {
			names = append(names, fmt.Sprintf("%s %.60s", fault.Fault, strings.Join(fault.Nodes, ",")))
		}
	}
	return strings.Join(names, "; ")
}
