package chaos

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// A syncGate lets a node's disk hang, and needs no privileges. The node starts under a seccomp filter, which has the
// kernel ask this process before each sync. See seccomp_unotify(2).
type syncGate struct {
	// closed is locked while the disk hangs.
	closed sync.Mutex
	// starts are run by the one thread that has the filter. Its children inherit that, and end with the thread.
	starts chan func()
}

func newSyncGate() (*syncGate, error) {
	g, ready := &syncGate{starts: make(chan func())}, make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that no other goroutine runs under the filter
		listener, err := filterSyncs()
		ready <- err
		if err != nil {
			return
		}
		go g.serve(listener)
		for start := range g.starts {
			start()
		}
	}()
	return g, <-ready
}

// filterSyncs puts the calling thread under the filter, and returns the descriptor on which the kernel asks.
func filterSyncs() (listener int, err error) {
	const load, equals = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: load}, // the call's number
		{Code: equals, K: unix.SYS_FSYNC, Jt: 2},
		{Code: equals, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return 0, fmt.Errorf("%s needs seccomp's notifications: %w", hungDisk, errno)
	}
	return int(fd), nil
}

// serve lets each sync go on once the gate is open, until no thread has the filter.
func (g *syncGate) serve(listener int) {
	defer unix.Close(listener)
	ioctl := func(request uintptr, argument unsafe.Pointer) bool {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(argument))
		return errno == 0
	}
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); errors.Is(err, unix.EINTR) {
			continue
		}
		if events[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var asked struct { // struct seccomp_notif
			id uint64
			_  [72]byte
		}
		// Either call fails if the sync's thread has had a signal meanwhile. It then asks again, or has gone.
		if !ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&asked)) {
			continue
		}
		answer := struct { // struct seccomp_notif_resp
			id    uint64
			_     [12]byte
			flags uint32
		}{id: asked.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		g.closed.Lock()
		ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer))
		g.closed.Unlock()
	}
}

// syncGates has the gates by node. It is empty unless a disk is to hang.
type syncGates map[string]*syncGate

func (gates syncGates) add(members []identity.Member) error {
	for _, member := range members {
		gate, err := newSyncGate()
		if err != nil {
			return err
		}
		gates[member.Name] = gate
	}
	return nil
}

func (gates syncGates) close() {
	for _, gate := range gates {
		close(gate.starts)
	}
}

func (gates syncGates) start(node string, command *exec.Cmd) error {
	if gates[node] == nil {
		return command.Start()
	}
	started := make(chan error)
	gates[node].starts <- func() { started <- command.Start() }
	return <-started
}

func hangDisk(in *inject.Injector, blow *inject.Blow) (func() error, error) {
	gate := in.Bed.(bed).gates[blow.Nodes[0]]
	gate.closed.Lock()
	return func() error { gate.closed.Unlock(); return nil }, nil
}
