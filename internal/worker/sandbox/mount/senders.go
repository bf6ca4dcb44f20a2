package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/goruntime"
)

const (
	// maxSenders is how many goroutines may write one connection's replies besides its server.
	maxSenders = 3
	// Another is started each time that the server has found backlogToStart requests waiting, one after the other.
	backlogToStart = 16
)

// senderPlaces bounds the senders of all connections, which leaves most processors to the rest of the worker.
var senderPlaces = make(chan struct{}, goruntime.Cores*3/8)

// A reply is all that the kernel is sent for one request.
type reply struct {
	// push, if it has a header, is a notification that must arrive first.
	push parts
	// message's first part is what go-fuse encoded. No other changes before it is sent.
	message parts
	// sent is set if the handler has replied by itself.
	sent bool
}

func (r *reply) send(device int) {
	if r.push[0] != nil {
		sendParts(device, r.push)
	}
	sendParts(device, r.message)
}

// senders write replies while the server decides the next ones.
//
// Waking a program and filling its pages take several times as long as the handler. So the threads of a parallel program
// would queue for one server. The server still reads and handles every request in order. To the kernel, a reply that a
// sender writes late is like one whose program was slow to wake.
//
// Only the holder of the connection's lock calls its methods, and must flush before giving up the lock or the device.
type senders struct {
	charge  func(time.Duration)
	queue   chan queuedReply
	unsent  sync.WaitGroup
	running atomic.Int32
	// backlog counts the replies since the device last had no request.
	backlog int
}

type queuedReply struct {
	reply
	device int
}

// send writes a reply, or leaves it to a sender if requests are waiting.
func (s *senders) send(device int, r reply) {
	s.backlog++
	if s.backlog > 1 && len(s.queue) < int(s.running.Load()) {
		r.message[0] = slices.Clone(r.message[0])
		s.unsent.Add(1)
		s.queue <- queuedReply{r, device}
		return
	}
	if s.backlog >= backlogToStart {
		s.start()
	}
	r.send(device)
	s.sendQueued() // a sender may have stopped just before it was given one
}

func (s *senders) start() {
	if s.running.Load() == maxSenders {
		return
	}
	select {
	case senderPlaces <- struct{}{}:
	default:
		return
	}
	if s.queue == nil {
		s.queue = make(chan queuedReply, maxSenders)
	}
	s.backlog = 1
	s.running.Add(1)
	go s.run()
}

// run sends replies until none has come for pollFor.
func (s *senders) run() {
	started := time.Now()
	for last := started; time.Since(last) < pollFor; {
		if s.sendQueued() {
			last = time.Now()
		}
	}
	s.running.Add(-1)
	<-senderPlaces
	s.charge(time.Since(started))
}

// sendQueued writes one reply, and reports whether there was any.
func (s *senders) sendQueued() bool {
	select {
	case next := <-s.queue:
		next.send(next.device)
		s.unsent.Done()
		return true
	default:
		return false
	}
}

// caughtUp is called when the device has no request.
func (s *senders) caughtUp() {
	s.backlog = 0
	s.sendQueued()
}

// flush returns once every reply has been written.
func (s *senders) flush() {
	s.backlog = 0
	for s.sendQueued() {
		continue
	}
	s.unsent.Wait()
}
