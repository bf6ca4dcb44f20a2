package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/bench/fairness"
)

// A cause is the circumstance that most likely explains a short window. It is matched, and not traced.
type cause string

const (
	reservingFlood cause = "a flood reserves"
	fullSandboxes  cause = "sandboxes are full"
	hotFile        cause = "a flood rewrites one file"
	recentFault    cause = "a fault"
	fullStores     cause = "stores are slow"
	fullCores      cause = "cores are full"
)

// causes is in the order in which they are tried.
var causes = []cause{reservingFlood, fullSandboxes, hotFile, recentFault, fullStores, fullCores}

// A shortfall is one tenant's worst window in one resource, if that was short.
type shortfall struct {
	fairness.Portion
	cause cause
	// quiet says that the tenant never floods.
	quiet bool
}

func (w *world) shortfalls(verdict *fairness.Verdict) (all []shortfall) {
	for _, portion := range verdict.Shortfalls() {
		from := time.Duration(portion.StartS * float64(time.Second))
		quiet := portion.Tenant != "" && len(w.tenants[number(portion.Tenant)].floods) == 0
		all = append(all, shortfall{portion, w.causeOf(from, from+fairness.Window), quiet})
	}
	return all
}

func (w *world) causeOf(from, to time.Duration) cause {
	seconds := w.seconds[from/time.Second : to/time.Second]
	switch {
	case w.floodsWith(reserving, from-fairness.Window, to): // its backlog outlasts it
		return reservingFlood
	case slices.ContainsFunc(seconds, func(s second) bool { return s.Sandboxes.Running >= w.sandboxes }):
		return fullSandboxes
	case w.floodsWith(hotWriting, from, to) || w.floodsWith(contending, from, to):
		return hotFile
	case w.nearFault(from, to):
		return recentFault
	case slices.ContainsFunc(seconds, func(s second) bool { return s.InWindow >= s.Window }):
		return fullStores
	}
	return fullCores
}

// floodsWith reports whether any tenant floods in some way between two times.
func (m *mix) floodsWith(kind kind, from, to time.Duration) bool {
	for _, t := range m.tenants {
		for i, f := range t.floods {
			ended := i+1 < len(t.floods) && t.floods[i+1].from < from
			if f.kind == kind && f.from < to && !ended {
				return true
			}
		}
	}
	return false
}

// printCauses counts, for each cause, the mixes that are short by it.
func printCauses(reports []*report) {
	fmt.Printf("%-26s %10s %12s %14s\n", "mixes short while", "for anyone", "a quiet one", "and only then")
	for _, c := range causes {
		var anyone, quiet, only int
		for _, r := range reports {
			own := slices.DeleteFunc(slices.Clone(r.shortfalls), func(s shortfall) bool { return s.cause != c })
			tally(&anyone, len(own) > 0)
			tally(&quiet, slices.ContainsFunc(own, func(s shortfall) bool { return s.quiet }))
			tally(&only, len(own) > 0 && len(own) == len(r.shortfalls))
		}
		fmt.Printf("%-26s %10d %12d %14d\n", c, anyone, quiet, only)
	}
}
