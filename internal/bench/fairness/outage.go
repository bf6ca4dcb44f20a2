package fairness

import (
	"cmp"
	"slices"
	"time"
)

// span is the time from one moment up to another.
type span struct{ from, to time.Duration }

// An outage ends with the recovery. Its fault was in force at least until held.
type outage struct {
	span
	held time.Duration
}

// outages are the times for which the clocks of one tenant's runs stand still, in order of their starts.
type outages []outage

func outagesOf(faults []Fault, tenant string) (all outages) {
	for _, f := range faults {
		switch {
		case len(f.Tenants) > 0 && !slices.Contains(f.Tenants, tenant):
		case f.Kind == LeaderLost:
			all = append(all, outage{span: span{f.From, f.From + recovery}})
		case f.Kind == NoMajority:
			all = append(all, outage{span{f.From, max(f.From, f.To) + recovery}, f.HeldUntil})
		}
	}
	slices.SortFunc(all, func(a, b outage) int { return cmp.Compare(a.from, b.from) })
	return all
}

// after returns when a run's clock has advanced by wait from a time.
func (all outages) after(at, wait time.Duration) time.Duration {
	for _, o := range all {
		if at < o.to && at+wait >= o.from {
			at, wait = o.to, wait-max(o.from-at, 0)
		}
	}
	return at + wait
}

// spared reports whether a run met outages, and landed while each was still in force.
func (all outages) spared(r *Run) (spared bool) {
	for _, o := range all {
		if r.Ended < o.from || r.Arrived >= o.to {
			continue
		}
		if r.Outcome != Landed || r.Arrived < o.from || r.Ended >= o.held {
			return false
		}
		spared = true
	}
	return spared
}

// mark sets each tick whose middle is in an outage.
func (all outages) mark(ticks []bool) {
	for _, o := range all {
		for t := tickOf(o.from + tick/2); t < min(tickOf(o.to+tick/2), len(ticks)); t++ {
			ticks[t] = true
		}
	}
}

// waivesMeanPace reports whether a fault lets the cluster's pace vary in the window that starts at a tick.
func waivesMeanPace(faults []Fault, start int) bool {
	from := time.Duration(start) * tick
	return slices.ContainsFunc(faults, func(f Fault) bool {
		return (f.Kind == Slowed || f.Kind == WorkersLost) && f.From < from+Window && f.To >= from
	})
}
