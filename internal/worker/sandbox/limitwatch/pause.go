package limitwatch

import (
	"errors"
	"maps"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A thread has one tracer, so a watched sandbox is paused here, and not by package freeze. The promises are the same.

const (
	firstPatience = time.Second
	quickPatience = 4 * firstPatience
	sweepEvery    = 100 * time.Microsecond
)

var errImpatient = errors.New("some threads have not stopped")

type pause struct {
	patience time.Duration
	still    chan bool
	over     chan struct{}
}

// During calls do while no thread is running, or inside a system call.
func (w *Watch) During(do func()) error {
	for patience := firstPatience; w.try(patience, do) != nil; {
		patience *= 2 // one may have been waiting in the kernel for another that had stopped
	}
	return nil
}

// IfQuick is During, but it fails if the threads take seconds to stop.
func (w *Watch) IfQuick(do func()) error { return w.try(quickPatience, do) }

func (w *Watch) try(patience time.Duration, do func()) error {
	w.pausing.Lock()
	defer w.pausing.Unlock()
	p := &pause{patience: patience, still: make(chan bool), over: make(chan struct{})}
	defer close(p.over)
	select {
	case w.pauses <- p:
		w.wake()
	case <-w.ended:
	}
	select {
	case still := <-p.still:
		if !still {
			return errImpatient
		}
	case <-w.ended:
	}
	do()
	return nil
}

// serveHolds settles the doubted refusals, and makes the pauses that have been asked for.
func (t *tracer) serveHolds() {
	for {
		if len(t.doubted) > 0 {
			held := maps.Clone(t.doubted)
			t.hold(held, quickPatience)
			t.confirming = true
			t.release(held)
			t.confirming = false
		}
		select {
		case p := <-t.pauses:
			held := map[int]stop{}
			p.still <- t.hold(held, p.patience)
			<-p.over
			t.release(held)
		default:
			return
		}
	}
}

// hold adds threads to held as they stop, and reports whether all have. One that is exiting goes on, since an exec may be waiting for it.
func (t *tracer) hold(held map[int]stop, patience time.Duration) (still bool) {
	t.interruptAll()
	for deadline := time.Now().Add(patience); !still && time.Now().Before(deadline); {
		stops, _ := collect(nil, unix.WNOHANG)
		for _, s := range stops {
			if held[s.tid] = s; !s.status.Stopped() || s.event() == unix.PTRACE_EVENT_EXIT {
				delete(held, s.tid)
				t.handle(s)
			}
		}
		if still = len(stops) == 0 && t.areStill(held); !still {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(sweepEvery.Nanoseconds())), nil) // a signal only makes it shorter
		}
	}
	return still
}

func (t *tracer) release(held map[int]stop) {
	for _, s := range held {
		t.handle(s)
	}
}

// areStill need not know of a new thread, which stops before it runs.
func (t *tracer) areStill(held map[int]stop) bool {
	for tid, thread := range t.threads {
		if _, isHeld := held[tid]; isHeld || thread.vforking {
			continue
		}
		if state := statusOf(tid, "State"); state != "" && !strings.HasPrefix(state, "Z") {
			return false
		}
	}
	return true
}
