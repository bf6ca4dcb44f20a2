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
	"sync"
	"syscall"

	"github.com/branchyard/branchyard/agent"
)

// Command is the binary's only argument when it is the supervisor.
const Command = "supervise-branch"

// The first field of a frame. The second is the call that names the command.
const (
	// Start is followed by the arguments. With it come standard output and standard error.
	Start = "start"
	// StartWithInput is Start with standard input before those.
	StartWithInput = "start_with_input"
	// Kill ends the command's process group.
	Kill = "kill"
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

	mu      sync.Mutex
	replies *bufio.Writer
	running map[string]*os.Process
}

// Main serves until the worker ends the sandbox. It never returns 0, which would ask for a commit.
func Main() int {
	// A command's `pkill` must not end the branch. Ignoring these instead would have commands ignore them too.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM)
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
	s := &supervisor{socket: socket, replies: bufio.NewWriter(os.NewFile(uintptr(socket), "socket")), running: map[string]*os.Process{}}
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
			s.kill(call)
		case verb == Start && len(s.received) >= 2:
			s.start(call, order[2:], s.take(2))
		case verb == StartWithInput && len(s.received) >= 3:
			s.start(call, order[2:], s.take(3))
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

func (s *supervisor) start(call string, arguments [][]byte, pipes []*os.File) {
	argv := make([]string, len(arguments))
	for i := range argv {
		argv[i] = string(arguments[i])
	}
	command := exec.Command(argv[0], argv[1:]...)
	if errors.Is(command.Err, exec.ErrDot) { // the run's own PATH asks for that
		command.Err = nil
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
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
		s.mu.Lock()
		defer s.mu.Unlock()
		s.running[call] = command.Process
		go func() { s.report(call, wait(command)) }()
	}
}

func wait(command *exec.Cmd) int {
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

func (s *supervisor) kill(call string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if process := s.running[call]; process != nil {
		_ = syscall.Kill(-process.Pid, syscall.SIGKILL) // it may just have ended
	}
}
