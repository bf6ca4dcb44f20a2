package admission

import "time"

// The window
//
// Whichever resource saturates, busy runs stay busy for longer, so a window of them slows starts to that resource's
// pace, and no capacity has to be known. But the windows of all workers together can bury slow stores or a slow
// leader in calls, whose reads then go stale. So the window shrinks while the cluster answers slowly, until it
// answers about as fast as it does with almost nothing to do.
//
// A run that sleeps does most of its work when it wakes, long after the window let it in. Seats alone then start too
// many while few are awake, and none while those wake together. So runs never start much faster than the cores
// could serve them. Something else may be slower, so once woken runs crowd the window, and for as long as there is a
// backlog, sleepers start at about the rate at which runs end.

const (
	// The window has between fewestSeats and seatsPerCore. A busy run mostly waits for other nodes, and that
	// takes no less time on a small worker, so each counts as having fewestCores.
	fewestSeats, seatsPerCore, fewestCores = 12, 24, 8
	// A full window holds windowWork for each core, and no more than computingPerCore runs stay busy for long on one.
	windowWork, computingPerCore = 72 * time.Millisecond, 8
	// Busy runs, in the window or not, may come to this many windows, or to the largest one.
	overrun = 4
	// A run that stays busy for longTicks leaves the window to others. One that is idle for as long is a sleeper.
	longTicks = 10
	// Calls may take slowCall, or quickCall while a tenant within its share runs beside a backlog.
	slowCall, quickCall = 80 * time.Millisecond, 20 * time.Millisecond
	// They may always take this many times as long as with the fewest seats.
	slower = 1.5
	// gain is how far an estimate, or the window, moves in one step.
	gain = 1.0 / 16
	// Usual rates are means over usualTicks.
	usualTicks = 60
	// Paced sleepers start at between these times the rate at which runs end, as the window goes from crowded to empty.
	leastPace, mostPace = 0.9, 1.2
	// However few end, this many may start in a tick.
	slowestPace = 0.5
	// Runs may start at fullPace times what the cores can do, and burstTicks ahead of that.
	fullPace, burstTicks = 1.1, 5
)

type window struct {
	size, most float64
	seated     int
	seatedAt   [longTicks]int // by the tick at which they became busy
	asking     int            // seats of runs that the leader has yet to accept. They keep them, however long that takes
	woken      int            // seats of runs that are busy again after being idle

	latency, unloaded float64 // of calls: lately, and with the fewest seats
	answered          bool    // a call, in this tick
	hurried           int     // ticks for which a tenant within its share counts as present

	// time is the CPU time that runs may start with, and tickTime what a tick adds.
	time, tickTime float64

	paced        bool
	budget       float64 // sleepers that may start
	load         float64 // seated over size, lately
	silent       int     // ticks since a run ended
	ended, usual float64 // runs, in this tick and in the usual one
}

func newWindow(cores int) window {
	most := float64(seatsPerCore * max(cores, fewestCores))
	tickTime := fullPace * float64(cores) * float64(TickInterval)
	return window{size: most, most: most, time: burstTicks * tickTime, tickTime: tickTime}
}

// hasSeat reports whether there is a seat for a tenant, given those that it holds and its part of all weights.
// Others' runs may keep theirs for long, waiting for something that this tenant does not need, so it can always have its part.
func (w *window) hasSeat(held int, part float64) bool {
	seated := w.seated
	if w.paced {
		seated -= w.woken
	}
	return float64(max(seated, w.asking)) < w.size || float64(held) < part*w.size
}

// hasTime reports whether the cores can take a queue's next run, whenever it comes to need them.
func (w *window) hasTime(q *queue) bool {
	return w.time > 0 && (!w.paced || w.budget > 0 || q.sleeping < gain)
}

// observe takes the latency of a run's slowest small call, and whether its tenant is within its share.
func (w *window) observe(latency time.Duration, within bool) {
	w.latency += gain * (float64(latency) - w.latency)
	if w.answered = true; within {
		w.hurried = usualTicks
	}
}

func (w *window) tick(now, busy int, backlog, shared bool) {
	w.seated -= w.seatedAt[now%longTicks]
	w.seatedAt[now%longTicks] = 0
	w.resize(backlog && shared)
	w.time = min(max(w.time, -burstTicks*w.tickTime)+w.tickTime, burstTicks*w.tickTime)
	w.pace(busy, backlog)
}

func (w *window) resize(contested bool) {
	target := slowCall
	if w.hurried = max(w.hurried-1, 0); w.hurried > 0 && contested {
		target = quickCall
	}
	if !w.answered { // as time passes, the last calls say less
		w.latency -= w.latency / usualTicks
	} else if w.size < 2*fewestSeats || w.latency < w.unloaded {
		w.unloaded += gain * (w.latency - w.unloaded)
	}
	room := 1 - w.latency/max(float64(target), slower*w.unloaded)
	if w.answered || room > 0 {
		w.size = min(max(w.size*(1+gain*max(room, -1)), fewestSeats), w.most)
	}
	w.answered = false
}

func (w *window) pace(busy int, backlog bool) {
	// A stall says nothing of capacity. The runs that it holds stay busy after they have left their seats.
	if w.silent++; w.ended > 0 {
		w.silent = 0
	}
	if w.silent < longTicks || float64(busy) < w.size {
		w.usual += (w.ended - w.usual) / usualTicks
		w.load += gain * (float64(w.seated)/w.size - w.load)
	}
	w.paced = backlog && (w.paced || float64(w.woken) > w.size)
	allowed := max(w.usual*(leastPace+(mostPace-leastPace)/(1+w.load)), slowestPace)
	w.budget, w.ended = min(max(w.budget, -1)+allowed, longTicks*allowed), 0
}
