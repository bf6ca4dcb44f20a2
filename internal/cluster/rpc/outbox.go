package rpc

import (
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/batching"
)

const (
	// A connection takes no more frames while this many bytes wait to be written.
	backlogLimit = 64 << 20
	// A frame of this size is encoded into a buffer of its own. In the shared one it would keep other
	// senders waiting, and a backlog of such frames would be copied each time that the buffer grew.
	largeFrame = 256 << 10
	// Two calls often overlap by chance, and neither should wait for the other.
	fewestGathered = 3
)

// outbox gathers frames for one connection.
type outbox struct {
	mutex   sync.Mutex
	sealed  [][]byte // what goes before pending: large frames, and the small ones between them
	pending []byte
	frames  int           // in both
	bytes   int           // likewise
	drained chan struct{} // set while the backlog is over its limit, and closed when it is taken
	// The next write waits for this many frames, for at most patience.
	expected int
	patience time.Duration
	wake     chan struct{}
	closed   chan struct{}
	sent     atomic.Bool // a request has been put since the client last probed, or heard from the peer
}

func newOutbox() *outbox { return &outbox{wake: make(chan struct{}, 1), closed: make(chan struct{})} }

// largeBuffers holds the buffers of large frames that have been written.
var largeBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (o *outbox) put(h header, payload Message) (err error) {
	size := payload.SizeVT()
	if size > MaxMessage {
		return fmt.Errorf("a message of %d bytes is over the limit of %d", size, MaxMessage)
	}
	var large []byte
	if size >= largeFrame {
		if large, err = appendFrame((*largeBuffers.Get().(*[]byte))[:0], h, payload, size); err != nil {
			return err
		}
	}
	o.mutex.Lock()
	first, last := o.frames == 0, o.frames+1 == o.expected
	if large != nil {
		end := len(o.pending)
		o.sealed, o.pending = append(o.sealed, o.pending[:end:end], large), o.pending[end:]
	} else {
		o.pending, err = appendFrame(o.pending, h, payload, size)
	}
	if err == nil {
		o.frames, o.bytes = o.frames+1, o.bytes+headerSize+size
		if o.bytes > backlogLimit && o.drained == nil {
			o.drained = make(chan struct{})
		}
	}
	o.mutex.Unlock()
	if first {
		o.sent.Store(h.kind == kindRequest)
	}
	if first || last {
		select {
		case o.wake <- struct{}{}:
		default:
		}
	}
	return err
}

// expect says that more frames will come soon, which are worth waiting for.
func (o *outbox) expect(frames int, patience time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.expected, o.patience = o.expected+frames, patience
}

// gather waits for the frames that are expected.
func (o *outbox) gather() {
	var timeout <-chan time.Time
	for {
		o.mutex.Lock()
		wait, patience := o.frames > 0 && o.frames < o.expected && o.expected >= fewestGathered, o.patience
		o.mutex.Unlock()
		if !wait {
			return
		} else if timeout == nil {
			timeout = time.After(patience)
		}
		select {
		case <-o.wake:
		case <-timeout:
			return
		}
	}
}

// signal sends a frame with no payload, which cannot fail to encode.
func (o *outbox) signal(k kind, call uint64) { _ = o.put(header{kind: k, call: call}, text("")) }

// full returns nil if there is room, or else a channel that is closed when there may be.
func (o *outbox) full() <-chan struct{} {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.drained
}

// unsent returns how many bytes wait behind the write that is under way.
func (o *outbox) unsent() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.bytes
}

// writeTo sends frames until the outbox is closed or a write fails.
func (o *outbox) writeTo(conn *tls.Conn) error {
	var spare []byte
	var pacer batching.Pacer
	for {
		select {
		case <-o.wake:
		case <-o.closed:
			return net.ErrClosed
		}
		// A woken goroutine runs next, ahead of those that are about to add frames. Let them go first.
		runtime.Gosched()
		if pacer.Busy() {
			pacer.Rest()
		} else {
			o.gather()
		}
		o.mutex.Lock()
		sealed, frames, count := o.sealed, o.pending, o.frames
		o.sealed, o.pending, o.frames, o.bytes = nil, spare[:0], 0, 0
		if count > 0 {
			o.expected = 0
		}
		if o.drained != nil {
			close(o.drained)
			o.drained = nil
		}
		o.mutex.Unlock()
		pacer.Took(count, batching.Gap)
		for _, buffer := range sealed {
			if err := writeBatch(conn, buffer); err != nil {
				return err
			}
			if largeFrame <= cap(buffer) && cap(buffer) <= keptBuffer {
				largeBuffers.Put(&buffer)
			}
		}
		if err := writeBatch(conn, frames); err != nil {
			return err
		}
		if spare = frames; cap(spare) > keptBuffer && len(spare) < cap(spare)/8 {
			spare = nil
		}
	}
}
