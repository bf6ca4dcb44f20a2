// Package wire carries calls between nodes, over one mutual-TLS connection for each pair.
//
// Any number of calls share a connection. Senders encode straight into its buffer, and one goroutine
// writes out whatever has gathered while the previous write was under way. So a lone call leaves at
// once. Under load that goroutine rests between writes (see package pace), so that many share a system call.
//
// A failed call may or may not have been carried out. Every method must be safe to repeat.
package wire

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/pace"
)

// Protocol is negotiated in the TLS handshake, so that nodes with different framing never talk.
const Protocol = "branchyard/1"

// MaxMessage bounds one request or reply, in bytes.
const MaxMessage = 256 << 20

const (
	headerSize = 4 + 1 + 2 + 8 // length, kind, method, call
	// A connection takes no more frames while this many bytes wait to be written.
	backlogLimit = 64 << 20
	// Larger buffers are dropped after use, so that one big message does not pin its size.
	keptBuffer = 4 << 20
	// A frame of this size is encoded into a buffer of its own. In the shared one it would keep other
	// senders waiting, and a backlog of such frames would be copied each time that the buffer grew.
	largeFrame = 256 << 10
)

type kind byte

const (
	kindRequest kind = iota + 1 // with call 0, no reply is wanted
	kindReply
	kindError
	kindCancel
	kindPing
	kindPong
)

// ErrUnreachable marks a call that failed because its connection did.
var ErrUnreachable = errors.New("node unreachable")

// ErrBacklog is returned by the calls that cannot wait, when the peer is not keeping up.
var ErrBacklog = errors.New("too much is waiting to be sent")

// RemoteError is an error that the handler returned.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// Message is implemented by generated message types.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

type header struct {
	kind   kind
	method uint16
	call   uint64
}

// text is the payload of an error frame, and with no length of a control frame.
type text string

func (t text) SizeVT() int                                   { return len(t) }
func (t text) MarshalToSizedBufferVT(to []byte) (int, error) { return copy(to, t), nil }
func (t text) UnmarshalVT([]byte) error                      { return errors.ErrUnsupported }

// outbox gathers frames for one connection.
type outbox struct {
	mutex   sync.Mutex
	sealed  [][]byte // what goes before pending: large frames, and the small ones between them
	pending []byte
	frames  int           // in both
	bytes   int           // likewise
	drained chan struct{} // set while the backlog is over its limit, and closed when it is taken
	wake    chan struct{}
	closed  chan struct{}
	sent    atomic.Bool // a request has been put since the client's watcher last looked
}

func newOutbox() *outbox { return &outbox{wake: make(chan struct{}, 1), closed: make(chan struct{})} }

// largeBuffers holds the buffers of large frames that have been written.
var largeBuffers = sync.Pool{New: func() any { return new([]byte) }}

func appendFrame(to []byte, h header, payload Message, size int) ([]byte, error) {
	start := len(to)
	frame := slices.Grow(to, headerSize+size)[:start+headerSize+size]
	binary.LittleEndian.PutUint32(frame[start:], uint32(size))
	frame[start+4] = byte(h.kind)
	binary.LittleEndian.PutUint16(frame[start+5:], h.method)
	binary.LittleEndian.PutUint64(frame[start+7:], h.call)
	if _, err := payload.MarshalToSizedBufferVT(frame[start+headerSize:]); err != nil {
		return to, err
	}
	return frame, nil
}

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
	first := o.frames == 0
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
		select {
		case o.wake <- struct{}{}:
		default:
		}
	}
	return err
}

// signal sends a frame with no payload, which cannot fail to encode.
func (o *outbox) signal(k kind, call uint64) { _ = o.put(header{kind: k, call: call}, text("")) }

// full returns nil if there is room, or else a channel that is closed when there may be.
func (o *outbox) full() <-chan struct{} {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.drained
}

// writeTo sends frames until the outbox is closed or a write fails.
func (o *outbox) writeTo(conn *tls.Conn) error {
	var spare []byte
	var pacer pace.Pacer
	for {
		select {
		case <-o.wake:
		case <-o.closed:
			return net.ErrClosed
		}
		// A woken goroutine runs next, ahead of those that are about to add frames. Let them go first.
		runtime.Gosched()
		pacer.Rest()
		o.mutex.Lock()
		sealed, frames, count := o.sealed, o.pending, o.frames
		o.sealed, o.pending, o.frames, o.bytes = nil, spare[:0], 0, 0
		if o.drained != nil {
			close(o.drained)
			o.drained = nil
		}
		o.mutex.Unlock()
		pacer.Took(count, pace.Gap)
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

// readFrames hands each frame to handle, which must not keep the payload.
func readFrames(in io.Reader, handle func(header, []byte)) error {
	var raw [headerSize]byte
	var buffer []byte
	for {
		if _, err := io.ReadFull(in, raw[:]); err != nil {
			return err
		}
		size := int(binary.LittleEndian.Uint32(raw[:]))
		if size > MaxMessage {
			return fmt.Errorf("the peer announced a message of %d bytes", size)
		}
		payload := slices.Grow(buffer[:0], size)[:size]
		if _, err := io.ReadFull(in, payload); err != nil {
			return err
		}
		handle(header{kind(raw[4]), binary.LittleEndian.Uint16(raw[5:]), binary.LittleEndian.Uint64(raw[7:])}, payload)
		if cap(payload) <= keptBuffer {
			buffer = payload
		}
	}
}

// progressReader reports each read, so that a peer busy with one long message counts as alive.
type progressReader struct {
	io.Reader
	report func(bytes int)
}

func (r progressReader) Read(into []byte) (int, error) {
	n, err := r.Reader.Read(into)
	r.report(n)
	return n, err
}
