package reservation

import (
	"cmp"
	"container/heap"
)

// Ready returns an owner whose obstacle has gone, or nil. Commits come first, and then the oldest.
func (t *Table) Ready() *Owner {
	for len(t.ready) > 0 {
		next := heap.Pop(&t.ready).(wakeup)
		if w := next.owner.wait; w != nil && w.ready && w.precedence() == next.precedence {
			w.ready = false
			return next.owner
		}
	}
	return nil
}

// precedence puts a batch that has started before other starts, or a line of older writers would keep it waiting.
func (w *wait) precedence() int {
	switch {
	case w.purpose != Start || w.goesFirst:
		return int(w.purpose)
	case w.admitted:
		return -1
	}
	return -2
}

// A wakeup is void if its owner has asked again or left since.
type wakeup struct {
	owner      *Owner
	precedence int
}

// A readyQueue is a heap, since taking one of thousands of ready owners often wakes another.
type readyQueue []wakeup

func (q *readyQueue) add(o *Owner) { heap.Push(q, wakeup{o, o.wait.precedence()}) }

func (q readyQueue) Len() int      { return len(q) }
func (q readyQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

func (q readyQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[j].precedence, q[i].precedence), cmp.Compare(q[i].owner.Serial, q[j].owner.Serial)) < 0
}

func (q *readyQueue) Push(w any) { *q = append(*q, w.(wakeup)) }

func (q *readyQueue) Pop() any {
	end := len(*q) - 1
	last := (*q)[end]
	(*q)[end] = wakeup{}
	*q = (*q)[:end]
	return last
}
