// Package supervisor is the agent of an open branch: a program in the sandbox that starts commands for the worker.
//
// It speaks in frames on the sandbox's first connection to the socket. The worker makes each command's pipes and sends
// their far ends along, so no input or output passes through here. The worker trusts nothing that it says.
package supervisor

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/branchyard/branchyard/agent"
)

// Command is the binary's only argument when it is the supervisor.
const Command = "supervise-branch"

// The first field of a frame. The second names the command.
const (
	// Start is followed by more variables, with zero bytes between them, and then by the arguments.
	// With it come standard output and standard error.
	Start = "start"
	// StartWithInput is Start with standard input before those.
	StartWithInput = "start_with_input"
	// StartOwn is Start for one of the worker's own commands. It does not touch the workspace, and starts even during a pause.
	StartOwn = "start_own"
	// Kill ends the command's process group.
	Kill = "kill"
	// Pause stops every process until Resume. It is answered like a command, which exits 0 if all of them are still.
	Pause = "pause"
	// KillAll ends every process, and is answered likewise.
	KillAll = "kill_all"
	// Resume ends a pause.
	Resume = "resume"
	// Exited is the supervisor's one frame. It is followed by the exit code.
	Exited = "exited"
)

// The exit codes of a command that never ran, as in a shell.
const (
	cannotRun = 126
	notFound  = 127
)

type supervisor struct {
	socket   int
	received []*os.File

	// path is the sandbox's PATH.
	path string

	// starting is held while a caller's command starts, and throughout a pause.
	starting      sync.Mutex
	paused        bool
	stoppedBefore []int

	mu      sync.Mutex
	replies *bufio.Writer
	running map[string]*job
}

// A job is a command that has yet to exit.
type job struct {
	group  int // zero until it has started
	killed bool
}

// Main serves until the worker ends the sandbox. It never returns 0, which would ask for a commit.
func Main() int {
	// A command's `pkill` must not end the branch. Ignoring these instead would have commands ignore them too.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM)
	makeThreads()
	unmapUnusedCode()
	if err := serve(); !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
		fmt.Fprintln(os.Stderr, "branchyard: the open branch's supervisor has stopped:", err)
	}
	return 1
}

func serve() error {
	socket, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err := syscall.Connect(socket, &syscall.SockaddrUnix{Name: os.Getenv(agent.SocketVariable)}); err != nil {
		return err
	}
	s := &supervisor{socket: socket, replies: bufio.NewWriter(os.NewFile(uintptr(socket), "socket")), running: map[string]*job{}}
	s.path = os.Getenv("PATH")
	for orders := bufio.NewReader(s); ; {
		order, err := agent.ReadFrame(orders, math.MaxInt, math.MaxInt)
		if err != nil {
			return err
		}
		if len(order) < 2 {
			return agent.ErrProtocol
		}
		switch verb, call := string(order[0]), string(order[1]); {
		case verb == Kill:
			s.change(call, func(j *job) { j.killed = true })
		case verb == Pause:
			s.answer(call, s.pause())
		case verb == Resume:
			s.resume()
		case verb == KillAll:
			s.answer(call, signalAll(syscall.SIGKILL, ended))
		case verb == StartOwn && len(s.received) >= 2:
			s.add(call)
			s.start(call, order[2:], s.take(2), "/", nil)
		case verb == Start && len(s.received) >= 2:
			s.startAside(call, order[2:], s.take(2))
		case verb == StartWithInput && len(s.received) >= 3:
			s.startAside(call, order[2:], s.take(3))
		default:
			return agent.ErrProtocol
		}
	}
}

// Read reads from the socket, and keeps the descriptors that come with the bytes.
func (s *supervisor) Read(p []byte) (int, error) {
	control := make([]byte, syscall.CmsgSpace(3*4))
	count, size, _, _, err := syscall.Recvmsg(s.socket, p, control, syscall.MSG_CMSG_CLOEXEC)
	if errors.Is(err, syscall.EINTR) {
		return s.Read(p)
	} else if err != nil || count == 0 {
		return 0, cmp.Or(err, io.EOF)
	}
	messages, err := syscall.ParseSocketControlMessage(control[:size])
	for _, message := range messages {
		fds, _ := syscall.ParseUnixRights(&message) // the worker sends nothing else
		for _, fd := range fds {
			s.received = append(s.received, os.NewFile(uintptr(fd), "pipe"))
		}
	}
	return count, err
}

func (s *supervisor) take(count int) (pipes []*os.File) {
	pipes, s.received = s.received[:count], s.received[count:]
	return pipes
}

func (s *supervisor) add(call string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running[call] = &job{}
}

// startAside leaves the supervisor free to take orders while it looks for a program, which another run may have reserved.
func (s *supervisor) startAside(call string, arguments [][]byte, pipes []*os.File) {
	s.add(call)
	env, arguments := strings.FieldsFunc(string(arguments[0]), func(r rune) bool { return r == 0 }), arguments[1:]
	s.usePath(env)
	go func() {
		_, _ = exec.LookPath(string(arguments[0])) // start meets any error
		s.starting.Lock()
		defer s.starting.Unlock()
		s.start(call, arguments, pipes, "", env)
	}()
}

// usePath has programs looked for on the PATH that a command with these further variables gets.
func (s *supervisor) usePath(env []string) {
	path := s.path
	for _, pair := range env {
		if value, found := strings.CutPrefix(pair, "PATH="); found {
			path = value
		}
	}
	_ = os.Setenv("PATH", path) // it has no zero byte
}

func (s *supervisor) start(call string, arguments [][]byte, pipes []*os.File, dir string, env []string) {
	argv := make([]string, len(arguments))
	for i := range argv {
		argv[i] = string(arguments[i])
	}
	command := exec.Command(argv[0], argv[1:]...)
	if errors.Is(command.Err, exec.ErrDot) { // the run's own PATH asks for that
		command.Err = nil
	}
	command.Dir, command.SysProcAttr = dir, &syscall.SysProcAttr{Setsid: true}
	command.Env = append(command.Environ(), env...)
	command.Stdout, command.Stderr = pipes[len(pipes)-2], pipes[len(pipes)-1]
	if len(pipes) == 3 {
		command.Stdin = pipes[0]
	}
	err := command.Start()
	if err != nil {
		fmt.Fprintf(command.Stderr, "branchyard: cannot start %.200q: %v\n", argv[0], errors.Unwrap(err))
	}
	for _, pipe := range pipes {
		pipe.Close()
	}
	switch {
	case errors.Is(err, exec.ErrNotFound), errors.Is(err, fs.ErrNotExist):
		s.report(call, notFound)
	case err != nil:
		s.report(call, cannotRun)
	default:
		s.change(call, func(j *job) { j.group = command.Process.Pid })
		go func() { s.report(call, wait(command)) }()
	}
}

func wait(command *exec.Cmd) int {
	awaitExit(command.Process.Pid)
	_ = command.Wait() // the state says how it ended
	if status, _ := command.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		return 128 + int(status.Signal())
	}
	return command.ProcessState.ExitCode()
}

func (s *supervisor) report(call string, code int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.running, call)
	_ = agent.WriteFrame(s.replies, [][]byte{[]byte(Exited), []byte(call), []byte(strconv.Itoa(code))}) // the next read fails too
}

func (s *supervisor) answer(call string, succeeded bool) {
	if succeeded {
		s.report(call, 0)
	} else {
		s.report(call, 1)
	}
}

// change kills a job once it has both started and been told to end.
func (s *supervisor) change(call string, do func(*job)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if j := s.running[call]; j != nil {
		if do(j); j.killed && j.group != 0 {
			_ = syscall.Kill(-j.group, syscall.SIGKILL) // it may just have ended
		}
	}
}
