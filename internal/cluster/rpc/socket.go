package rpc

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"

	"github.com/branchyard/branchyard/internal/base/goruntime"
)

const (
	readBytes = 64 << 10
	// A batch larger than this is written in parts.
	writeBytes = 256 << 10
)

// A socket lies under TLS, which by itself makes a system call for each record of 16 KiB, at both ends.
type socket struct {
	net.Conn
	in *bufio.Reader

	mutex   sync.Mutex // TLS also writes from its reader, to answer a key update
	holding bool
	out     []byte
}

func newSocket(conn net.Conn) *socket {
	conn = goruntime.Socket(conn)
	return &socket{Conn: conn, in: bufio.NewReaderSize(conn, readBytes)}
}

func (s *socket) Read(into []byte) (int, error) { return s.in.Read(into) }

func (s *socket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.out = append(s.out, record...)
	return len(record), s.flushIfDue()
}

func (s *socket) hold(holding bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holding = holding
	return s.flushIfDue()
}

func (s *socket) flushIfDue() (err error) {
	if len(s.out) >= writeBytes || len(s.out) > 0 && !s.holding {
		_, err = s.Conn.Write(s.out)
		s.out = s.out[:0]
	}
	return err
}

// writeBatch writes frames to a connection that lies on a socket.
func writeBatch(conn *tls.Conn, frames []byte) error {
	s := conn.NetConn().(*socket)
	if err := s.hold(true); err != nil {
		return err
	}
	if _, err := conn.Write(frames); err != nil {
		return err
	}
	return s.hold(false)
}
