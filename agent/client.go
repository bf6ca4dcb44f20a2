package agent

import (
	"bufio"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// ErrOutsideRun is what Connect returns to a program that Branchyard did not start.
var ErrOutsideRun = errors.New("not inside a Branchyard run: " + SocketVariable + " is not set")

// Client is a connection to a branch. It is safe for concurrent use, and makes one call at a time.
type Client struct {
	mu     sync.Mutex
	socket *os.File
	reader *bufio.Reader
	writer *bufio.Writer
}

var (
	_ Calls    = (*Client)(nil)
	_ Repairer = (*Client)(nil)
)

// Connect connects to the branch of the run that this program is part of.
func Connect() (*Client, error) {
	path := os.Getenv(SocketVariable)
	if path == "" {
		return nil, ErrOutsideRun
	}
	return Dial(path)
}

// Dial connects to the branch socket at path. It avoids package net, which would link the C library.
func Dial(path string) (*Client, error) {
	syscall.ForkLock.RLock()
	fd, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fd)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	socket := os.NewFile(uintptr(fd), path)
	if err := syscall.Connect(fd, &syscall.SockaddrUnix{Name: path}); err != nil {
		socket.Close()
		return nil, &os.PathError{Op: "connect", Path: path, Err: err}
	}
	return &Client{socket: socket, reader: bufio.NewReader(socket), writer: bufio.NewWriter(socket)}, nil
}

// Close closes the connection, and fails a call that waits. The branch keeps its changes.
func (c *Client) Close() error {
	raw, _ := c.socket.SyscallConn() // fails only for a nil file
	// A call that waits keeps the descriptor open. Close reports a connection that is closed already.
	_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) })
	return c.socket.Close()
}

// call sends one request. The result is a whole number of records of the given width.
func (c *Client) call(width int, verb string, arguments ...[]byte) ([][]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := WriteFrame(c.writer, append([][]byte{[]byte(verb)}, arguments...)); err != nil {
		return nil, fmt.Errorf("%s: %w", verb, err)
	}
	c.awaitReply()
	reply, err := ReadFrame(c.reader, math.MaxInt, math.MaxInt)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", verb, err)
	}
	status, result := string(reply[0]), reply[1:]
	switch {
	case status == "ok" && len(result)%width == 0:
		return result, nil
	case status != "ok" && len(result) == 1:
		return nil, &Error{Code: status, Message: string(result[0])}
	}
	return nil, fmt.Errorf("%s: the reply is %w", verb, ErrProtocol)
}

func (c *Client) do(verb string, arguments ...[]byte) error {
	_, err := c.call(1, verb, arguments...)
	return err
}

// optional makes a call that returns one field or none.
func (c *Client) optional(verb string, arguments ...[]byte) ([]byte, bool, error) {
	result, err := c.call(1, verb, arguments...)
	if len(result) == 0 {
		return nil, false, err
	}
	return result[0], true, nil
}

// records makes a call and parses each record of its result.
func records[T any](c *Client, width int, parse func([][]byte) T, verb string, arguments ...[]byte) ([]T, error) {
	result, err := c.call(width, verb, arguments...)
	var parsed []T
	for ; len(result) > 0; result = result[width:] {
		parsed = append(parsed, parse(result))
	}
	return parsed, err
}

func decimal(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

// number parses a field that the server formatted.
func number(field []byte) int64 {
	n, _ := strconv.ParseInt(string(field), 10, 64)
	return n
}

// ReadFile implements Calls.
func (c *Client) ReadFile(path string) ([]byte, error) {
	data, _, err := c.optional("read", []byte(path))
	return data, err
}

// ReadFiles implements Calls.
func (c *Client) ReadFiles(paths []string) ([]File, error) {
	arguments := make([][]byte, len(paths))
	for i, path := range paths {
		arguments[i] = []byte(path)
	}
	return records(c, 2, func(f [][]byte) File { return File{Found: number(f[0]) == 1, Data: f[1]} }, "read_many", arguments...)
}

// Stat implements Calls.
func (c *Client) Stat(path string) (Info, error) {
	f, err := c.call(3, "stat", []byte(path))
	if len(f) == 0 {
		return Info{}, err
	}
	return Info{Mode: uint32(number(f[0])), Size: number(f[1]), MtimeNs: number(f[2])}, nil
}

// List implements Calls.
func (c *Client) List(dir string) ([]DirEntry, error) {
	return records(c, 2, func(f [][]byte) DirEntry { return DirEntry{Name: string(f[0]), Dir: number(f[1]) == 1} }, "list", []byte(dir))
}

// WriteFile implements Calls.
func (c *Client) WriteFile(path string, data []byte) error { return c.do("write", []byte(path), data) }

// Remove implements Calls.
func (c *Client) Remove(path string) error { return c.do("remove", []byte(path)) }

// Rename implements Calls.
func (c *Client) Rename(from, to string) error { return c.do("rename", []byte(from), []byte(to)) }

// Append implements Calls.
func (c *Client) Append(path string, data []byte) error { return c.do("append", []byte(path), data) }

// AppendLines is Append, but first ends the file's last line if that has no line feed.
func (c *Client) AppendLines(path string, data []byte) error {
	return c.do("append_lines", []byte(path), data)
}

// Line implements Calls.
func (c *Client) Line(path string, number int) (string, bool, error) {
	text, found, err := c.optional("line", []byte(path), decimal(int64(number)))
	return string(text), found, err
}

// SetLine implements Calls.
func (c *Client) SetLine(path string, number int, text string) error {
	return c.do("set_line", []byte(path), decimal(int64(number)), []byte(text))
}

// Entry implements Calls.
func (c *Client) Entry(path, key string) (string, bool, error) {
	value, found, err := c.optional("entry", []byte(path), []byte(key))
	return string(value), found, err
}

// SetEntry implements Calls.
func (c *Client) SetEntry(path, key, value string) error {
	return c.do("set_entry", []byte(path), []byte(key), []byte(value))
}

// EditFile implements Calls.
func (c *Client) EditFile(path string, data []byte) error { return c.do("edit", []byte(path), data) }

// CounterAdd implements Calls.
func (c *Client) CounterAdd(key string, amount int64) error {
	return c.do("counter_add", []byte(key), decimal(amount))
}

// CounterGet implements Calls.
func (c *Client) CounterGet(key string) (string, error) {
	text, _, err := c.optional("counter_get", []byte(key))
	return string(text), err
}

// ContextGet implements Calls.
func (c *Client) ContextGet(key string) ([]byte, bool, error) {
	return c.optional("context_get", []byte(key))
}

// ContextPut implements Calls.
func (c *Client) ContextPut(key string, value []byte) error {
	return c.do("context_put", []byte(key), value)
}

// ContextDelete implements Calls.
func (c *Client) ContextDelete(key string) error { return c.do("context_delete", []byte(key)) }

// ContextList implements Calls.
func (c *Client) ContextList(prefix string) ([]Pair, error) {
	return records(c, 2, func(f [][]byte) Pair { return Pair{Key: string(f[0]), Value: f[1]} }, "context_list", []byte(prefix))
}

// Send implements Calls.
func (c *Client) Send(mailbox string, message []byte) error {
	return c.do("send", []byte(mailbox), message)
}

// Receive implements Calls.
func (c *Client) Receive(mailbox string) ([]byte, bool, error) {
	return c.optional("receive", []byte(mailbox))
}

// ReceiveWait is Receive, but waits this long for a message. It reads nothing meanwhile, so a message that arrives costs no
// conflict. A wait that runs out has read that the mailbox is empty. Waiting uses up the attempt's time limit, and holds up
// this Client's other calls. Close gives it up.
func (c *Client) ReceiveWait(mailbox string, patience time.Duration) (message []byte, found bool, err error) {
	return c.optional("receive_wait", []byte(mailbox), decimal(patience.Milliseconds()))
}

// Messages implements Calls.
func (c *Client) Messages(mailbox string) ([][]byte, error) {
	return c.call(1, "messages", []byte(mailbox))
}

// ExpectRepair implements Repairer.
func (c *Client) ExpectRepair() error { return c.do("expect_repair") }

// Submit implements Repairer.
func (c *Client) Submit() ([]Stale, error) { return records(c, 4, parseStale, "submit") }

// SubmitOrRestart implements Repairer.
func (c *Client) SubmitOrRestart() (bool, error) {
	_, restarted, err := c.optional("submit_or_restart")
	return restarted, err
}

// Stale returns what the current repair has to fix. It is how a repair command learns its task.
func (c *Client) Stale() ([]Stale, error) { return records(c, 4, parseStale, "stale") }

func parseStale(f [][]byte) Stale {
	return Stale{Path: string(f[0]), Version: uint64(number(f[1])), Run: string(f[2]), Diff: string(f[3])}
}
