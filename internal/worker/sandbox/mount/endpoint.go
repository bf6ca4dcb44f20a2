package mount

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// endpoint is the worker's descriptor of a FUSE device.
//
// While Go's poller watches a device, every request wakes one of the runtime's threads at the program's expense, even
// if the server is awake. So a busy server takes its device out of the poller. Go does that only when a file is closed,
// which is why the descriptor's number changes.
type endpoint struct {
	mu sync.Mutex
	fd int
	// file owns fd while the poller watches it, and is nil otherwise.
	file   *os.File
	users  int
	closed bool
}

// newEndpoint takes over a descriptor.
func newEndpoint(fd int) (*endpoint, error) {
	if err := syscall.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(err, syscall.Close(fd))
	}
	return &endpoint{fd: fd}, nil
}

// use lends the descriptor, unless it is closed.
func (e *endpoint) use(borrow func(fd int)) error {
	e.mu.Lock()
	if e.closed {
		e.mu.Unlock()
		return os.ErrClosed
	}
	e.users++
	fd := e.fd
	e.mu.Unlock()

	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.users--
		e.releaseIfUnused()
	}()
	borrow(fd)
	return nil
}

// watch calls done now and whenever a request arrives, until it returns true or the endpoint is closed.
func (e *endpoint) watch(done func(fd int) bool) {
	_ = e.use(func(fd int) {
		e.mu.Lock()
		if e.closed {
			e.mu.Unlock()
			return
		}
		if e.file == nil {
			e.file = os.NewFile(uintptr(fd), "/dev/fuse")
		}
		raw, _ := e.file.SyscallConn() // fails only for a nil file
		e.mu.Unlock()
		if raw.Read(func(uintptr) bool { return done(fd) }) != nil {
			e.close()
		}
	})
}

// unwatch takes the device out of the poller until the next watch. It does nothing while the descriptor is lent.
func (e *endpoint) unwatch() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.users > 0 || e.closed || e.file == nil {
		return
	}
	if other, err := unix.FcntlInt(uintptr(e.fd), unix.F_DUPFD_CLOEXEC, 0); err == nil {
		e.file.Close()
		e.fd, e.file = other, nil
	}
}

// close ends a watch, and closes the descriptor as soon as nobody uses it.
func (e *endpoint) close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.closed {
		return
	}
	e.closed = true
	_ = e.file.SetReadDeadline(time.Unix(0, 1)) // it fails if nobody watches
	e.releaseIfUnused()
}

func (e *endpoint) releaseIfUnused() {
	switch {
	case !e.closed || e.users > 0:
	case e.file != nil:
		e.file.Close()
	default:
		syscall.Close(e.fd)
	}
}
