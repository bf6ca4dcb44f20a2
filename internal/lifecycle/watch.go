package lifecycle

import (
	"errors"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/script"
)

// A running attempt asks the sequencer for news this often: seldom enough to cost little, and
// at most a small part of its age, so that a doomed attempt wastes little.
const (
	minPollInterval = time.Second
	maxPollInterval = 4 * time.Second
	// A worker's polls fall on a common beat, and so share their wake-ups and packets, which are most of their cost.
	pollBeat = 500 * time.Millisecond
)

// A watch enforces an attempt's time limit, and polls the sequencer while the agent works.
type watch struct {
	session *session

	mu      sync.Mutex
	used    time.Duration // before the current stretch
	since   time.Time     // when the current stretch began
	pauses  int
	polling bool
	ended   bool
	stop    func() bool
}

func (w *watch) start(s *session) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.session, w.since = s, s.host.Clock.Now()
	w.arm()
}

// arm schedules the next tick. While the watch is paused, that may be too soon, which does no harm.
func (w *watch) arm() {
	host, used := w.session.host, w.elapsedLocked()
	interval := onBeat(host.Name, host.Clock.Now(), min(max(used/8, minPollInterval), maxPollInterval))
	w.stop = host.Clock.AfterFunc(min(interval, max(w.session.timeLimit()-used, 10*time.Millisecond)), w.tick)
}

// onBeat shortens a wait so that it ends on a worker's beat. Workers are out of step, or the leader would get all polls at once.
func onBeat(worker string, now time.Time, wait time.Duration) time.Duration {
	phase := xxhash.Sum64String(worker) % uint64(pollBeat)
	return wait - time.Duration((uint64(now.Add(wait).UnixNano())+phase)%uint64(pollBeat))
}

func (w *watch) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ended = true
	w.stop()
}

// pause stops the clock until resume is called. Pauses may overlap.
func (w *watch) pause() (resume func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used = w.elapsedLocked()
	w.pauses++
	return w.resume
}

func (w *watch) resume() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pauses--; w.pauses == 0 {
		w.since = w.session.host.Clock.Now()
	}
}

// paused returns a watch that goes on from this one's time, once it is started and resumed.
func (w *watch) paused() watch {
	w.mu.Lock()
	defer w.mu.Unlock()
	return watch{used: w.elapsedLocked(), pauses: 1}
}

// restart starts the next attempt's clock.
func (w *watch) restart() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used, w.since = 0, w.session.host.Clock.Now()
}

func (w *watch) elapsedLocked() time.Duration {
	if w.pauses > 0 {
		return w.used
	}
	return w.used + w.session.host.Clock.Now().Sub(w.since)
}

func (w *watch) tick() {
	s := w.session
	w.mu.Lock()
	running := !w.ended && w.pauses == 0
	expired := running && w.elapsedLocked() >= s.timeLimit()
	poll := running && !expired && !w.polling
	w.polling = w.polling || poll
	if !w.ended && !expired {
		w.arm()
	}
	w.mu.Unlock()

	if expired {
		s.stop(timedOut(s.timeLimit()))
	}
	if poll {
		s.poll()
		w.mu.Lock()
		w.polling = false
		w.mu.Unlock()
	}
}

// poll stops the agent if its run has been killed, or if its attempt is doomed.
func (s *session) poll() {
	attempt := s.attempt.Load()
	if s.optimized() || attempt.Reserving {
		s.branch.Refresh()
		return
	}
	_, err := s.call(s.ctx, &pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Since: attempt.head}}})
	if _, ended := errors.AsType[*over](err); ended {
		s.stop(err)
	}
}

// meteredClock counts the CPU time that an inline script burns.
type meteredClock struct {
	script.Clock
	tally *tally
}

func (c meteredClock) Burn(d time.Duration) error {
	err := c.Clock.Burn(d)
	if err == nil {
		c.tally.cpu.Add(int64(d))
	}
	return err
}
