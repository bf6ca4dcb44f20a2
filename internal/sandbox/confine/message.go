package confine

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"os"
	"syscall"
	"time"
)

// Setup describes a sandbox. Its paths are the host's, and hold no symbolic links.
type Setup struct {
	// Rootfs replaces the host's system folders, if it is not empty.
	Rootfs string
	Binary string
	Cache  string
	// JoinFiles are the cgroup files into which a thread writes 0 to join.
	JoinFiles    []string
	Mount, Proxy bool
	ScratchBytes uint64
	FileBytes    uint64
	Processes    uint64
	// DataBytes bounds each process's private memory, if it is not 0.
	DataBytes uint64
}

// Start is a program to run. Its strings are bytes because they need not be UTF-8.
type Start struct {
	Argv, Env [][]byte
}

// Report is every message to the worker. The package's documentation gives their order.
type Report struct {
	// Error says why the step failed.
	Error string `json:",omitempty"`
	// PID is init's process id on the host, in Launched.
	PID int `json:",omitempty"`
	// ExitCode and CPU are set in Exited.
	ExitCode int           `json:",omitempty"`
	CPU      time.Duration `json:",omitempty"`
}

// maxFiles is the most descriptors that one message carries.
const maxFiles = 3

// Channel carries messages and file descriptors over a Unix stream socket.
type Channel struct{ *os.File }

func channelAt(fd int) Channel { return Channel{os.NewFile(uintptr(fd), "control")} }

// NewChannel returns the worker's end of a new channel, and the descriptor of the other end.
func NewChannel() (Channel, int, error) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err == nil {
		err = syscall.SetNonblock(ends[0], true)
	}
	if err != nil {
		return Channel{}, 0, os.NewSyscallError("socketpair", err)
	}
	return channelAt(ends[0]), ends[1], nil
}

// Send writes a message, and closes the descriptors that go with it.
func (c Channel) Send(message any, fds ...int) error {
	defer CloseAll(fds...)
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	frame := append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...)
	var rights []byte
	if len(fds) > 0 {
		rights = syscall.UnixRights(fds...)
	}
	var sent int
	err = c.retry(syscall.RawConn.Write, func(fd int) (err error) {
		sent, err = syscall.SendmsgN(fd, frame, rights, nil, syscall.MSG_NOSIGNAL)
		return err
	})
	if err == nil && sent < len(frame) {
		_, err = c.Write(frame[sent:])
	}
	return err
}

// Receive reads a message and returns its descriptors. It returns io.EOF once the other end is closed.
func (c Channel) Receive(message any) ([]int, error) {
	var header [4]byte
	rights := make([]byte, syscall.CmsgSpace(4*maxFiles))
	var got, rightsSize int
	err := c.retry(syscall.RawConn.Read, func(fd int) (err error) {
		got, rightsSize, _, _, err = syscall.Recvmsg(fd, header[:], rights, syscall.MSG_CMSG_CLOEXEC)
		return err
	})
	if errors.Is(err, syscall.ECONNRESET) || err == nil && got == 0 {
		return nil, io.EOF
	}
	if err != nil {
		return nil, err
	}
	fds, err := parseRights(rights[:rightsSize])
	if err == nil {
		_, err = io.ReadFull(c, header[got:])
	}
	if err == nil {
		body := make([]byte, binary.LittleEndian.Uint32(header[:]))
		if _, err = io.ReadFull(c, body); err == nil {
			err = json.Unmarshal(body, message)
		}
	}
	if err != nil {
		CloseAll(fds...)
		return nil, err
	}
	return fds, nil
}

// retry makes a system call on the socket, waiting in Go's poller for as long as it would block.
func (c Channel) retry(direction func(syscall.RawConn, func(uintptr) bool) error, call func(fd int) error) error {
	conn, err := c.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = direction(conn, func(fd uintptr) bool {
		for callErr = call(int(fd)); errors.Is(callErr, syscall.EINTR); {
			callErr = call(int(fd))
		}
		return !errors.Is(callErr, syscall.EAGAIN)
	})
	if err != nil {
		return err
	}
	return callErr
}

func parseRights(control []byte) ([]int, error) {
	messages, err := syscall.ParseSocketControlMessage(control)
	if err != nil || len(messages) == 0 {
		return nil, err
	}
	return syscall.ParseUnixRights(&messages[0])
}

// CloseAll closes descriptors.
func CloseAll(fds ...int) {
	for _, fd := range fds {
		_ = syscall.Close(fd) // the descriptor is gone whatever close says
	}
}
