package gitshim

import (
	"bufio"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// The names under which git calls this program.
const (
	monitorProgram = "git-fsmonitor-branchyard"
	remoteProgram  = "git-remote-branchyard"
)

// shadowVariable is set for a git that works in a shadow, where nothing else changes a file.
const shadowVariable = "BRANCHYARD_GIT_SHADOW"

// A worker is a connection to the sandbox's socket.
type worker struct{ *bufio.ReadWriter }

func dial() (*worker, error) {
	fd, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err == nil {
		err = syscall.Connect(fd, &syscall.SockaddrUnix{Name: confine.SocketPath}) // a tool may have cleared the environment
	}
	if err != nil {
		return nil, &os.PathError{Op: "connect", Path: confine.SocketPath, Err: err}
	}
	socket := os.NewFile(uintptr(fd), confine.SocketPath)
	return &worker{bufio.NewReadWriter(bufio.NewReader(socket), bufio.NewWriter(socket))}, nil
}

func (w *worker) send(name string, fields ...[]byte) ([][]byte, error) {
	if err := agent.WriteFrame(w.Writer, append([][]byte{[]byte(name)}, fields...)); err != nil {
		return nil, err
	}
	reply, err := agent.ReadFrame(w.Reader, math.MaxInt, math.MaxInt)
	if err != nil {
		return nil, err
	}
	if string(reply[0]) != "ok" {
		return nil, errors.New(string(reply[len(reply)-1]))
	}
	return reply[1:], nil
}

func (w *worker) call(name string, request *gitcall.Request) (*gitcall.Reply, error) {
	fields, err := w.send(name, gitcall.Encode(request)...)
	if err != nil {
		return nil, err
	}
	var reply gitcall.Reply
	return &reply, gitcall.Decode(fields, &reply)
}

// reportFailure has the running check fail, if there is one and err leaves a question unanswered. It returns err.
// A gate such as `git diff origin/master | xargs lint` ignores git's exit code, and would pass having linted nothing.
func (c *command) reportFailure(err error) error {
	exit, fromGit := err.(*exec.ExitError) //nolint:errorlint // a wrapped one is a failure of ours
	if err == nil || fromGit && (!c.asks || !isFatal(exit) || c.wasDismissed(exit)) {
		return err
	}
	if _, failure := c.worker.send("unanswered", []byte("git "+c.name)); failure != nil {
		return errors.Join(err, failure)
	}
	return err
}

// wasDismissed reports whether a caller that wants no more answers stopped git: a helper that waits for questions, or
// one whose output nobody reads any more. Any other was cut short, as by timeout(1).
func (c *command) wasDismissed(exit *exec.ExitError) bool {
	if !slices.Contains([]syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP}, exit.Sys().(syscall.WaitStatus).Signal()) {
		return false
	}
	output := []unix.PollFd{{Fd: int32(unix.Stdout)}}
	_, _ = unix.Poll(output, 0) // if it fails, the output counts as read
	return readsNames(c.name, c.args) || slices.Contains(c.args, "--stdin") || output[0].Revents != 0
}

func isFatal(exit *exec.ExitError) bool {
	status := exit.Sys().(syscall.WaitStatus)
	return exit.ExitCode() == exitFatal || exit.ExitCode() == exitUsage || status.Signaled() && status.Signal() != syscall.SIGPIPE
}

// monitor is git's fsmonitor hook, of version 2. It names the files that may have changed since it gave a token.
func monitor(args []string) error {
	if len(args) != 2 {
		return errors.New("git runs this program, with a version and a token")
	}
	reply := &gitcall.Reply{Token: args[1]}
	if os.Getenv(shadowVariable) == "" {
		w, err := dial()
		if err != nil {
			return err
		}
		if reply, err = w.call(gitcall.Monitor, &gitcall.Request{Token: args[1]}); err != nil {
			return err
		}
	}
	_, err := os.Stdout.WriteString(strings.Join(append([]string{reply.Token}, reply.Dirty...), "\x00") + "\x00")
	return err
}

// serveRemote is the remote helper of origin, as in gitremote-helpers(7). The repository has all that it offers.
func serveRemote([]string) error {
	w, err := dial()
	if err != nil {
		return err
	}
	for input, inBatch := bufio.NewScanner(os.Stdin), false; input.Scan(); {
		switch request := input.Text(); {
		case request == "capabilities":
			fmt.Print("fetch\npush\noption\n\n")
		case strings.HasPrefix(request, "option "):
			fmt.Println("ok")
		case request == "list":
			reply, err := w.call(gitcall.Open, &gitcall.Request{Nested: true})
			if err != nil {
				return err
			}
			fmt.Printf("%s refs/heads/main\n@refs/heads/main HEAD\n\n", reply.Trunk)
		case strings.HasPrefix(request, "fetch "):
			inBatch = true
		case request != "":
			return errors.New("there is nothing to push in a Branchyard branch: every change lands when the agent exits 0")
		case !inBatch:
			return nil
		default:
			inBatch = false
			fmt.Println()
		}
	}
	return nil
}
