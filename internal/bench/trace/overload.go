package trace

import "cmp"

// Overload names the scenario in which tidewater's runs come faster than the cluster can land them, for a while.
const Overload = "overload"

// OverloadPhases returns when an overload begins and ends. By default it comes after 20 s, and lasts a minute.
func OverloadPhases(durationMs int64) (fromMs, toMs int64) { return durationMs / 7, 4 * durationMs / 7 }

// Capacity returns the runs a second that an overload's cluster is said to land.
func (o *Options) Capacity() float64 { return o.rate(tidewaterRate) }

// overload offers half of the capacity before and after.
func overload(o Options) *Generator {
	g := tidewater(o)
	fromMs, toMs := OverloadPhases(g.header.DurationMs)
	g.rate = func(atMs int64) float64 {
		if atMs < fromMs || atMs >= toMs {
			return o.Capacity() / 2
		}
		return cmp.Or(o.Flood, 2) * o.Capacity()
	}
	return g
}
