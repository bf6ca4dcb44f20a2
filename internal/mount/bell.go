package mount

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// bell wakes a sleeping server when its device has a request.
//
// If Go's poller watched the device itself, every request would wake one of the runtime's threads, at the
// program's expense, even while the server is awake. So it watches an epoll instance that rings only once
// each time that it is armed.
type bell struct {
	*os.File
	device  int
	closing atomic.Bool
}

func newBell(device int) (*bell, error) {
	poll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(syscall.SetNonblock(poll, true), unix.EpollCtl(poll, unix.EPOLL_CTL_ADD, device, &ringOnce))
	b := &bell{File: os.NewFile(uintptr(poll), "bell"), device: device}
	if err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

var ringOnce = unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}

// listen calls answer now and after each ring, until it returns true or the bell is closed.
// The device must stay open meanwhile.
func (b *bell) listen(answer func() bool) {
	raw, err := b.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Read(func(poll uintptr) bool {
		var rung [1]unix.EpollEvent
		_, _ = unix.EpollWait(int(poll), rung[:], 0) // this disarms it; at worst it rings for nothing
		for again := true; again; again = b.doze() {
			if answer() {
				return true
			}
		}
		return unix.EpollCtl(int(poll), unix.EPOLL_CTL_MOD, b.device, &ringOnce) != nil
	})
}

// dozeTime is how long the server's own thread waits for a request. The kernel then wakes just that thread, which costs
// a third as much as going through Go's poller and scheduler.
var dozeTime = 500 * time.Microsecond

func init() {
	if os.Getenv("X_NODOZE") != "" {
		dozeTime = 0
	}
}

// doze reports whether a request has come.
func (b *bell) doze() bool {
	if dozeTime == 0 {
		return false
	}
	patience := unix.NsecToTimespec(int64(dozeTime))
	ready, _ := unix.Ppoll([]unix.PollFd{{Fd: int32(b.device), Events: unix.POLLIN}}, &patience, nil) // after an error the bell rings
	return ready > 0 && !b.closing.Load()
}

// Close returns once listen has.
func (b *bell) Close() error {
	b.closing.Store(true)
	return b.File.Close()
}
