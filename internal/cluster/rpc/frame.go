// Package rpc carries calls between nodes, over one mutual-TLS connection for each pair.
//
// Any number of calls share a connection. Senders encode straight into its buffer, and one goroutine
// writes out whatever has gathered while the previous write was under way. So a lone call leaves at
// once. Under load that goroutine rests between writes (see package pace), so that many share a system call.
//
// A failed call may or may not have been carried out. Every method must be safe to repeat.
package rpc

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/internal/cluster/upgrade"
)

const protocolPrefix = "branchyard/"

// protocols are offered in the TLS handshake, so that each end learns the other's release. All have one framing.
// The last two let a node of 0.5, or of any release before, be told why it is refused.
var protocols = []string{fmt.Sprint(protocolPrefix, upgrade.This), fmt.Sprint(protocolPrefix, upgrade.Last), protocolPrefix + "5", protocolPrefix + "1"}

// ReleaseOf returns the release of a connection's other end, or this one if that is later.
func ReleaseOf(peer tls.ConnectionState) uint32 {
	release, _ := strconv.ParseUint(strings.TrimPrefix(peer.NegotiatedProtocol, protocolPrefix), 10, 32) // 0 if it named none
	return uint32(release)
}

// MaxMessage bounds one request or reply, in bytes. It is all that a header can say, so that any entry in a log can be sent.
const MaxMessage = math.MaxUint32

const (
	headerSize = 4 + 1 + 2 + 8 // length, kind, method, call
	// Larger buffers are dropped after use, so that one big message does not pin its size.
	keptBuffer = 4 << 20
	// arrivingStep is how much of a long frame is read between reports that it is arriving.
	arrivingStep = 64 << 10
)

type kind byte

const (
	kindRequest kind = iota + 1 // with call 0, no reply is wanted
	kindReply
	kindError
	kindCancel
	kindPing
	kindPong // with a call other than 0, it says that a long request is arriving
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

// readFrames hands each frame to handle, which must not keep the payload.
// arriving, if set, hears again and again of a long frame, until that is whole.
func readFrames(in io.Reader, arriving func(header), handle func(header, []byte)) error {
	var raw [headerSize]byte
	var buffer []byte
	for {
		if _, err := io.ReadFull(in, raw[:]); err != nil {
			return err
		}
		size := int(binary.LittleEndian.Uint32(raw[:]))
		h := header{kind(raw[4]), binary.LittleEndian.Uint16(raw[5:]), binary.LittleEndian.Uint64(raw[7:])}
		payload := slices.Grow(buffer[:0], size)[:size]
		for rest := payload; len(rest) > 0; {
			n, err := io.ReadFull(in, rest[:min(len(rest), arrivingStep)])
			if err != nil {
				return err
			} else if rest = rest[n:]; len(rest) > 0 && arriving != nil {
				arriving(h)
			}
		}
		handle(h, payload)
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
