package poller

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/base/goruntime"
)

// A Conn is a stream socket. It is safe for concurrent use.
type Conn struct {
	descriptor
	reading, writing direction
	mayHoldRights    func() bool
}

// A direction lets one caller at a time wait for the socket.
type direction struct {
	sync.Mutex
	ready chan struct{}
}

func (d *direction) wake() {
	select {
	case d.ready <- struct{}{}:
	default:
	}
}

// Accept returns the descriptor of a connection that is queued at a listening socket, or EAGAIN if none is.
func (s *Source) Accept() (fd int, err error) {
	err = net.ErrClosed
	s.Use(func(listener int) {
		accepted, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listener), 0, 0, unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0, 0)
		fd, err = int(accepted), nil
		if errno != 0 {
			err = errno
		}
	})
	return fd, err
}

// NewConn takes over a socket that does not block, even if it fails.
//
// mayHoldRights reports whether the peer may have sent descriptors. Reading or closing then drops them, and dropping
// the last reference to a file can wait for whoever holds its lock. Until then no call on the socket can block, so they
// are hidden from Go's scheduler, as goruntime.Socket's are.
func NewConn(fd int, mayHoldRights func() bool) (*Conn, error) {
	c := &Conn{mayHoldRights: mayHoldRights}
	c.reading.ready, c.writing.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	return c, c.register(fd, c.notify)
}

func (c *Conn) notify(uint32) {
	c.reading.wake()
	c.writing.wake()
}

// Read implements io.Reader.
func (c *Conn) Read(into []byte) (count int, err error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	for {
		if !c.Use(func(fd int) { count, err = c.read(fd, into) }) {
			return 0, net.ErrClosed
		}
		switch {
		case err == syscall.EAGAIN: //nolint:errorlint // it comes straight from the system call
			<-c.reading.ready
		case err != nil:
			return 0, os.NewSyscallError("read", err)
		case count == 0 && len(into) > 0:
			return 0, io.EOF
		default:
			return count, nil
		}
	}
}

// Write implements io.Writer. Even a write of nothing fails once either end has closed.
func (c *Conn) Write(data []byte) (int, error) { return c.WriteWithRights(data) }

// WriteWithRights is Write, and sends copies of some descriptors along with the first byte.
func (c *Conn) WriteWithRights(data []byte, rights ...int) (written int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	for {
		var count int
		if !c.Use(func(fd int) { count, err = c.write(fd, data[written:], rights) }) {
			return written, net.ErrClosed
		}
		switch {
		case err == syscall.EAGAIN: //nolint:errorlint // it comes straight from the system call
			c.awaitRoom()
		case err != nil:
			return written, os.NewSyscallError("write", err)
		case written+count == len(data):
			return len(data), nil
		default:
			written, rights = written+count, nil
		}
	}
}

func (c *Conn) awaitRoom() {
	// Changing the interest in a descriptor that is watched cannot fail.
	c.Use(func(fd int) { _ = setInterest(unix.EPOLL_CTL_MOD, fd, input|output) })
	<-c.writing.ready
	c.Use(func(fd int) { _ = setInterest(unix.EPOLL_CTL_MOD, fd, input) })
}

// Close ends the calls that wait. It may be called again.
func (c *Conn) Close() error {
	c.close(c.closeSocket)
	c.notify(0)
	return nil
}

func (c *Conn) hidesCalls() bool { return goruntime.HidesCalls && !c.mayHoldRights() }

func (c *Conn) read(fd int, into []byte) (int, error) {
	if c.hidesCalls() {
		return transfer(unix.SYS_READ, fd, into)
	}
	return syscall.Read(fd, into)
}

func (c *Conn) write(fd int, data []byte, rights []int) (int, error) {
	switch {
	case len(rights) > 0:
		return syscall.SendmsgN(fd, data, syscall.UnixRights(rights...), nil, syscall.MSG_NOSIGNAL)
	case c.hidesCalls():
		return transfer(unix.SYS_WRITE, fd, data)
	}
	return syscall.Write(fd, data)
}

func (c *Conn) closeSocket(fd int) error {
	if c.hidesCalls() {
		_, err := transfer(unix.SYS_CLOSE, fd, nil)
		return err
	}
	return syscall.Close(fd)
}

func transfer(call uintptr, fd int, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
