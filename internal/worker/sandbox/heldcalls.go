package sandbox

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// decide answers a call that the seccomp filter has held. It goes on if the errno is 0.
func (s *sandbox) decide(call *heldCall, answer func(unix.Errno) error) {
	switch call.number {
	case unix.SYS_FALLOCATE:
		s.sentOrAllocated.Store(true)
		if s.watch != nil && call.arguments[1]&unix.FALLOC_FL_PUNCH_HOLE != 0 {
			s.watch.ExpectHole()
		}
		s.allocate(int64(call.arguments[3]), answer)
		return
	case unix.SYS_SENDMSG, unix.SYS_SENDMMSG:
		s.sentOrAllocated.Store(true)
	case unix.SYS_LANDLOCK_CREATE_RULESET:
		s.init.usedLandlock.Store(true)
	}
	_ = answer(0) // an interrupted call is made again
}

// These are struct seccomp_notif and struct seccomp_notif_resp.
type (
	heldCall struct {
		id        uint64
		_         [2]uint32
		number    int32
		_         [3]uint32
		arguments [6]uint64
	}
	verdict struct {
		id    uint64
		_     int64
		errno int32
		flags uint32
	}
)

// heldCalls is a seccomp filter's listener.
type heldCalls struct {
	*os.File
	raw syscall.RawConn
}

// serveHeldCalls takes over a listener, and serves it until it is closed or its sandbox is gone.
func serveHeldCalls(listener int, decide func(*heldCall, func(unix.Errno) error)) (*os.File, error) {
	if err := syscall.SetNonblock(listener, true); err != nil {
		confine.CloseAll(listener)
		return nil, os.NewSyscallError("fcntl", err)
	}
	calls := heldCalls{File: os.NewFile(uintptr(listener), "seccomp")}
	calls.raw, _ = calls.SyscallConn() // fails only for a nil file
	go func() {
		for call, ok := calls.next(); ok; call, ok = calls.next() {
			decide(&call, func(errno unix.Errno) error {
				if errno != 0 {
					return calls.answer(verdict{id: call.id, errno: -int32(errno)})
				}
				return calls.answer(verdict{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
			})
		}
	}()
	return calls.File, nil
}

func (h heldCalls) next() (call heldCall, ok bool) {
	receive := func(fd uintptr) (done bool) {
		for {
			// The kernel would block in the request below if nothing were held.
			state := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
			if _, err := unix.Poll(state, 0); err == nil && state[0].Revents&unix.POLLIN == 0 {
				return state[0].Revents&unix.POLLHUP != 0
			} else if ok = err == nil && control(fd, unix.SECCOMP_IOCTL_NOTIF_RECV, &call) == nil; ok {
				return true
			}
		}
	}
	// A signal that interrupts the kernel's poll of a listener makes that report an error, and Go then waits
	// on it no more until another event has come. Only a closed file fails Control too.
	for done := false; !done && h.raw.Read(receive) != nil; {
		if h.raw.Control(func(fd uintptr) {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 100) // receive looks again
			done = receive(fd)
		}) != nil {
			return call, false
		}
	}
	return call, ok
}

// answer fails if the call was interrupted, or its thread is gone.
func (h heldCalls) answer(v verdict) (err error) {
	if closed := h.raw.Control(func(fd uintptr) { err = control(fd, unix.SECCOMP_IOCTL_NOTIF_SEND, &v) }); closed != nil {
		return closed
	}
	return err
}

// control makes an ioctl request, again if a signal interrupts it.
func control[T any](fd, request uintptr, argument *T) error {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(argument))); errno == 0 {
			return nil
		} else if errno != unix.EINTR {
			return errno
		}
	}
}
