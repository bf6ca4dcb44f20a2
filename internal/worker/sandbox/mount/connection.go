package mount

import (
	"encoding/binary"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const (
	// transferBytes is the size of the largest push, and of what the kernel reads ahead.
	transferBytes = 128 << 10
	// requestBytes is the size of the largest read or write.
	requestBytes = 1 << 20
	// messageBytes leaves room for the headers too.
	messageBytes = requestBytes + 4096
	// mostWrites is at least how many requests it takes to write the largest file.
	mostWrites = limits.FileSize / transferBytes
)

// buffers are held only while a mount is busy.
type buffers struct{ request, reply [messageBytes]byte }

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

// connection answers the kernel's requests, one at a time. Those that need the stores wait apart: see batch.
// An idle connection holds no thread and no buffer.
type connection struct {
	device   *endpoint
	protocol *fuse.ProtocolServer
	closing  atomic.Bool
	done     chan struct{}

	// answering is held while requests are answered, and guards the rest.
	answering sync.Mutex
	// wanted counts those who wait for that lock, to whom the server gives way.
	wanted atomic.Int32
	poller busyPoller
	// reply holds what the request in progress has added to its reply.
	reply   reply
	senders senders
	// afterReply, if the request in progress sets it, runs once its reply is on its way.
	afterReply func()
	// shortcut, if the last request set it, is offered the next one, and reports whether it has answered it.
	shortcut func(device int, request []byte) bool
	batches  batches
}

func newConnection(fd int, protocol *fuse.ProtocolServer, charge func(time.Duration)) (*connection, error) {
	device, err := newEndpoint(fd)
	if err != nil {
		return nil, err
	}
	c := &connection{device: device, protocol: protocol, done: make(chan struct{})}
	c.senders.charge = charge
	c.poller = newBusyPoller(charge, startingRequests)
	return c, nil
}

// serve returns when the connection is closed or the file system is unmounted.
func (c *connection) serve() {
	defer close(c.done)
	defer c.device.close() // whatever ended the loop, no process may wait for an answer
	for {
		state := ended
		c.device.watch(func(device int) bool {
			state = c.answerUntilIdle(device, true)
			return state != idle
		})
		if state != busy {
			return
		}
		c.device.unwatch()
		err := c.device.use(func(device int) { state = c.answerUntilIdle(device, false) })
		if err != nil || state == ended {
			return
		}
	}
}

// A serverState says why the server stopped answering.
type serverState int

const (
	idle serverState = iota
	busy
	ended
)

// answerUntilIdle takes the lock, and gives way to whoever else wants it. With untilBusy, it also stops once polling pays.
func (c *connection) answerUntilIdle(device int, untilBusy bool) serverState {
	for {
		c.answering.Lock()
		more, isBusy := true, false
		hasEnded := c.answerAll(device, func() bool {
			isBusy = untilBusy && c.poller.pays()
			more = c.wanted.Load() == 0 && !c.closing.Load() && !isBusy
			return more
		})
		c.answering.Unlock()
		switch {
		case hasEnded || c.closing.Load():
			return ended
		case isBusy:
			return busy
		case more: // Go's poller tells only of new requests, so the server sleeps only once it has found none
			return idle
		}
		runtime.Gosched()
	}
}

// between answers the requests that are queued, and makes a change before any other is read.
//
// A process can be gone while the writes of its mapped pages are still queued. The kernel lets the
// next one through during each reply, so an empty queue means that all have arrived.
func (c *connection) between(change func()) { c.answerQueued(math.MaxInt, change) }

// catchUp waits for those writes too, while programs still run and may never leave the queue empty.
func (c *connection) catchUp() { c.answerQueued(mostWrites, func() {}) }

// lockAhead takes the lock as soon as the server has answered its current request.
func (c *connection) lockAhead() {
	c.wanted.Add(1)
	c.answering.Lock()
	c.wanted.Add(-1)
}

func (c *connection) answerQueued(most int, change func()) {
	c.lockAhead()
	defer c.answering.Unlock()
	c.poller = newBusyPoller(c.poller.charge, math.MaxInt)
	more := func() bool { most--; return most >= 0 }
	_ = c.device.use(func(device int) { // an ended connection has no requests
		c.answerAll(device, more)
		c.finishAll(device)
	})
	c.poller, c.shortcut = newBusyPoller(c.poller.charge, startingRequests), nil
	change()
}

// answerAll answers requests until there are none or more says no, and reports whether the connection has ended.
func (c *connection) answerAll(device int, more func() bool) bool {
	b := spareBuffers.Get().(*buffers)
	defer spareBuffers.Put(b)
	defer c.senders.flush()
	for more() {
		switch size, errno := transfer(syscall.SYS_READ, device, b.request[:]); {
		case errno == 0:
			c.answer(device, b, b.request[:size])
			if c.batches.overdue() {
				c.startFetch()
			}
			c.poller.answered()
		case errno == syscall.EINTR, errno == syscall.ENOENT: // ENOENT is a withdrawn request
		case errno != syscall.EAGAIN:
			return true
		case c.batches.filling != nil:
			c.startFetch()
			c.poller.stop()
			return false
		case !c.poller.stay():
			return false
		default:
			c.senders.caughtUp()
		}
	}
	if c.batches.filling != nil {
		c.startFetch()
	}
	return false
}

func (c *connection) answer(device int, b *buffers, request []byte) {
	if shortcut := c.shortcut; shortcut != nil {
		if c.shortcut = nil; shortcut(device, request) {
			return
		}
	}
	size, status := c.protocol.HandleRequest([][]byte{request}, [][]byte{b.reply[:]})
	answer := c.reply
	c.reply = reply{}
	if c.batches.take(request) || answer.sent {
		return
	}
	if !status.Ok() {
		size = copy(b.reply[:], encodeMessage(int32(status), struct{}{}, 0))
		copy(unique(b.reply[:]), unique(request))
	}
	if size > 0 {
		answer.message[0] = b.reply[:size]
		c.senders.send(device, answer)
	}
	if after := c.afterReply; after != nil {
		c.afterReply = nil
		after()
	}
}

// replyEarly answers the request in progress at once. Whatever its handler returns is then dropped.
func (c *connection) replyEarly(request uint64, body any) {
	message := encodeMessage(0, body, 0)
	binary.NativeEndian.PutUint64(unique(message), request)
	_ = c.device.use(func(device int) { sendParts(device, parts{message}) }) // an ended connection needs no answer
	c.reply.sent = true
}

// close ends the connection.
func (c *connection) close() {
	c.closing.Store(true)
	c.device.close()
	<-c.done
}
