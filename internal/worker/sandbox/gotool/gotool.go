// Package gotool is the half of package gocheck that runs inside sandboxes. The go command starts it in place of its
// tools and of each test binary, and it asks the worker for what an earlier check has made of the same inputs.
//
// Each request has a connection of its own to the agent socket, and is in that socket's frames:
//
//	Verb, Output, the tool, a key              ->
//	                                           <-  Have, with bytes; or else Make
//	bytes, if the tool has succeeded           ->
//
//	Verb, Test, and a Program                  ->
//	                                           <-  Make, unless a pass is known for its link
//	the binary's digest                        ->
//	                                           <-  Send, unless a pass is known for that
//	bytes                                      ->
//	                                           <-  any number of Printed, and then Passed or Failed
//
// Bytes are a frame with their count, and then themselves.
package gotool

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// Verb is the binary's first argument when it is this program, and the first field of each request.
const Verb = "go-tool"

// The words of the protocol.
const (
	Output  = "output"
	Test    = "test"
	Have    = "have"
	Make    = "make"
	Send    = "send"
	Printed = "printed"
	Passed  = "passed"
	Failed  = "failed"
)

// The program's jobs.
const toolJob, testJob, runJob, goJob, guardJob = "tool", "test", "run", "go", "guard"

const self = confine.BinaryDir + "/branchyard"

// These are flags for the go command. TestFlag must come with ToolFlag, whose links it completes.
const (
	ToolFlag = "-toolexec=" + self + " " + Verb + " " + toolJob
	TestFlag = "-exec=" + self + " " + Verb + " " + testJob
)

// Main takes the arguments that follow Verb, and returns the exit code.
func Main(arguments []string) int {
	var err error
	switch job, argv := arguments[0], arguments[1:]; {
	case job == toolJob && len(argv) > 0:
		err = runTool(argv)
	case job == testJob && len(argv) > 0:
		err = requestTest(argv)
	case job == runJob && len(argv) > 1:
		err = runTest(argv[0], argv[1:])
	case job == goJob && len(argv) > 2:
		err = runGo(argv[0], argv[1], argv[2:])
	case job == guardJob && len(argv) > 0:
		err = runGuarded(argv)
	default:
		err = errors.New("only a check's go command runs this")
	}
	if code, ok := errors.AsType[exitCode](err); ok {
		return int(code)
	} else if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}

// An exitCode is a failure that needs no more words.
type exitCode int

func (c exitCode) Error() string { return "exit status " + strconv.Itoa(int(c)) }

// quietly returns the error of a program that has said for itself why it failed.
func quietly(err error) error {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return exitCode(exit.ExitCode())
	}
	return err
}

// Lasting returns an environment without the variables that differ from run to run, which no kept result follows.
func Lasting(env []string) []string {
	return slices.DeleteFunc(slices.Clone(env), func(pair string) bool {
		return strings.HasPrefix(pair, agent.RunVariable+"=") || strings.HasPrefix(pair, agent.AttemptVariable+"=")
	})
}

// A Conn is either end of one request.
type Conn struct {
	In  *bufio.Reader
	Out *bufio.Writer
}

// Say sends a frame.
func (c Conn) Say(words ...string) error {
	fields := make([][]byte, len(words))
	for i, word := range words {
		fields[i] = []byte(word)
	}
	return agent.WriteFrame(c.Out, fields)
}

// Hear receives a frame, which has at least one word.
func (c Conn) Hear() ([]string, error) {
	const mostFields, mostBytes = 8, 4 << 20
	fields, err := agent.ReadFrame(c.In, mostFields, mostBytes)
	return Words(fields), err
}

// UntilHangUp returns a context that ends with the connection, on which nothing more is to be heard.
func (c Conn) UntilHangUp(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		_, _ = c.In.ReadByte() // whatever comes is its end
		cancel()
	}()
	return ctx, cancel
}

// Words returns a frame's fields as text.
func Words(fields [][]byte) (words []string) {
	for _, field := range fields {
		words = append(words, string(field))
	}
	return words
}

// SendFile sends the bytes of a file that has just been opened.
func (c Conn) SendFile(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return c.sendBytes(file, info.Size())
}

func (c Conn) sendBytes(from io.Reader, count int64) error {
	if err := c.Say(strconv.FormatInt(count, 10)); err != nil {
		return err
	}
	// Each write of a check stops for its tracer, so they are few.
	_, err := io.CopyBuffer(struct{ io.Writer }{c.Out}, io.LimitReader(from, count), make([]byte, min(count+1, 1<<20)))
	return cmp.Or(err, c.Out.Flush())
}

// ReceiveBytes fails if there are more than so many, or if they are cut short.
func (c Conn) ReceiveBytes(to io.Writer, most int64) (int64, error) {
	words, err := c.Hear()
	if err != nil {
		return 0, err
	}
	count, err := strconv.ParseInt(words[0], 10, 64)
	if err != nil || count > most {
		return 0, cmp.Or(err, fmt.Errorf("%d bytes are more than the tenant's --cache has room for", count))
	}
	return io.CopyN(to, c.In, count)
}

// ask begins a request. The connection lasts as long as the process.
func ask(request ...string) (Conn, error) {
	fd, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err == nil {
		err = syscall.Connect(fd, &syscall.SockaddrUnix{Name: confine.SocketPath})
	}
	if err != nil {
		return Conn{}, &os.PathError{Op: "connect", Path: confine.SocketPath, Err: err}
	}
	socket := os.NewFile(uintptr(fd), confine.SocketPath)
	c := Conn{bufio.NewReader(socket), bufio.NewWriter(socket)}
	return c, c.Say(append([]string{Verb}, request...)...)
}

// No argument or variable can have this in it.
const terminator = "\x00"

func join(list []string) string { return strings.Join(append(slices.Clip(list), ""), terminator) }

func split(joined string) []string {
	list := strings.Split(joined, terminator)
	return list[:len(list)-1]
}
