package confine

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go's monitor thread polls every 20 µs while a process is busy. The launcher has no use for it, so it has
// lazy timers, and programs get five times the kernel's default, which spares a short Go program most of that polling.
const launcherTimerSlack, programTimerSlack = 5 * time.Millisecond, 250 * time.Microsecond

// The launcher is one small thread of control. A fork takes longer the larger its heap, so that stays small too.
var launcherEnvironment = []string{"GOMAXPROCS=1", "GOGC=50", "GODEBUG=containermaxprocs=0,updatemaxprocs=0"}

// workerDeathSignal comes even if the worker's socket stays open.
const workerDeathSignal = syscall.SIGTERM

// StartLauncher starts a launcher, which lives no longer than the calling thread.
//
// It has a user namespace of its own, so that it can build roots whoever the worker's user is. Under root,
// programs get another id, that of nobody. Any other user has just one id to give, which they share with init.
func StartLauncher(socket *os.File) (*os.Process, error) {
	attributes := &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID,
		Setsid:     true, // a terminal's signals are for the worker
		Pdeathsig:  workerDeathSignal,
	}
	if os.Geteuid() == 0 {
		ids := []syscall.SysProcIDMap{{Size: 1}, {ContainerID: AgentID, HostID: NobodyID, Size: 1}}
		attributes.UidMappings, attributes.GidMappings = ids, ids
		attributes.GidMappingsEnableSetgroups = true
		attributes.Credential = &syscall.Credential{}
	} else {
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: AgentID, HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: AgentID, HostID: os.Getegid(), Size: 1}}
		attributes.AmbientCaps = []uintptr{
			unix.CAP_SYS_ADMIN, unix.CAP_SYS_CHROOT, unix.CAP_SYS_PTRACE, unix.CAP_DAC_OVERRIDE, unix.CAP_FOWNER,
		}
	}
	connections, err := openConnections()
	if err != nil {
		return nil, err
	}
	defer connections.Close()
	process, err := os.StartProcess("/proc/self/exe", []string{launcherName}, &os.ProcAttr{
		Dir: "/", Env: launcherEnvironment, Sys: attributes,
		Files: []*os.File{2: os.Stderr, controlFD: socket, connectionsFD: connections}, // Go opens /dev/null for the others
	})
	if err != nil {
		return nil, explainClone(err)
	}
	return process, nil
}

// launcher is the state of the thread that forks inits.
type launcher struct {
	roots *roots
	// start is never touched here, so each init gets it empty.
	start   []uintptr
	planned map[planKey]*initProcess
	arenas  []*arena
}

// launch starts an init for each socket that the worker sends, until the worker is gone.
func launch(worker Channel) error {
	signal.Ignore(syscall.SIGCHLD) // the kernel reaps; the worker watches each init through its pidfd
	workerDied := make(chan os.Signal, 1)
	signal.Notify(workerDied, workerDeathSignal)
	thread := unix.Gettid()
	var topGroups atomic.Value
	cleanUp := func() error {
		err := abortMounts(thread)
		tops, _ := topGroups.Load().([]string)
		removeGroups(tops)
		return err
	}
	go func() {
		<-workerDied
		exit(cleanUp())
	}()
	var l *launcher
	for {
		body, fds, err := worker.receive()
		if errors.Is(err, io.EOF) {
			return cleanUp()
		}
		var setup Setup
		if err = errors.Join(err, json.Unmarshal(body, &setup)); err != nil {
			return err
		}
		topGroups.Store(setup.TopGroups)
		if len(fds) > 0 {
			var pidfd int
			if l == nil { // so a failure lasts no longer than its cause
				l, err = newLauncher()
			}
			if err == nil {
				pidfd, err = l.forkInit(&setup, fds)
			}
			CloseAll(fds[1:]...)
			// If the worker has given up on this sandbox, init finds its socket closed and exits.
			control := channelAt(fds[0])
			if err != nil {
				_ = control.report(err.Error())
			} else {
				_ = control.report("", pidfd)
			}
			control.Close()
		}
	}
}

func newLauncher() (*launcher, error) {
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(launcherTimerSlack), 0, 0, 0); err != nil {
		return nil, os.NewSyscallError("prctl", err)
	}
	roots, err := openRoots()
	if err != nil {
		return nil, err
	}
	withholdMemory()
	buffer, err := mapMemory(maxStartBytes)
	if err != nil {
		return nil, errors.Join(err, roots.home.Close())
	}
	start := unsafe.Slice((*uintptr)(unsafe.Pointer(&buffer[0])), maxStartBytes/wordBytes)
	return &launcher{roots: roots, start: start, planned: map[planKey]*initProcess{}}, nil
}

// forkInit takes the descriptors of a Launch message: init's socket, and then its volume or the gate, if it has one.
func (l *launcher) forkInit(setup *Setup, fds []int) (pidfd int, err error) {
	inherited := &inheritance{socket: fds[0]}
	mount := fds[len(fds)-1]
	if len(fds) > 1 && !setup.Gated {
		inherited.volume = mount
	}
	defer func() { CloseAll(inherited.opened()...) }()
	if err := inherited.open(setup); err != nil {
		return 0, err
	}
	n, err := l.plan(planKey{setup.Features, *inherited})
	if err != nil {
		return 0, err
	}
	n.skipInodes = n.skipInodes[:stepsPerNumber*rand.IntN(socketNumbers)]
	var pid int
	if err := l.roots.within(setup, mount, func() { pid = n.launch() }); err != nil {
		return 0, err
	}
	if pid < 0 {
		return 0, explainClone(syscall.Errno(-pid))
	}
	if err := giveIdentity(pid); err != nil {
		CloseAll(int(n.pidfd))
		return 0, err
	}
	return int(n.pidfd), nil
}

// planKey is all that an init's plans depend on.
type planKey struct {
	features  Features
	inherited inheritance
}

// plan uses a plan again if it can. The inits that have one plan share its pages.
func (l *launcher) plan(key planKey) (*initProcess, error) {
	const maxPlans = 32
	if n := l.planned[key]; n != nil {
		return n, nil
	}
	if len(l.arenas) == maxPlans {
		for _, a := range l.arenas {
			a.free()
		}
		clear(l.planned)
		l.arenas = nil
	}
	a, err := newArena()
	if err != nil {
		return nil, err
	}
	l.arenas = append(l.arenas, a)
	n, err := planInit(a, &key.features, &key.inherited, l.start)
	if err == nil {
		l.planned[key] = n
	}
	return n, err
}

func (i *inheritance) open(setup *Setup) (err error) {
	if setup.Mount {
		if i.fuse, err = unix.Open("/dev/fuse", unix.O_PATH|unix.O_CLOEXEC, 0); err != nil {
			return fmt.Errorf("open /dev/fuse: %w: %s", err, fuseAdvice)
		}
	}
	if err := i.openGroups(setup); err != nil {
		return fmt.Errorf("open a sandbox's cgroup: %w", err)
	}
	return i.openMounts(setup)
}

func (i *inheritance) openGroups(setup *Setup) (err error) {
	if setup.Group != "" && hasClone3() {
		i.birthplace, err = unix.Open(setup.Group, unix.O_PATH|unix.O_CLOEXEC, 0)
		return err
	}
	for at, file := range setup.JoinFiles {
		if i.groups[at], err = unix.Open(file, unix.O_WRONLY|unix.O_CLOEXEC, 0); err != nil {
			return err
		}
	}
	return nil
}

// hasClone3 is false under a seccomp filter that restricts namespaces, which cannot see that call's flags.
func hasClone3() bool {
	_, _, errno := unix.RawSyscall(unix.SYS_CLONE3, 0, 0, 0)
	return errno == unix.EINVAL
}

// giveIdentity gives an init's user namespace the launcher's own ids. It also sees to it that when the machine
// runs out of memory, the kernel picks a sandbox and not the worker.
func giveIdentity(pid int) error {
	ids := fmt.Sprintf("%d %[1]d 1\n", AgentID)
	if os.Geteuid() == 0 {
		ids += "0 0 1\n"
	}
	for _, setting := range [][2]string{{"uid_map", ids}, {"gid_map", ids}, {"oom_score_adj", "1000"}} {
		if err := os.WriteFile(fmt.Sprintf("/proc/%d/%s", pid, setting[0]), []byte(setting[1]), 0); err != nil {
			return err
		}
	}
	return nil
}

func explainClone(err error) error {
	switch {
	case errors.Is(err, syscall.ENOSPC):
		return errors.New("the machine allows no more namespaces: " + namespaceLimits)
	case errors.Is(err, syscall.EPERM), errors.Is(err, syscall.EACCES):
		return errors.New("the kernel does not let this user create user namespaces: " + namespaceAdvice)
	case errors.Is(err, syscall.EINVAL):
		return errors.New("the kernel lacks namespaces: it needs CONFIG_USER_NS, CONFIG_PID_NS, CONFIG_NET_NS, CONFIG_IPC_NS and CONFIG_UTS_NS")
	}
	return fmt.Errorf("create a sandbox's namespaces: %w", err)
}

const (
	namespaceAdvice = "run the worker as root, or set the sysctl kernel.unprivileged_userns_clone=1 (Debian) or " +
		"kernel.apparmor_restrict_unprivileged_userns=0 (Ubuntu); a container must be privileged"
	namespaceLimits = "see that the sysctls user.max_*_namespaces leave room for every sandbox"
)
