package worker

import (
	"sync"
	"time"
)

// Stranded runs
//
// A fault can strand new runs at their clients while the worker itself is in contact. A client takes three seconds to
// give up on a silent gateway, and after an outage it is back a second or two later than the worker. A flood's backlog is
// here already, and would take every slot meanwhile. So at those times, and no others, a backlog waits while the
// other tenants want much less than they usually run.

const (
	// Runs may be stranded while a gateway has left a probe unanswered for between these times.
	strandedAfter, strandedUntil = isolatedAfter, 3500 * time.Millisecond
	// What a tenant usually runs is a mean over this many probes, which is forgotten below leastUsual.
	usualProbes, leastUsual = 30, 0.01
	// A backlog waits while this part of all that usually runs is missing.
	missingPart = 1.0 / 3
	// A gateway that is only slow may look silent again and again. So a backlog waits for longestKept at most, and earns
	// that back in keptRecovery times as long.
	longestKept, keptRecovery = 4 * time.Second, 4
)

// stranding judges when new runs may be stranded. Only heard may be called concurrently.
type stranding struct {
	next      int           // the gateway to ask
	returning time.Duration // for how much longer, after an isolation

	mutex   sync.Mutex
	unheard map[string]time.Duration // since a gateway was first asked in vain
}

// ask returns the gateway whose turn it is to be probed.
func (s *stranding) ask(gateways []string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unheard == nil {
		s.unheard = map[string]time.Duration{}
	}
	s.next++
	address := gateways[s.next%len(gateways)]
	if _, asked := s.unheard[address]; !asked {
		s.unheard[address] = 0
	}
	return address
}

func (s *stranding) heard(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.unheard, address)
}

// tick passes one probeEvery, and reports whether runs may be stranded.
func (s *stranding) tick(isolated bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.returning = max(s.returning-probeEvery, 0); isolated {
		s.returning = returnTime
	}
	stranded := s.returning > 0
	for address, silence := range s.unheard {
		silence += probeEvery
		s.unheard[address] = silence
		stranded = stranded || silence >= strandedAfter && silence < strandedUntil
	}
	return stranded
}

// await is called each probeEvery. It says whether runs may be stranded, and if not, learns what each tenant usually runs.
func (s *slots) await(stranded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.keptForStranded() && !s.held {
		s.kept += probeEvery
	} else {
		s.kept = max(s.kept-probeEvery/keptRecovery, 0)
	}
	was := s.awaiting
	if s.awaiting = stranded && !s.fifo && s.kept < longestKept; was {
		s.dispatchAll()
	}
	if s.awaiting {
		return
	}
	for name, usual := range s.usual {
		if s.usual[name] = usual - usual/usualProbes; usual < leastUsual {
			delete(s.usual, name)
		}
	}
	for name, user := range s.active {
		if user.running > 0 {
			s.usual[name] += float64(user.running) / usualProbes
		}
	}
}

// contested reports whether attempts wait, on a worker that several tenants have lately used.
func (s *slots) contested() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queue.Len() > 0 && len(s.usual) > 1
}

// keptForStranded reports whether a backlog must wait for other tenants' runs.
func (s *slots) keptForStranded() bool {
	if !s.awaiting {
		return false
	}
	var all, missing float64
	for name, usual := range s.usual {
		all += usual
		if user := s.active[name]; user != nil {
			usual -= float64(user.running + user.pending)
		}
		missing += max(usual, 0)
	}
	return missing > missingPart*all
}
