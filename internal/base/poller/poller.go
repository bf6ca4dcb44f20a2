// Package poller serves descriptors that are many, short-lived and mostly silent, such as a sandbox's pipes and sockets.
//
// Go's own poller needs a waiting goroutine for each, and also wakes the process each time that a peer reads what was
// written to it. Here one epoll instance watches them all, for input only, and Go's poller watches that instance.
// journal/fewer-steps-for-a-run.md has the gain.
package poller

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	input  = unix.EPOLLIN | unix.EPOLLET
	output = unix.EPOLLOUT
	// eventsAtOnce is how many events one system call collects.
	eventsAtOnce = 64
)

// epoll is the process's instance. It is made on first use.
var epoll struct {
	sync.Mutex
	fd int
	// listeners has a function for each descriptor. A number's last owner may cause one call too many.
	listeners map[int32]func(events uint32)
}

// A descriptor is one that the instance watches. Its number cannot be reused while a call uses it.
type descriptor struct {
	mutex sync.RWMutex
	fd    int // or -1, once it is closed
}

// register takes over fd, and has notify called after each event. notify must not block.
func (d *descriptor) register(fd int, notify func(events uint32)) error {
	d.fd = fd
	err := addListener(fd, notify)
	if err == nil {
		err = setInterest(unix.EPOLL_CTL_ADD, fd, input)
	}
	if err != nil {
		d.close(unix.Close)
	}
	return err
}

func addListener(fd int, notify func(events uint32)) error {
	epoll.Lock()
	defer epoll.Unlock()
	if epoll.listeners == nil {
		instance, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("epoll_create1", err)
		}
		_ = unix.SetNonblock(instance, true) // fails only for a bad descriptor
		epoll.fd, epoll.listeners = instance, map[int32]func(uint32){}
		go dispatch(os.NewFile(uintptr(instance), "epoll"))
	}
	epoll.listeners[int32(fd)] = notify
	return nil
}

func setInterest(operation, fd int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(fd)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(epoll.fd), uintptr(operation), uintptr(fd),
		uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

// dispatch runs for as long as the process does.
func dispatch(instance *os.File) {
	raw, _ := instance.SyscallConn() // fails only for a nil file
	var events [eventsAtOnce]unix.EpollEvent
	err := raw.Read(func(fd uintptr) bool {
		for {
			count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&events)), eventsAtOnce, 0, 0, 0)
			if errno != 0 { // a call that does not wait is never interrupted
				panic(os.NewSyscallError("epoll_pwait", errno))
			}
			epoll.Lock()
			for _, event := range events[:count] {
				if notify := epoll.listeners[event.Fd]; notify != nil {
					notify(event.Events)
				}
			}
			epoll.Unlock()
			if count < eventsAtOnce {
				return false
			}
		}
	})
	panic(err)
}

// Use calls a function with the descriptor, unless that is closed.
func (d *descriptor) Use(call func(fd int)) (open bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.fd >= 0 {
		call(d.fd)
	}
	return d.fd >= 0
}

// close may be called again. notify is not called once it has returned.
func (d *descriptor) close(closeFD func(int) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.fd < 0 {
		return
	}
	epoll.Lock()
	delete(epoll.listeners, int32(d.fd))
	epoll.Unlock()
	_ = closeFD(d.fd) // the descriptor is gone whatever close says, and so is the instance's watch
	d.fd = -1
}
