package worker

import (
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
)

// A sandbox is first sampled after firstSample. The wait then doubles, up to rarestSample.
const firstSample, rarestSample = 20 * time.Millisecond, time.Second

// lightSample is the wait for a light tenant's sandbox that sleeps and has stopped growing. It does not apply while
// runs wait to start, since admission paces those by the sleepers that wake. See journal/cost-of-a-run.md.
const lightSample = 2 * time.Second

// A sampler tells admission whether a sandbox computes or sleeps, and how much memory it holds.
type sampler struct {
	admission *admission.Ticket

	mutex         sync.Mutex
	timer         *time.Timer
	asleep, ended bool
}

func (s *sampler) start(probe sandbox.Probe) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wait, before := firstSample, int64(0)
	s.timer = time.AfterFunc(wait, func() {
		threads, bytes := probe.Runnable(), probe.HeldBytes()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.ended {
			return
		}
		// One that is runnable may have had no core, so it has longer to show that it grows.
		grown := bytes <= before+before/8 && (threads == 0 || wait >= rarestSample)
		s.admission.Holds(bytes, grown) // first, since a run that sleeps lets another start
		before = bytes
		s.note(threads == 0)
		s.admission.Computing(threads)
		wait = nextSample(wait, grown && threads == 0 && s.admission.Light() && !s.admission.Contended())
		s.timer.Reset(wait)
	})
}

func nextSample(wait time.Duration, lightSleeper bool) time.Duration {
	if lightSleeper {
		return lightSample
	}
	return min(2*wait, rarestSample)
}

func (s *sampler) note(asleep bool) {
	if asleep && !s.asleep {
		s.admission.Idle()
	} else if s.asleep && !asleep {
		s.admission.Busy()
	}
	s.asleep = asleep
}

func (s *sampler) end() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ended = true
	if s.timer != nil {
		s.timer.Stop()
	}
	s.note(false)
	s.admission.Computing(0)
}
