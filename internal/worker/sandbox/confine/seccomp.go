package confine

import (
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// forbidden calls fail with EPERM. Most need a capability anyway; the filter keeps their code out of reach.
var forbidden = []uint32{
	// Namespaces and mounts.
	unix.SYS_UNSHARE, unix.SYS_SETNS, unix.SYS_PIVOT_ROOT, unix.SYS_CHROOT,
	unix.SYS_OPEN_TREE, unix.SYS_MOVE_MOUNT, unix.SYS_FSOPEN, unix.SYS_FSCONFIG, unix.SYS_FSMOUNT, unix.SYS_FSPICK,
	unix.SYS_MOUNT_SETATTR, unix.SYS_NAME_TO_HANDLE_AT, unix.SYS_OPEN_BY_HANDLE_AT,
	// Other processes.
	unix.SYS_PTRACE, unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_PROCESS_MADVISE,
	unix.SYS_PIDFD_GETFD, unix.SYS_KCMP, unix.SYS_MIGRATE_PAGES, unix.SYS_MOVE_PAGES,
	// Large parts of the kernel that ordinary programs do without.
	unix.SYS_BPF, unix.SYS_PERF_EVENT_OPEN, unix.SYS_USERFAULTFD, unix.SYS_FANOTIFY_INIT,
	unix.SYS_IO_URING_SETUP, unix.SYS_IO_URING_ENTER, unix.SYS_IO_URING_REGISTER,
	// State that the whole machine shares.
	unix.SYS_KEYCTL, unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY, unix.SYS_SYSLOG, unix.SYS_ACCT, unix.SYS_QUOTACTL,
	unix.SYS_QUOTACTL_FD, unix.SYS_SWAPON, unix.SYS_SWAPOFF, unix.SYS_REBOOT, unix.SYS_KEXEC_LOAD,
	unix.SYS_KEXEC_FILE_LOAD, unix.SYS_INIT_MODULE, unix.SYS_FINIT_MODULE, unix.SYS_DELETE_MODULE,
	unix.SYS_SETTIMEOFDAY, unix.SYS_CLOCK_SETTIME, unix.SYS_CLOCK_ADJTIME, unix.SYS_VHANGUP,
}

// initsCalls are forbidden too, but init needs them between commands, and shares its filter with its programs:
// compiling one for each program would cost more than starting it. So the filter lets these through if their
// sixth argument, which none of them uses, is a random 64-bit password. No program can read init's memory
// or the filter, and one that guessed the password would still lack the capability that each call needs.
var initsCalls = []uint32{unix.SYS_MOUNT, unix.SYS_UMOUNT2}

// newestCall is the last system call that the lists here were checked against. Later ones get ENOSYS, as on
// an older kernel, and so do those of the x32 ABI.
const newestCall = unix.SYS_FCHMODAT2

// socketFamilies are confined by a network namespace. Others, such as AF_VSOCK, are not.
var socketFamilies = []uint32{unix.AF_UNIX, unix.AF_INET, unix.AF_INET6}

// Offsets in the kernel's struct seccomp_data. Arguments are the low halves, on a little-endian machine.
const (
	numberOffset       = 0
	architectureOffset = 4
	firstArgument      = 16
	secondArgument     = 24
	thirdArgument      = 32
	fourthArgument     = 40
	sixthArgument      = 56
)

type filter = []unix.SockFilter

// CanHoldCalls reports whether a filter may have a listener. It may not if this process's own has one, as under WSL.
var CanHoldCalls = sync.OnceValue(func() bool {
	answer := make(chan bool)
	go func() {
		runtime.LockOSThread() // the filter ends with this thread
		code := verdict(unix.SECCOMP_RET_ALLOW)
		_ = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) // or the next call fails too
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER,
			uintptr(unsafe.Pointer(&unix.SockFprog{Len: 1, Filter: &code[0]})))
		if errno == 0 {
			CloseAll(int(listener))
		}
		answer <- errno == 0
	}()
	return <-answer
})

func buildFilter(password uint64, features *Features) filter {
	const namespaceFlags = unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWNET |
		unix.CLONE_NEWIPC | unix.CLONE_NEWUTS | unix.CLONE_NEWCGROUP
	allow := verdict(unix.SECCOMP_RET_ALLOW)

	allocate, send := fail(unix.EOPNOTSUPP), allow // C libraries fall back on writing
	if features.HoldAllocations {
		allocate, send = verdict(unix.SECCOMP_RET_USER_NOTIF), verdict(unix.SECCOMP_RET_USER_NOTIF)
	}
	ifInit := join(load(sixthArgument), ifEqual(uint32(password), load(sixthArgument+4), ifEqual(uint32(password>>32), allow)))

	socket := load(firstArgument)
	for _, family := range socketFamilies {
		socket = join(socket, ifEqual(family, allow))
	}
	socket = join(socket, ifEqual(unix.AF_NETLINK, load(thirdArgument), ifEqual(unix.NETLINK_ROUTE, allow), fail(unix.EPERM)),
		fail(unix.EAFNOSUPPORT))

	calls := join(
		load(numberOffset),
		when(unix.BPF_JGT, newestCall, fail(unix.ENOSYS)),
		// The filter cannot see clone3's flags. C libraries fall back on clone.
		ifEqual(unix.SYS_CLONE3, fail(unix.ENOSYS)),
		ifEqual(unix.SYS_CLONE, load(firstArgument), when(unix.BPF_JSET, namespaceFlags, fail(unix.EPERM)), traced(features, MayBeRefused)),
		ifEqual(unix.SYS_SOCKET, socket),
		ifEqual(unix.SYS_SOCKETPAIR, socket),
		// Init's limits pass to the next command, and under a worker that is not root it has the program's user id.
		ifEqual(unix.SYS_PRLIMIT64, load(firstArgument), ifEqual(0, allow), fail(unix.EPERM)),
		// fallocate could fill the cache's disk in an instant.
		ifEqual(unix.SYS_FALLOCATE, allocate),
		ifEqual(unix.SYS_IOCTL, load(secondArgument), ifEqual(reserveSpace, fail(unix.EOPNOTSUPP)),
			ifEqual(reserveSpace64, fail(unix.EOPNOTSUPP)), ifEqual(zeroRange, fail(unix.EOPNOTSUPP)),
			ifEqual(unix.TIOCSPTLCK, traced(features, OpensTerminal)), allow),
		// These can pass a descriptor to another sandbox, through a socket in the cache. The worker has to know.
		ifEqual(unix.SYS_SENDMSG, ifInit, send),
		ifEqual(unix.SYS_SENDMMSG, send),
		// Its rules keep deleted files, where /proc does not show them. With flags, it only answers a question.
		ifEqual(unix.SYS_LANDLOCK_CREATE_RULESET, load(thirdArgument), ifEqual(0, send), allow),
		// These would flush the host's disks. Nothing that a sandbox writes needs it, so they just succeed.
		ifEqual(unix.SYS_SYNC, fail(0)),
		ifEqual(unix.SYS_SYNCFS, fail(0)),
		watchedCalls(features, ifInit),
	)
	for _, call := range initsCalls {
		calls = append(calls, ifEqual(call, ifInit, fail(unix.EPERM))...)
	}
	for _, call := range forbidden {
		calls = append(calls, ifEqual(call, fail(unix.EPERM))...)
	}
	// The calls are too many to jump over.
	ifOurs := unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: architecture, Jt: 1}
	return join(load(architectureOffset), filter{ifOurs}, verdict(unix.SECCOMP_RET_KILL_PROCESS), calls, allow)
}

func load(offset uint32) filter {
	return filter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}}
}

func verdict(action uint32) filter { return filter{{Code: unix.BPF_RET | unix.BPF_K, K: action}} }

func fail(errno unix.Errno) filter { return verdict(unix.SECCOMP_RET_ERRNO | uint32(errno)) }

func ifEqual(value uint32, body ...filter) filter { return when(unix.BPF_JEQ, value, body...) }

// when runs body if the loaded word passes the test.
func when(test uint16, value uint32, body ...filter) filter {
	code := join(body...)
	if len(code) > 255 {
		panic("a seccomp jump is too long")
	}
	return append(filter{{Code: unix.BPF_JMP | test | unix.BPF_K, K: value, Jf: uint8(len(code))}}, code...)
}

func join(parts ...filter) filter { return slices.Concat(parts...) }

// The ioctls that do what fallocate does: FS_IOC_RESVSP, FS_IOC_RESVSP64 and FS_IOC_ZERO_RANGE of linux/falloc.h.
const reserveSpace, reserveSpace64, zeroRange = 0x40305828, 0x4030582a, 0x40305839
