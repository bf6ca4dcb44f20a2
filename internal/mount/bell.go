package mount

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// bell wakes a sleeping server when its device has a request.
//
// If Go's poller watched the device itself, every request would wake one of the runtime's threads, at the
// program's expense, even while the server is awake. So it watches an epoll instance that rings only once
// each time that it is armed.
type bell struct {
	*os.File
	device int
}

func newBell(device int) (*bell, error) {
	poll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(syscall.SetNonblock(poll, true), unix.EpollCtl(poll, unix.EPOLL_CTL_ADD, device, &ringOnce))
	b := &bell{os.NewFile(uintptr(poll), "bell"), device}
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
		return answer() || unix.EpollCtl(int(poll), unix.EPOLL_CTL_MOD, b.device, &ringOnce) != nil
	})
}
