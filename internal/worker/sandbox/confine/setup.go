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
	// mounts has room for the cache and each cgroup controller.
	mounts [6]detachedMount
	// volume is the mount that holds the temporary folders, or 0. Like socket, it comes from the worker.
	volume int
	// fuse names the host's FUSE device, which the sandbox's root does not hold. It is 0 without a mount.
	fuse int
	// groups has room for a file for each cgroup controller.
	groups [4]int
	// birthplace is the cgroup that init is forked into, or 0.
	birthplace int
}

func (i *inheritance) opened() []int {
	return opened(append(i.used(), i.birthplace))
}

// used returns the descriptors that init uses once, and then closes.
func (i *inheritance) used() []int {
	fds := append(i.groups[:], i.fuse)
	for _, m := range i.mounts {
		fds = append(fds, m.fd)
	}
	return opened(fds)
}

func opened(fds []int) []int {
	return slices.DeleteFunc(slices.Clone(fds), func(fd int) bool { return fd <= 0 })
}

// ownDescriptors are those that an init opens and keeps. Their numbers are above all that it inherits.
type ownDescriptors struct {
	children, interfaces, queues, listener int
}

// planInit plans a sandbox's whole life.
func planInit(a *arena, features *Features, inherited *inheritance, start []uintptr) (*initProcess, error) {
	var password uint64
	if _, err := unix.Getrandom(unsafe.Slice((*byte)(unsafe.Pointer(&password)), 8), 0); err != nil {
		return nil, os.NewSyscallError("getrandom", err)
	}
	needed := opened(append(inherited.used(), inherited.socket, inherited.volume))
	last := slices.Max(needed)
	own := &ownDescriptors{last + 1, last + 2, last + 3, last + 4}
	detach, setUp, open, enter := plan{arena: a}, plan{arena: a}, plan{arena: a}, plan{arena: a}
	furnish, remove := plan{arena: a, password: uintptr(password)}, plan{arena: a, password: uintptr(password)}

	detach.leaveLauncher(needed)
	setUp.joinGroups(opened(inherited.groups[:]))
	setUp.watchChildren(own)
	onDisk := inherited.volume > 0 || features.Gated
	if inherited.volume > 0 {
		setUp.attachVolume(inherited.volume)
	}
	err := errors.Join(setUp.completeRoot(inherited.mounts[:]), setUp.raiseLoopback())
	setUp.openProbed(own, features)
	if features.Mount {
		setUp.mountWorkspace(inherited.fuse)
		open.attachWorkspace()
	}
	open.add("enter "+Workspace, unix.SYS_CHDIR, Workspace)
	err = errors.Join(err, open.setLimits(features))
	open.restrictPrograms(password, features)
	listener := -1
	if features.HoldAllocations {
		listener = own.listener
		open.add("dup3", unix.SYS_DUP3, features.Devices(), listener, unix.O_CLOEXEC)
	}
	skip, listen := furnish, furnish
	furnish.mountScratch(features.ScratchBytes, onDisk)
	skip.skipInodes()
	listen.openListeners(features)
	enter.becomeAgent()
	remove.clear(onDisk)

	// What an init writes comes first and together, so that it has few pages of its own.
	n := &keep(a, []initProcess{{}})[0]
	n.scratch = probeScratch(a, onDisk)
	n.namespaces, n.password = probeNamespaces(a, own), uintptr(password)
	for i, fd := range []int{inherited.socket, own.children, listener} {
		n.waiting[i] = unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}
	}
	n.devices, n.furnishings, n.start = features.Devices(), features.Furnishings(), start
	n.arena, n.pageBytes, n.birth.cgroup = address(&a.memory[0]), uintptr(os.Getpagesize()), uintptr(inherited.birthplace)
	n.detach, n.setUp, n.open, n.furnish = detach.finish(), setUp.finish(), open.finish(), furnish.finish()
	n.skipInodes, n.listen = skip.finish(), listen.finish()
	n.enter, n.clear = enter.finish(), remove.finish()
	return n, err
}

// watchChildren lets init wait for a child and for the worker at once.
func (p *plan) watchChildren(own *ownDescriptors) {
	children := uint64(1) << (unix.SIGCHLD - 1)
	p.add("sigprocmask", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, &children, 0, signalSetBytes)
	p.add("signalfd", unix.SYS_SIGNALFD4, -1, &children, signalSetBytes, unix.SFD_NONBLOCK)
	p.renumber(0, own.children)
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
	p.add("setsid", unix.SYS_SETSID)
	p.add("umask", unix.SYS_UMASK, 0o022)
}

// joinGroups comes first, so that the tenant pays for the rest.
func (p *plan) joinGroups(groups []int) {
	for _, fd := range groups {
		p.add("join a cgroup", unix.SYS_WRITE, fd, "0", 1)
		p.closeRange(fd, fd)
	}
	p.add("create a sandbox's namespaces", unix.SYS_UNSHARE, unix.CLONE_NEWNET|unix.CLONE_NEWIPC|unix.CLONE_NEWUTS|unix.CLONE_NEWCGROUP)
	p.advise(namespaceLimits)
	p.add("sethostname", unix.SYS_SETHOSTNAME, hostname, len(hostname))
}

// completeRoot adds what a sandbox does not share with others.
func (p *plan) completeRoot(detached []detachedMount) error {
	p.attach(detached)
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
	limits := map[int]uint64{
		unix.RLIMIT_CORE: 0, unix.RLIMIT_NOFILE: openFiles, unix.RLIMIT_NPROC: features.Processes,
	}
	if features.Watched {
		limits[unix.RLIMIT_NOFILE] = WatchedFiles() + 1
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
func (p *plan) restrictPrograms(password uint64, features *Features) {
	for capability := 0; ; capability++ {
		if unix.Prctl(unix.PR_CAPBSET_READ, uintptr(capability), 0, 0, 0) != nil {
			break // past the last that this kernel knows
		}
		p.add("drop capabilities", unix.SYS_PRCTL, unix.PR_CAPBSET_DROP, capability)
	}
	p.add("hide init", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
	p.add("set no_new_privs", unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	code := keep(p.arena, buildFilter(password, features))
	flags := 0
	if features.HoldAllocations {
		flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER
	}
	program := &[2]uintptr{uintptr(len(code)), address(&code[0])} // struct sock_fprog, on a little-endian machine
	p.add("install the seccomp filter", unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, program)
	p.advise("the kernel needs CONFIG_SECCOMP_FILTER")
}

// becomeAgent is what a program's process does before exec. It stays in init's session, since for a new one the
// kernel would make a scheduling group, with a part for every CPU.
func (p *plan) becomeAgent() {
	p.add("setpgid", unix.SYS_SETPGID, 0, 0)
	p.add("sigprocmask", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, new(uint64), 0, signalSetBytes)
	if os.Geteuid() != AgentID {
		p.add("setgroups", unix.SYS_SETGROUPS, 0, 0)
		p.add("setgid", unix.SYS_SETGID, AgentID)
		p.add("setuid", unix.SYS_SETUID, AgentID)
	}
	p.add("drop capabilities", unix.SYS_CAPSET, &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, new([2]unix.CapUserData))
}
