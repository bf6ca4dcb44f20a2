package world

import (
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

// A task is straight-line code that waits for events. Only one task or event runs at a time.
type task struct {
	machine *Machine
	life    int
	next    func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
	waits   int
}

var errKilled = errors.New("the task's process was killed")

// Spawn starts a task in the current life. Only tasks may call Await and Sleep.
func (m *Machine) Spawn(body func()) {
	t := &task{machine: m, life: m.life}
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != any(errKilled) {
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
			}
		}()
		t.yield = yield
		body()
		m.tasks = slices.DeleteFunc(m.tasks, func(other *task) bool { return other == t })
	})
	m.tasks = append(m.tasks, t)
	m.After(0, t.resume)
}

func (t *task) resume() {
	t.machine.world.running = t
	t.next()
}

func (t *task) end() {
	t.machine.world.running = t
	t.stop()
}

// Await suspends the running task until something calls the function given to begin, or until the timeout.
// If its process is killed meanwhile, Await unwinds the task instead of returning.
func (w *World) Await(timeout time.Duration, begin func(wake func())) {
	t := w.running
	if t.life != t.machine.life {
		panic(errKilled)
	}
	t.waits++
	wait := t.waits
	wake := func() {
		t.machine.run(t.life, func() {
			if t.waits == wait {
				t.waits++
				t.resume()
			}
		})
	}
	w.After(timeout, wake)
	begin(func() { w.After(0, wake) })
	if !t.yield(struct{}{}) {
		panic(errKilled)
	}
}

// Sleep suspends the running task for a while.
func (w *World) Sleep(duration time.Duration) { w.Await(duration, func(func()) {}) }

// NewLock returns a lock that a task may hold while it waits.
func (w *World) NewLock() sync.Locker { return &lock{world: w} }

type lock struct {
	world   *World
	held    bool
	waiting []func()
}

func (l *lock) Lock() {
	for l.held {
		l.world.Await(time.Hour, func(wake func()) { l.waiting = append(l.waiting, wake) })
	}
	l.held = true
}

func (l *lock) Unlock() {
	for _, wake := range l.waiting {
		wake()
	}
	l.held, l.waiting = false, nil
}
