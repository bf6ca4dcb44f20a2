package confine

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	initName       = "branchyard-init"
	signalSetBytes = 8
)

// inheritance is the descriptors that the launcher opens for an init, all of which close on exec.
type inheritance struct {
	socket int
	// cache is a mount that is not yet attached anywhere.
	cache int
	// fuse names the host's FUSE device, which the sandbox's root does not hold. It is 0 without a mount.
	fuse int
	// groups has room for a file for each cgroup controller.
	groups [4]int
	// birthplace is the cgroup that init is forked into, or 0.
	birthplace int
}

func (i *inheritance) opened() []int {
	return opened(append(i.groups[:], i.cache, i.fuse, i.birthplace))
}

func opened(fds []int) []int {
	return slices.DeleteFunc(slices.Clone(fds), func(fd int) bool { return fd <= 0 })
}

// planInit plans a sandbox's whole life.
func planInit(features *Features, inherited *inheritance, start []uintptr) (*initProcess, error) {
	var password uint64
	if _, err := unix.Getrandom(unsafe.Slice((*byte)(unsafe.Pointer(&password)), 8), 0); err != nil {
		return nil, os.NewSyscallError("getrandom", err)
	}
	n := &initProcess{socket: uintptr(inherited.socket), devices: features.Devices(), furnishings: features.Furnishings(), start: start}
	n.furnish.password, n.attach.password, n.clear.password = uintptr(password), uintptr(password), uintptr(password)
	n.birth.cgroup = uintptr(inherited.birthplace)
	n.detach.leaveLauncher(opened(append(inherited.groups[:], inherited.cache, inherited.fuse, inherited.socket)))
	n.setUp.joinGroups(opened(inherited.groups[:]))
	err := errors.Join(n.setUp.completeRoot(inherited.cache), n.setUp.raiseLoopback(), n.setUp.setLimits(features))
	if features.Mount {
		n.setUp.mountWorkspace(inherited.fuse)
		// The kernel lets no process outside the sandbox open anything there.
		n.open.add("open "+Workspace, unix.SYS_OPENAT, unix.AT_FDCWD, Workspace, unix.O_RDONLY|unix.O_DIRECTORY)
	}
	n.setUp.restrictPrograms(password)
	n.furnish.furnish(features)
	n.attach.attach(features)
	n.enter.becomeAgent()
	n.clear.clear(features)
	// The environment may have held secrets.
	n.clear.add("madvise", unix.SYS_MADVISE, start, maxStartBytes, unix.MADV_DONTNEED)
	return n, err
}

// leaveLauncher undoes what a fork inherits. With no handlers, process 1 gets no signal from its own namespace.
func (p *plan) leaveLauncher(keep []int) {
	const lastSignal = 64
	nothing := new([4]uint64) // the default action, and the empty set
	for signal := syscall.Signal(1); signal <= lastSignal; signal++ {
		if signal != unix.SIGKILL && signal != unix.SIGSTOP {
			p.add("sigaction", unix.SYS_RT_SIGACTION, signal, nothing, 0, signalSetBytes)
		}
	}
	p.add("sigprocmask", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, nothing, 0, signalSetBytes)
	first := 0
	for _, fd := range slices.Sorted(slices.Values(keep)) {
		if first < fd {
			p.closeRange(first, fd-1)
		}
		first = fd + 1
	}
	p.closeRange(first, math.MaxInt32)
	p.add("name init", unix.SYS_PRCTL, unix.PR_SET_NAME, initName)
	p.add("set the timer slack", unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, programTimerSlack)
	p.add("umask", unix.SYS_UMASK, 0o022)
}

// joinGroups comes first, so that the tenant pays for the rest.
func (p *plan) joinGroups(groups []int) {
	for _, fd := range groups {
		p.add("join a cgroup", unix.SYS_WRITE, fd, "0", 1)
		p.closeRange(fd, fd)
	}
	p.add("create a sandbox's namespaces", unix.SYS_UNSHARE, unix.CLONE_NEWNET|unix.CLONE_NEWUTS|unix.CLONE_NEWCGROUP)
	p.advise(namespaceLimits)
	p.add("sethostname", unix.SYS_SETHOSTNAME, hostname, len(hostname))
}

// completeRoot adds what a sandbox does not share with others.
func (p *plan) completeRoot(cache int) error {
	p.add("mount "+Cache, unix.SYS_MOVE_MOUNT, cache, "", unix.AT_FDCWD, Cache, unix.MOVE_MOUNT_F_EMPTY_PATH)
	p.closeRange(cache, cache)
	p.mount(mounting{"devpts", "/dev/pts", "devpts", unix.MS_NOSUID | unix.MS_NOEXEC, "ptmxmode=666,max=32"})
	// If it could write there, a program could lower its oom_score_adj, and have the kernel kill the worker in its place.
	proc := procMount
	proc.flags |= unix.MS_RDONLY
	p.mount(proc)
	mounts, err := covers(hiddenFacts)
	for _, cover := range mounts {
		p.mount(cover)
	}
	return err
}

// raiseLoopback brings up the only interface that a sandbox has.
func (p *plan) raiseLoopback() error {
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK | unix.IFF_RUNNING)
	p.add("socket", unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_DGRAM, 0)
	p.add("raise the loopback interface", unix.SYS_IOCTL, 0, unix.SIOCSIFFLAGS, request)
	p.closeRange(0, 0)
	return nil
}

// setLimits lowers init's own rlimits, which programs inherit and cannot raise.
func (p *plan) setLimits(features *Features) error {
	const openFiles = 16384
	limits := map[int]uint64{
		unix.RLIMIT_CORE: 0, unix.RLIMIT_NOFILE: openFiles, unix.RLIMIT_FSIZE: features.FileBytes, unix.RLIMIT_NPROC: features.Processes,
	}
	if features.DataBytes != 0 {
		limits[unix.RLIMIT_DATA] = features.DataBytes
	}
	for resource, value := range limits {
		var limit syscall.Rlimit
		if err := syscall.Getrlimit(resource, &limit); err != nil {
			return os.NewSyscallError("getrlimit", err)
		}
		value = min(value, limit.Max)
		p.add(fmt.Sprint("set rlimit ", resource), unix.SYS_PRLIMIT64, 0, resource, &syscall.Rlimit{Cur: value, Max: value}, 0)
	}
	return nil
}

// restrictPrograms gives init what its programs must be born with, and hides it from them. It keeps its capabilities.
func (p *plan) restrictPrograms(password uint64) {
	for capability := 0; ; capability++ {
		if unix.Prctl(unix.PR_CAPBSET_READ, uintptr(capability), 0, 0, 0) != nil {
			break // past the last that this kernel knows
		}
		p.add("drop capabilities", unix.SYS_PRCTL, unix.PR_CAPBSET_DROP, capability)
	}
	p.add("hide init", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
	p.add("set no_new_privs", unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	code := buildFilter(password)
	p.add("install the seccomp filter", unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, &unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]})
	p.advise("the kernel needs CONFIG_SECCOMP_FILTER")
}

// becomeAgent is what a program's process does before exec.
func (p *plan) becomeAgent() {
	p.add("setsid", unix.SYS_SETSID)
	if os.Geteuid() != AgentID {
		p.add("setgroups", unix.SYS_SETGROUPS, 0, 0)
		p.add("setgid", unix.SYS_SETGID, AgentID)
		p.add("setuid", unix.SYS_SETUID, AgentID)
	}
	p.add("drop capabilities", unix.SYS_CAPSET, &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, new([2]unix.CapUserData))
	p.add("enter "+Workspace, unix.SYS_CHDIR, Workspace)
}
