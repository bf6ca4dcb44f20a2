//go:build !race

package goruntime

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// HidesCalls says whether this build may hide reads and writes from Go.
const HidesCalls = true

// Socket returns a TCP or Unix connection whose reads and writes are hidden from Go's scheduler. Others are left as they are.
//
// Go treats each system call as one that might block, and wakes a monitor thread, which then looks every 20 µs for
// a processor to take away. A node that sends a batch each millisecond keeps it looking. But Go's sockets never
// block in the kernel, so there is nothing to find.
func Socket(conn net.Conn) net.Conn {
	plain, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, _ := plain.SyscallConn() // fails only for a zero connection
	s := &socket{Conn: conn}
	s.in.prepare("read", syscall.SYS_READ, raw.Read)
	s.out.prepare("write", syscall.SYS_WRITE, raw.Write)
	return s
}

type socket struct {
	net.Conn
	in, out direction
}

func (s *socket) Read(into []byte) (int, error) {
	if len(into) == 0 {
		return 0, nil
	}
	s.in.Lock()
	defer s.in.Unlock()
	n, err := s.in.transfer(into)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (s *socket) Write(data []byte) (written int, err error) {
	if len(data) == 0 {
		return s.Conn.Write(nil) // it tells whether the connection is open
	}
	s.out.Lock()
	defer s.out.Unlock()
	for n := 0; written < len(data) && err == nil; written += n {
		n, err = s.out.transfer(data[written:])
	}
	return written, err
}

// A direction keeps the arguments and results of its system call, so that making one allocates nothing.
type direction struct {
	sync.Mutex
	verb      string
	whenReady func(try func(descriptor uintptr) (done bool)) error
	try       func(descriptor uintptr) (done bool)

	data  []byte
	moved uintptr
	errno syscall.Errno
}

func (d *direction) prepare(verb string, call uintptr, whenReady func(func(uintptr) bool) error) {
	d.verb, d.whenReady = verb, whenReady
	d.try = func(descriptor uintptr) bool {
		d.moved, _, d.errno = syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&d.data[0])), uintptr(len(d.data)))
		return d.errno != syscall.EAGAIN
	}
}

// transfer waits until it can move some of the bytes.
func (d *direction) transfer(data []byte) (int, error) {
	d.data = data
	err := d.whenReady(d.try)
	d.data = nil
	switch {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, &net.OpError{Op: d.verb, Err: os.NewSyscallError(d.verb, d.errno)}
	}
	return int(d.moved), nil
}
