package world

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/base/tasks"
)

// Runtime returns one whose tasks belong to the machine's current life. Its clock is monotonic, so it has no skew.
func (m *Machine) Runtime() tasks.Runtime { return tasks.Runtime{Simulator: process{m, m.Alive()}} }

// A process implements tasks.Simulator for one life. The tasks of one that was killed may still call it as they unwind.
type process struct {
	machine *Machine
	alive   func() bool
}

func (p process) Go(body func()) {
	if p.alive() {
		p.machine.Spawn(body)
	}
}

func (p process) Now() time.Time                      { return epoch.Add(p.machine.world.now) }
func (p process) After(delay time.Duration, f func()) { p.machine.After(delay, f) }
func (p process) Uint64() uint64                      { return p.machine.world.Uint64() }

func (p process) Await(ready func() bool) {
	if !p.alive() {
		panic(errKilled)
	}
	if ready() {
		return
	}
	t := p.machine.world.running
	p.machine.waiters = append(p.machine.waiters, waiter{t, ready})
	if !t.yield(struct{}{}) {
		panic(errKilled)
	}
}

// A waiter is a task that goes on as soon as it is ready.
type waiter struct {
	task  *task
	ready func() bool
}

// resumeReady runs waiters until none is ready.
func (m *Machine) resumeReady() {
	for i := 0; i < len(m.waiters) && !m.paused; i++ {
		if w := m.waiters[i]; w.ready() {
			m.waiters = slices.Delete(m.waiters, i, i+1)
			w.task.resume()
			i = -1
		}
	}
}
