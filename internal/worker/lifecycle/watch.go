package lifecycle

import (
	"errors"
	"math"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

const (
	// A watch looks at its attempt after half of the attempt's age, from two beats up to longestLook.
	// A worker's watches fall on a common beat, and so share their wake-ups and packets.
	watchBeat, longestLook = 200 * time.Millisecond, 4 * time.Second
	shortestLook           = 10 * time.Millisecond
	// An attempt that has subscribed to invalidations polls this seldom, in case one was lost.
	subscribedPolls = 15 * time.Second
)

// Invalidations tells a worker's attempts that a poll would bring news.
type Invalidations interface {
	// Subscribe replaces a run's subscription, and reports whether it could. invalidated is called once at most, and does not block.
	Subscribe(serial, since uint64, read []keys.Key, invalidated func()) bool
	Cancel(serial uint64)
}

// A watch enforces an attempt's time limit, and learns of conflicts and kills while the agent works.
type watch struct {
	session *session

	mu      sync.Mutex
	used    time.Duration // before the current stretch
	since   time.Time     // when the current stretch began
	pauses  int
	calls   int // those of the pauses through which the agent works on
	looking bool
	ended   bool
	stop    func() bool
	renewal renewal

	protected   uint32 // the last attempt that asked to hold its reads
	polled      time.Time
	serial      uint64 // that the subscription is for
	subscribed  int    // how many reads the subscription covers
	invalidated bool   // or it could not subscribe. It then polls at each look
}

func (w *watch) start(s *session) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.session, w.since = s, s.host.Clock.Now()
	w.polled, w.subscribed, w.invalidated = w.since, -1, s.host.Invalidations == nil
	w.arm()
}

// arm schedules the next tick. While the watch is paused, that may be too soon, which does no harm.
func (w *watch) arm() {
	host, used := w.session.host, w.elapsedLocked()
	interval := onBeat(host.Name, host.Clock.Now(), min(max(used/2, 2*watchBeat), longestLook))
	w.stop = host.Clock.AfterFunc(min(interval, max(min(w.deadline(), w.protectAt())-used, shortestLook)), w.tick)
}

// protectAt returns the age at which the attempt is to hold what it has read.
// An open branch never is: its caller may be away for as long as the time limit, and writers would wait.
// Nor is an agent that will keep its work: a stale read costs it little.
func (w *watch) protectAt() time.Duration {
	s, attempt := w.session, w.session.attempt.Load()
	needless := !s.optimized() || s.spec.Open || s.willRepair.Load() || s.checksLightly()
	if attempt.ProtectAfterMs == 0 || w.protected == attempt.Attempt || w.pauses > 0 || needless {
		return math.MaxInt64
	}
	return time.Duration(attempt.ProtectAfterMs) * time.Millisecond
}

// onBeat shortens a wait so that it ends on a worker's beat. Workers are out of step, or all their calls would come at once.
func onBeat(worker string, now time.Time, wait time.Duration) time.Duration {
	phase := xxhash.Sum64String(worker) % uint64(watchBeat)
	return wait - time.Duration((uint64(now.Add(wait).UnixNano())+phase)%uint64(watchBeat))
}

func (w *watch) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ended = true
	w.stop()
	if w.subscribed >= 0 {
		w.session.host.Invalidations.Cancel(w.serial)
	}
}

// invalidate brings the next tick forward.
func (w *watch) invalidate() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.invalidated = true; w.stop() {
		w.stop = w.session.host.Clock.AfterFunc(0, w.tick)
	}
}

// renew has the attempt subscribe again, once the branch has moved past whatever invalidated it.
func (w *watch) renew() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.invalidated && w.session.host.Invalidations != nil {
		w.invalidated, w.subscribed = false, staleSubscription
	}
}

// staleSubscription is a count of reads that no branch has.
const staleSubscription = math.MaxInt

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

// call is pause for a call that the agent can make as often as it likes, while its sandbox runs on.
// The time counts after all, unless the call was kept waiting for so long.
func (w *watch) call(wait time.Duration) (done func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	clock := w.session.host.Clock
	began := clock.Now()
	w.used, w.pauses, w.calls = w.elapsedLocked(), w.pauses+1, w.calls+1
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.since = clock.Now()
		if took := w.since.Sub(began); took < wait && w.pauses == w.calls {
			w.used += took
		}
		w.pauses, w.calls = w.pauses-1, w.calls-1
	}
}

// paused returns a watch that goes on from this one's time, once it is started and resumed.
func (w *watch) paused() watch {
	w.mu.Lock()
	defer w.mu.Unlock()
	return watch{used: w.elapsedLocked(), pauses: 1, renewal: w.renewal}
}

// takeOver goes on, once it is resumed, from a check's watch that had come to this age. That one had the run's subscription.
func (w *watch) takeOver(age time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.used = max(w.used, age); w.subscribed >= 0 {
		w.subscribed = staleSubscription
	}
}

// restart starts the next attempt's clock.
func (w *watch) restart() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used, w.since, w.renewal.at = 0, w.session.host.Clock.Now(), 0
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
	working := !w.ended && w.pauses == w.calls
	expired := working && w.elapsedLocked() >= w.deadline()
	if working && !expired {
		w.logRenewal()
	}
	look := running && !expired && !w.looking
	w.looking = w.looking || look
	now := s.host.Clock.Now()
	protect := look && w.elapsedLocked() >= w.protectAt()
	if protect {
		w.protected = s.attempt.Load().Attempt
	}
	invalidated := w.invalidated
	poll := look && (invalidated || now.Sub(w.polled) >= subscribedPolls)
	if poll {
		w.polled = now
	}
	if !w.ended && !expired {
		w.arm()
	}
	w.mu.Unlock()

	if protect {
		s.branch.Protect()
	}
	switch {
	case expired:
		s.stop(w.timeoutEnding())
	case poll && invalidated && s.host.Invalidations != nil:
		w.pollAndRenew()
	case poll:
		s.poll()
	case look:
		w.subscribe()
	}
	if look {
		w.mu.Lock()
		w.looking = false
		w.mu.Unlock()
	}
}

// pollAndRenew follows an invalidation. If the branch moves, that was a false one, and the attempt need not go on polling.
func (w *watch) pollAndRenew() {
	s := w.session
	before := s.branch.Version()
	if s.poll(); s.branch.Version() > before {
		w.renew()
		w.subscribe()
	}
}

// subscribe covers what the attempt has read, if that is more than before.
func (w *watch) subscribe() {
	s := w.session
	since, served, reads := uint64(0), []keys.Key(nil), 0
	if s.optimized() {
		since, served, reads = s.branch.Served(w.subscribed)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if reads != w.subscribed && !w.ended {
		if w.subscribed >= 0 && w.serial != s.serial() {
			s.host.Invalidations.Cancel(w.serial)
		}
		w.subscribed, w.serial = reads, s.serial()
		w.invalidated = !s.host.Invalidations.Subscribe(w.serial, since, served, w.invalidate) || w.invalidated
	}
}

// poll stops the agent if its run has been killed, or if its attempt is doomed.
func (s *session) poll() {
	attempt := s.attempt.Load()
	if s.optimized() || attempt.Reserving {
		s.branch.Check()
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
