package sandbox

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// fallocate could fill the caches' disk between two looks at it. So the seccomp filter holds each call until the
// worker lets it through, which it does no faster than the bytes could be written. That goes by the length alone,
// which the program cannot change meanwhile, as it could the file that a descriptor names.
const (
	allocationPerSecond = 1 << 30
	// A larger allocation is not supported. C libraries then fall back on writing.
	largestAllocation = 1 << 30
)

// An allocationPace is shared by a tenant's sandboxes.
type allocationPace struct {
	mu   sync.Mutex
	next time.Time
}

// admit waits until earlier allocations have been paid for. This one counts only if allow succeeds.
func (p *allocationPace) admit(bytes uint64, allow func() error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Sleep(time.Until(p.next)); allow() == nil {
		p.next = time.Now().Add(time.Duration(bytes) * time.Second / allocationPerSecond)
	}
}

// These are struct seccomp_notif and struct seccomp_notif_resp.
type (
	heldCall struct {
		id        uint64
		_         uint64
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

// paceAllocations takes over a listener, and serves it until it is closed or its sandbox is gone.
// It adds the bytes that it lets through to allocated.
func paceAllocations(listener int, pace *allocationPace, allocated *atomic.Int64) (*os.File, error) {
	if err := syscall.SetNonblock(listener, true); err != nil {
		confine.CloseAll(listener)
		return nil, os.NewSyscallError("fcntl", err)
	}
	calls := heldCalls{File: os.NewFile(uintptr(listener), "seccomp")}
	calls.raw, _ = calls.SyscallConn() // fails only for a nil file
	go func() {
		for call, ok := calls.next(); ok; call, ok = calls.next() {
			if bytes := call.arguments[3]; call.number != unix.SYS_FALLOCATE {
				_ = calls.answer(verdict{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
			} else if int64(bytes) > largestAllocation {
				_ = calls.answer(verdict{id: call.id, errno: -int32(unix.EOPNOTSUPP)})
			} else {
				pace.admit(uint64(max(int64(bytes), 0)), func() error {
					allocated.Add(max(int64(bytes), 0))
					return calls.answer(verdict{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
				})
			}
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

// pace returns the pace that all of a tenant's sandboxes share.
func (r *Runner) pace(tenant string) *allocationPace {
	pace, _ := r.paces.LoadOrStore(tenant, new(allocationPace))
	return pace.(*allocationPace)
}
