package confine

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const namespaces = unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWNET |
	unix.CLONE_NEWIPC | unix.CLONE_NEWUTS

// Go's monitor thread polls every 20 µs while a process is busy, which would be a seventh of init's CPU.
// Init has no use for it, so it inherits lazy timers, and gives programs the kernel's default again.
const initTimerSlack, defaultTimerSlack = 5 * time.Millisecond, 50 * time.Microsecond

func setTimerSlack(slack time.Duration) error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0))
}

// WorkerDeathSignal must be the launcher's parent-death signal. It comes even if the worker's socket stays open.
const WorkerDeathSignal = syscall.SIGTERM

// launch starts an init for each socket that the worker sends, until the worker is gone.
func launch(worker Channel) error {
	signal.Ignore(syscall.SIGCHLD) // the kernel reaps; the worker watches each init through its pidfd
	workerDied := make(chan os.Signal, 1)
	signal.Notify(workerDied, WorkerDeathSignal)
	go func() {
		<-workerDied
		exit(abortMounts())
	}()
	if err := setTimerSlack(initTimerSlack); err != nil {
		return err
	}
	for {
		fds, err := worker.Receive(&struct{}{})
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		for _, fd := range fds {
			pid, pidfd, err := cloneInit(fd)
			// If the worker has given up on this sandbox, init finds its socket closed and exits.
			control := channelAt(fd)
			if err != nil {
				_ = control.Send(Report{Error: explainClone(err)})
			} else {
				_ = control.Send(Report{PID: pid}, pidfd)
			}
			control.Close()
		}
	}
}

// cloneInit starts an init with the worker's own user id. Under root, programs get another id, that of
// nobody. Any other user has just one id to give, which init and its programs share.
func cloneInit(control int) (pid, pidfd int, err error) {
	attributes := &syscall.SysProcAttr{Cloneflags: namespaces, Pdeathsig: syscall.SIGKILL, PidFD: &pidfd}
	if os.Geteuid() == 0 {
		ids := []syscall.SysProcIDMap{{Size: 1}, {ContainerID: AgentID, HostID: NobodyID, Size: 1}}
		attributes.UidMappings, attributes.GidMappings = ids, ids
		attributes.GidMappingsEnableSetgroups = true
		attributes.Credential = &syscall.Credential{}
	} else {
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: AgentID, HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: AgentID, HostID: os.Getegid(), Size: 1}}
		attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_NET_ADMIN, unix.CAP_SETPCAP}
	}
	pid, err = syscall.ForkExec("/proc/self/exe", []string{initName}, &syscall.ProcAttr{
		Env:   Environment,
		Files: []uintptr{0, 1, 2, uintptr(control)},
		Sys:   attributes,
	})
	return pid, pidfd, err
}

func explainClone(err error) string {
	switch {
	case errors.Is(err, syscall.ENOSPC):
		return "the machine allows no more namespaces: raise the sysctls user.max_user_namespaces and user.max_net_namespaces"
	case errors.Is(err, syscall.EPERM), errors.Is(err, syscall.EACCES):
		return "the kernel does not let this user create user namespaces: " + namespaceAdvice
	case errors.Is(err, syscall.EINVAL):
		return "the kernel lacks namespaces: it needs CONFIG_USER_NS, CONFIG_PID_NS, CONFIG_NET_NS, CONFIG_IPC_NS and CONFIG_UTS_NS"
	}
	return fmt.Sprintf("create a sandbox's namespaces: %v", err)
}

const namespaceAdvice = "run the worker as root, or set the sysctl kernel.unprivileged_userns_clone=1 (Debian) or " +
	"kernel.apparmor_restrict_unprivileged_userns=0 (Ubuntu); a container must be privileged"
