package confine

import (
	"errors"
	"fmt"
	"os"
	"path"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// spawner is the one thread of init that starts programs.
//
// Go runs no code of ours between fork and exec, so whatever a program must be born with, this thread has
// already: the cgroups, the seccomp filter, no_new_privs and an empty bounding set. All of those belong to
// a thread, so init's main thread can still mount. The spawner keeps its own capabilities, to give each
// program a user id and a new IPC namespace; the program loses them at exec.
type spawner struct{ jobs chan func() }

func startSpawner(joinFiles []string) (*spawner, error) {
	s := &spawner{jobs: make(chan func())}
	go func() {
		runtime.LockOSThread()
		for job := range s.jobs {
			job()
		}
	}()
	return s, s.do(func() error { return confineThread(joinFiles) })
}

func (s *spawner) do(job func() error) error {
	done := make(chan error)
	s.jobs <- func() { done <- job() }
	return <-done
}

func confineThread(joinFiles []string) error {
	for _, file := range joinFiles {
		if err := os.WriteFile(file, []byte("0"), 0); err != nil {
			return fmt.Errorf("join a cgroup: %w", err)
		}
	}
	if err := unix.Unshare(unix.CLONE_NEWCGROUP); err != nil {
		return fmt.Errorf("create a cgroup namespace: %w: %s", err, namespaceAdvice)
	}
	if err := dropHeritableCapabilities(); err != nil {
		return fmt.Errorf("drop capabilities: %w", err)
	}
	if err := installFilter(); err != nil {
		return fmt.Errorf("install the seccomp filter (the kernel needs CONFIG_SECCOMP_FILTER): %w", err)
	}
	return setTimerSlack(defaultTimerSlack)
}

func dropHeritableCapabilities() error {
	for capability := uintptr(0); ; capability++ {
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0); errors.Is(err, unix.EINVAL) {
			break // past the last that this kernel knows
		} else if err != nil {
			return err
		}
	}
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var sets [2]unix.CapUserData
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return err
	}
	sets[0].Inheritable, sets[1].Inheritable = 0, 0 // this empties the ambient set too
	if err := unix.Capset(&header, &sets[0]); err != nil {
		return err
	}
	return unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
}

// spawn starts a program with the given standard streams.
func (s *spawner) spawn(start *Start, streams []int) (pid, pidfd int, err error) {
	argv := toStrings(start.Argv)
	attributes := &syscall.ProcAttr{
		Dir: Workspace,
		Env: toStrings(start.Env),
		Sys: &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWIPC, Setsid: true, PidFD: &pidfd},
	}
	for _, fd := range streams {
		attributes.Files = append(attributes.Files, uintptr(fd))
	}
	if os.Geteuid() != AgentID {
		attributes.Sys.Credential = &syscall.Credential{Uid: AgentID, Gid: AgentID}
	}
	program, err := findProgram(argv[0], attributes.Env)
	if err == nil {
		err = s.do(func() (err error) {
			pid, err = syscall.ForkExec(program, argv, attributes)
			return err
		})
	}
	if err != nil {
		return 0, 0, fmt.Errorf("%q: %w", argv[0], err)
	}
	return pid, pidfd, nil
}

// findProgram searches the PATH in env, whose relative entries start at the workspace.
func findProgram(name string, env []string) (string, error) {
	if strings.Contains(name, "/") {
		return name, nil
	}
	var search string
	for _, pair := range env {
		if value, ok := strings.CutPrefix(pair, "PATH="); ok {
			search = value
		}
	}
	for folder := range strings.SplitSeq(search, ":") {
		if !path.IsAbs(folder) {
			folder = path.Join(Workspace, folder)
		}
		program := path.Join(folder, name)
		var status syscall.Stat_t
		if syscall.Stat(program, &status) == nil && status.Mode&syscall.S_IFMT == syscall.S_IFREG && status.Mode&0o111 != 0 {
			return program, nil
		}
	}
	return "", fmt.Errorf("no such program on the sandbox's PATH (%s)", search)
}

func toStrings(list [][]byte) []string {
	converted := make([]string, len(list))
	for i, item := range list {
		converted[i] = string(item)
	}
	return converted
}
