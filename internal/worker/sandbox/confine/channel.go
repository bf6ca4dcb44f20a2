package confine

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"syscall"
)

// maxFiles is the most descriptors that one message carries.
const maxFiles = 3

// Channel carries messages and file descriptors over a Unix stream socket. Each message follows its 32-bit length.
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

// send writes a message, and closes the descriptors that go with it.
func (c Channel) send(body []byte, fds ...int) error {
	defer CloseAll(fds...)
	frame := append(binary.NativeEndian.AppendUint32(nil, uint32(len(body))), body...)
	var rights []byte
	if len(fds) > 0 {
		rights = syscall.UnixRights(fds...)
	}
	var sent int
	err := c.retry(syscall.RawConn.Write, func(fd int) (err error) {
		sent, err = syscall.SendmsgN(fd, frame, rights, nil, syscall.MSG_NOSIGNAL)
		return err
	})
	if err == nil && sent < len(frame) {
		_, err = c.Write(frame[sent:])
	}
	return err
}

// receive reads a message and its descriptors. It returns io.EOF once the other end is closed.
func (c Channel) receive() ([]byte, []int, error) {
	var header [4]byte
	rights := make([]byte, syscall.CmsgSpace(4*maxFiles))
	var got, rightsSize int
	err := c.retry(syscall.RawConn.Read, func(fd int) (err error) {
		got, rightsSize, _, _, err = syscall.Recvmsg(fd, header[:], rights, syscall.MSG_CMSG_CLOEXEC)
		return err
	})
	if errors.Is(err, syscall.ECONNRESET) || err == nil && got == 0 {
		return nil, nil, io.EOF
	}
	if err != nil {
		return nil, nil, err
	}
	fds, err := parseRights(rights[:rightsSize])
	if err == nil {
		_, err = io.ReadFull(c, header[got:])
	}
	var body []byte
	if err == nil {
		body = make([]byte, binary.NativeEndian.Uint32(header[:]))
		_, err = io.ReadFull(c, body)
	}
	if err != nil {
		CloseAll(fds...)
		return nil, nil, err
	}
	return body, fds, nil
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
