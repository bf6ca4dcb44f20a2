package admission

import "time"

// The window
//
// The window is congestion control for the gates. It shrinks while the cluster answers slowly, until the cluster answers
// about as fast as it does with almost nothing to do. No capacity has to be known.

const (
	// The window is between smallestWindow and windowPerCore. A run inside a gate mostly waits for other nodes, and that
	// takes no less time on a small worker, so each counts as having fewestCores.
	smallestWindow, windowPerCore, fewestCores = 12, 24, 8
	// Calls may take slowCall, or quickCall while a tenant that does not queue runs beside a backlog.
	slowCall, quickCall = 80 * time.Millisecond, 20 * time.Millisecond
	// They may always take this many times as long as with the smallest window.
	slower = 1.5
)

type window struct {
	size, most        float64
	latency, unloaded float64 // of calls: lately, and with the smallest window
	answered          bool    // a call, in this tick
	quietTicks        int     // for which a tenant that does not queue counts as present
}

func newWindow(cores int) window {
	most := float64(windowPerCore * max(cores, fewestCores))
	return window{size: most, most: most}
}

// observe takes the latency of a run's slowest small call, and whether the run went without queueing.
func (w *window) observe(latency time.Duration, quiet bool) {
	w.latency += gain * (float64(latency) - w.latency)
	if w.answered = true; quiet {
		w.quietTicks = usualTicks
	}
}

// resize is called at each tick. It takes whether one of several tenants has a backlog.
func (w *window) resize(contested bool) {
	target := slowCall
	if w.quietTicks = max(w.quietTicks-1, 0); w.quietTicks > 0 && contested {
		target = quickCall
	}
	if !w.answered { // as time passes, the last calls say less
		w.latency -= w.latency / usualTicks
	} else if w.size < 2*smallestWindow || w.latency < w.unloaded {
		// Other workers may be what loads the cluster, so calls that outlast a lease are never taken for usual.
		w.unloaded += gain * (min(w.latency, float64(leaseTicks*TickInterval)) - w.unloaded)
	}
	room := 1 - w.latency/max(float64(target), slower*w.unloaded)
	if w.answered || room > 0 {
		w.size = min(max(w.size*(1+gain*max(room, -1)), smallestWindow), w.most)
	}
	w.answered = false
}
