package confine

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Go program takes 3 ms to start, a megabyte, and five threads, each of which uses up a process id. So init
// is not one. It is a fork of the launcher that never calls exec, and has only the thread that forked.
//
// The runtime's other threads do not exist there, and its locks may be held for good. The code in this file
// therefore keeps to the rules of package syscall's own child: it does not allocate, grow its stack, write a
// pointer or call anything that might. The linker checks the stack. Whatever can be decided beforehand is
// decided by ordinary code, and arrives as a plan. Init keeps nothing of the launcher's memory but its arena and its
// stack, so it must not read a global variable either.
//
// Between commands init keeps descriptors 0 to 2 closed. The kernel always gives out the lowest free number,
// so that is where the furnishings are opened, and then where the program's standard streams arrive.

// initProcess is everything that an init knows. It lies in the arena.
type initProcess struct {
	// waiting has the worker's socket, the signalfd that tells of children, and the filter's listener until the worker needs it.
	waiting              [3]unix.PollFd
	devices, furnishings int
	// start is a buffer for Start messages.
	start            []uintptr
	arena, pageBytes uintptr
	// password is what the seccomp filter knows init's calls by.
	password uintptr

	// Init carries out detach, setUp and open once, furnish for new scratch space, and clear to be rid of it.
	// Each program's process carries out enter.
	detach, setUp, open, furnish, enter, clear []step
	scratch, namespaces                        probe
	// These follow furnish. The launcher cuts skipInodes to a new length for each init.
	skipInodes, listen []step

	// The rest is here because the stack has no room for it.
	birth   cloneArguments
	header  messageHeader
	pieces  [3]piece
	rights  rights
	length  uint32
	report  rawReport
	pidfd   int32
	status  uint32
	usage   syscall.Rusage
	signals [2]uint64
	signal  unix.SignalfdSiginfo
}

// These are struct clone_args, struct msghdr, struct iovec and an SCM_RIGHTS message, with no pointers for the collector to see.
type (
	cloneArguments struct{ flags, pidfd, _, _, exitSignal, _, _, _, _, _, cgroup uintptr }
	messageHeader  struct{ _, _, pieces, pieceCount, rights, rightsBytes, _ uintptr }
	piece          struct{ address, bytes uintptr }
	rights         struct {
		unix.Cmsghdr
		fds [maxFiles + 1]int32
	}
)

// call makes a system call, and returns its result or a negative errno. Unlike syscall.RawSyscall6 it takes no
// stack, and can vfork: the child may then use its caller's frame, but must not return from it.
func call(number, a, b, c, d, e, f uintptr) int

// launch forks the init, and returns what fork does in the parent.
//
//go:norace
func (n *initProcess) launch() int {
	pid := n.fork()
	if pid == 0 {
		n.live()
	}
	return pid
}

// fork returns 0 in a child in new namespaces, which must call live and nothing else. In the parent it returns
// a negative errno, or the child's id with a pidfd in n.pidfd.
//
//go:nosplit
//go:norace
func (n *initProcess) fork() int {
	stack, stackEnd := n.stackPages(2 * stackBytes)
	if failed := call(unix.SYS_MADVISE, stack, stackEnd-stack, unix.MADV_KEEPONFORK, 0, 0, 0); failed < 0 {
		return failed
	}
	// Go's signal handlers must not run in the child before it has removed them.
	n.signals[0] = ^uint64(0)
	blocked, former := uintptr(unsafe.Pointer(&n.signals[0])), uintptr(unsafe.Pointer(&n.signals[1]))
	call(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, blocked, former, signalSetBytes, 0, 0)
	const flags = unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_PIDFD
	n.birth.flags, n.birth.pidfd, n.birth.exitSignal = flags|unix.CLONE_INTO_CGROUP, uintptr(unsafe.Pointer(&n.pidfd)), uintptr(unix.SIGCHLD)
	var pid int
	if n.birth.cgroup != 0 {
		pid = call(unix.SYS_CLONE3, uintptr(unsafe.Pointer(&n.birth)), unsafe.Sizeof(n.birth), 0, 0, 0, 0)
	} else {
		pid = call(unix.SYS_CLONE, flags|n.birth.exitSignal, 0, n.birth.pidfd, 0, 0, 0)
	}
	if pid != 0 {
		call(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, former, 0, signalSetBytes, 0, 0)
	}
	return pid
}

// live is init's whole life. It ends by exiting, after an error or once the worker has closed the socket.
//
//go:nosplit
//go:norace
func (n *initProcess) live() {
	n.shed()
	n.carryOut(n.detach)
	n.receive()
	n.carryOut(n.setUp)
	n.rights.fds[0], n.rights.fds[1] = 0, 1
	n.send(n.devices, "")
	closeStreams()
	n.carryOut(n.open)
	n.send(n.devices, "")
	closeStreams()
	n.remember(&n.namespaces)
	for {
		n.carryOut(n.furnish)
		n.carryOut(n.skipInodes)
		n.carryOut(n.listen)
		n.remember(&n.scratch)
		n.rights.fds[0], n.rights.fds[1] = 0, 1
		n.send(n.furnishings, "")
		closeStreams()
		for n.receive(); n.length != proceedBytes; n.receive() {
			if n.length == stopBytes {
				continue // its command had ended by itself
			}
			n.reap(n.spawn())
			n.report.usedScratch, n.report.usedNamespaces = n.scratch.changed(), n.namespaces.changed()
			n.send(0, "")
			// Only now, or the end of each pipe would wake the worker too.
			closeStreams()
		}
		n.carryOut(n.clear)
	}
}

// stackBytes is how far from any of its frames init may use its stack.
const stackBytes = 2 << 10

// stackPages returns the pages within some bytes of the caller's frame.
//
//go:nosplit
//go:norace
func (n *initProcess) stackPages(reach uintptr) (start, end uintptr) {
	var here byte
	stack, page := uintptr(unsafe.Pointer(&here)), n.pageBytes-1
	return (stack - reach) &^ page, (stack + reach + page) &^ page
}

// shed drops init's share of the launcher's memory, apart from the arena and the stack. Each page that the launcher
// then wrote would otherwise stay with init, and the kernel would search every init for it whenever it looked at that page.
//
//go:nosplit
//go:norace
func (n *initProcess) shed() {
	const end = 1 << 56
	low, lowEnd := n.stackPages(stackBytes)
	high, highEnd := n.arena, n.arena+arenaBytes
	if high < low {
		low, lowEnd, high, highEnd = high, highEnd, low, lowEnd
	}
	// Each call reports the gaps that it passed, or the kernel's own pages at which it stopped.
	call(unix.SYS_MADVISE, 0, low, unix.MADV_DONTNEED, 0, 0, 0)
	call(unix.SYS_MADVISE, lowEnd, high-lowEnd, unix.MADV_DONTNEED, 0, 0, 0)
	call(unix.SYS_MADVISE, highEnd, end-highEnd, unix.MADV_DONTNEED, 0, 0, 0)
}

//go:nosplit
//go:norace
func (n *initProcess) carryOut(steps []step) {
	if failed, errno := perform(steps); failed != nil {
		n.fail(failed.failure, errno)
	}
}

// perform stops at the first step that fails, and returns it.
//
//go:nosplit
//go:norace
func perform(steps []step) (*step, syscall.Errno) {
	for i := range steps {
		s := &steps[i]
		result := call(s.number, s.arguments[0], s.arguments[1], s.arguments[2], s.arguments[3], s.arguments[4], s.arguments[5])
		if result < 0 && syscall.Errno(-result) != s.expected {
			return s, syscall.Errno(-result)
		}
	}
	return nil, 0
}

// spawn starts the program that the Start message describes. It returns once that has called exec, or given up.
//
//go:nosplit
//go:norace
//go:noinline
func (n *initProcess) spawn() (pid int) {
	bytes := uintptr(n.length)
	if pid = call(unix.SYS_CLONE, unix.CLONE_VM|unix.CLONE_VFORK|uintptr(unix.SIGCHLD), 0, 0, 0, 0, 0); pid == 0 {
		n.carryOut(n.enter)
		n.execute()
	}
	if pid < 0 {
		n.fail("fork: "+errnoMark, syscall.Errno(-pid))
	}
	// The environment may have held secrets. Giving pages back interrupts other CPUs, so the first is only wiped.
	for word := uintptr(0); word*wordBytes < min(bytes, n.pageBytes); word++ {
		n.start[word] = 0
	}
	if bytes > n.pageBytes {
		call(unix.SYS_MADVISE, uintptr(unsafe.Pointer(&n.start[0]))+n.pageBytes, bytes-n.pageBytes, unix.MADV_DONTNEED, 0, 0, 0)
	}
	return pid
}

// execute runs in the program's process, which borrows init's memory.
//
//go:nosplit
//go:norace
//go:noinline
func (n *initProcess) execute() {
	base := uintptr(unsafe.Pointer(&n.start[0]))
	for word := uintptr(programsWord); word < n.start[stringsWord]; word++ {
		if n.start[word] != 0 {
			n.start[word] += base
		}
	}
	argv, env := base+n.start[argumentsWord]*wordBytes, base+n.start[environmentWord]*wordBytes
	errno := unix.ENOENT
	for word := programsWord; n.start[word] != 0 && passedOver(errno); word++ {
		errno = syscall.Errno(-call(unix.SYS_EXECVE, n.start[word], argv, env, 0, 0, 0))
	}
	n.fail(errnoMark, errno)
}

// passedOver reports whether a search of the PATH goes on after this error.
//
//go:nosplit
//go:norace
func passedOver(errno syscall.Errno) bool {
	return errno == unix.ENOENT || errno == unix.ENOTDIR || errno == unix.EACCES
}

// reap collects children until there are none. It kills the program if the worker says so, and any others once that has ended.
//
//go:nosplit
//go:norace
func (n *initProcess) reap(program int) {
	const everyone = ^uintptr(0)
	for options := uintptr(unix.WALL | unix.WNOHANG); ; {
		pid := call(unix.SYS_WAIT4, everyone, uintptr(unsafe.Pointer(&n.status)), options, uintptr(unsafe.Pointer(&n.usage)), 0, 0)
		switch errno := syscall.Errno(-pid); {
		case errno == unix.ECHILD:
			return
		case pid < 0:
			quit()
		case pid == 0 && program != 0:
			call(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&n.waiting)), uintptr(len(n.waiting)), 0, 0, 0, 0)
			call(unix.SYS_READ, uintptr(n.waiting[1].Fd), uintptr(unsafe.Pointer(&n.signal)), unsafe.Sizeof(n.signal), 0, 0, 0)
			if n.waiting[2].Revents&unix.POLLIN != 0 {
				n.handOverListener()
			}
			if n.waiting[0].Revents != 0 {
				n.receive()
				call(unix.SYS_KILL, uintptr(program), uintptr(unix.SIGKILL), 0, 0, 0, 0)
			}
			continue
		case pid == 0:
			// This visits every process on the machine, so it is made only when some are left.
			// One call is enough: the kernel fails any fork that races with it.
			if errno = syscall.Errno(-call(unix.SYS_KILL, everyone, uintptr(unix.SIGKILL), 0, 0, 0, 0)); errno != 0 && errno != unix.ESRCH {
				quit()
			}
			options = unix.WALL
			continue
		case pid == program:
			program, n.report.status = 0, n.status
		}
		n.report.cpu += time.Duration(n.usage.Utime.Sec+n.usage.Stime.Sec)*time.Second +
			time.Duration(n.usage.Utime.Usec+n.usage.Stime.Usec)*time.Microsecond
	}
}

// handOverListener waits until now because the worker is short of descriptors, and few programs need this one.
//
//go:nosplit
//go:norace
func (n *initProcess) handOverListener() {
	soFar := n.report
	n.report.holding, n.rights.fds[0] = true, n.waiting[2].Fd
	n.send(1, "")
	call(unix.SYS_CLOSE, uintptr(n.waiting[2].Fd), 0, 0, 0, 0, 0)
	n.report, n.waiting[2].Fd = soFar, -1
}

// receive reads a message into n.start. Init has no signal handlers, so no call of its is ever interrupted.
//
//go:nosplit
//go:norace
func (n *initProcess) receive() {
	n.pieces[0] = piece{uintptr(unsafe.Pointer(&n.length)), 4}
	if n.exchange(unix.SYS_RECVMSG, 1, unsafe.Sizeof(n.rights), unix.MSG_WAITALL) != 4 || n.length > maxStartBytes {
		quit()
	}
	n.pieces[0] = piece{uintptr(unsafe.Pointer(&n.start[0])), uintptr(n.length)}
	if n.length > 0 && n.exchange(unix.SYS_RECVMSG, 1, 0, unix.MSG_WAITALL) != int(n.length) {
		quit()
	}
}

// send sends n.report and clears it. The first count of n.rights.fds go with it.
//
//go:nosplit
//go:norace
func (n *initProcess) send(count int, failure string) {
	n.length = uint32(rawReportBytes + len(failure))
	n.pieces[0] = piece{uintptr(unsafe.Pointer(&n.length)), 4}
	n.pieces[1] = piece{uintptr(unsafe.Pointer(&n.report)), rawReportBytes}
	n.pieces[2] = piece{uintptr(unsafe.Pointer(unsafe.StringData(failure))), uintptr(len(failure))}
	n.rights.Level, n.rights.Type, n.rights.Len = unix.SOL_SOCKET, unix.SCM_RIGHTS, uint64(unix.SizeofCmsghdr+4*count)
	if n.exchange(unix.SYS_SENDMSG, 3, uintptr(n.rights.Len), unix.MSG_NOSIGNAL) < 0 {
		quit()
	}
	n.report = rawReport{}
}

//go:nosplit
//go:norace
func (n *initProcess) exchange(number, pieceCount, rightsBytes, flags uintptr) int {
	n.header.pieces, n.header.pieceCount = uintptr(unsafe.Pointer(&n.pieces)), pieceCount
	n.header.rights, n.header.rightsBytes = uintptr(unsafe.Pointer(&n.rights)), rightsBytes
	return call(number, uintptr(n.waiting[0].Fd), uintptr(unsafe.Pointer(&n.header)), flags, 0, 0, n.password)
}

//go:nosplit
//go:norace
func (n *initProcess) fail(failure string, errno syscall.Errno) {
	n.report.errno = uint32(errno)
	n.send(0, failure)
	quit()
}

//go:nosplit
//go:norace
func quit() { call(unix.SYS_EXIT_GROUP, 1, 0, 0, 0, 0, 0) }

//go:nosplit
//go:norace
func closeStreams() { call(unix.SYS_CLOSE_RANGE, 0, 2, 0, 0, 0, 0) }
