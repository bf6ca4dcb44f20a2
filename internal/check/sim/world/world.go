// Package world is a make-believe data centre: machines, a network, disks and clocks, all driven by one seed.
//
// Everything happens on one thread, in the order of an event queue, so a seed replays exactly.
package world

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"time"
)

// epoch is what a correct clock shows when the world begins.
var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// World holds the time, the randomness and the events to come.
type World struct {
	*rand.Rand
	Network Network

	now       time.Duration
	events    eventQueue
	scheduled uint64
	digest    hash.Hash64
	story     io.Writer
	machines  []*Machine
	running   *task // the last to be resumed
}

// New returns an empty world. If story is not nil, the world's notes are written there.
func New(seed uint64, story io.Writer) *World {
	return &World{Rand: rand.New(rand.NewPCG(seed, 1)), digest: fnv.New64a(), story: story, Network: Network{Delay: time.Millisecond}}
}

// Close ends every process, and so frees its tasks.
func (w *World) Close() {
	for _, machine := range w.machines {
		machine.Kill()
	}
	w.Run(0)
}

// Elapsed returns the true time since the world began.
func (w *World) Elapsed() time.Duration { return w.now }

// After schedules an event.
func (w *World) After(delay time.Duration, event func()) {
	w.scheduled++
	heap.Push(&w.events, scheduled{w.now + delay, w.scheduled, event})
}

// Run lets time pass.
func (w *World) Run(duration time.Duration) {
	w.RunUntil(duration, func() bool { return false })
}

// RunUntil lets time pass until a condition holds, and reports whether it did within the limit.
func (w *World) RunUntil(limit time.Duration, condition func() bool) bool {
	end := w.now + limit
	for !condition() {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		next := heap.Pop(&w.events).(scheduled)
		w.now = next.at
		next.event()
	}
	return true
}

// Between returns a random duration from low to high.
func (w *World) Between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Int64N(int64(high-low)+1))
}

// Chance returns true with the given probability.
func (w *World) Chance(probability float64) bool { return w.Float64() < probability }

// Pick returns a random one of the choices.
func Pick[T any](w *World, choices ...T) T { return choices[w.IntN(len(choices))] }

// Note adds a line to the story and to the digest.
func (w *World) Note(format string, values ...any) {
	line := fmt.Sprintf("%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, values...))
	_, _ = io.WriteString(w.digest, line) // never fails
	if w.story != nil {
		_, _ = io.WriteString(w.story, line) // the story is only for people
	}
}

// Digest sums up the notes and the number of events so far. Two runs that differ almost surely differ here.
func (w *World) Digest() uint64 { return w.digest.Sum64() ^ w.scheduled }

type scheduled struct {
	at    time.Duration
	order uint64
	event func()
}

type eventQueue []scheduled

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}
func (q *eventQueue) Push(x any) { *q = append(*q, x.(scheduled)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
