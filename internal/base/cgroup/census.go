package cgroup

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A census has the kernel count a version 1 group's threads by state, over generic netlink. That costs a tenth as much
// as reading each one's state in /proc.
type census struct {
	mu     sync.Mutex
	socket int
	family uint16
}

func openCensus() (*census, error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_GENERIC)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	c := &census{socket: socket, family: unix.GENL_ID_CTRL}
	family, err := c.ask(unix.CTRL_CMD_GETFAMILY, unix.CTRL_ATTR_FAMILY_NAME, []byte(unix.TASKSTATS_GENL_NAME+"\x00"), unix.CTRL_ATTR_FAMILY_ID)
	if err != nil {
		return nil, errors.Join(err, unix.Close(socket))
	}
	c.family = binary.NativeEndian.Uint16(family)
	return c, nil
}

// close may be called again, and beside calls of runnable, which then find nothing.
func (c *census) close() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.socket >= 0 {
		err, c.socket = unix.Close(c.socket), -1
	}
	return err
}

// runnable returns how many threads in a group, whose folder is open, are running, or waiting for a CPU or a disk.
func (c *census) runnable(fd int) int {
	answer, err := c.ask(unix.CGROUPSTATS_CMD_GET, unix.CGROUPSTATS_CMD_ATTR_FD, binary.NativeEndian.AppendUint32(nil, uint32(fd)),
		unix.CGROUPSTATS_TYPE_CGROUP_STATS)
	var counts unix.CGroupStats
	if err == nil {
		_, err = binary.Decode(answer, binary.NativeEndian, &counts)
	}
	if err != nil {
		return 0
	}
	return int(counts.Running + counts.Uninterruptible + counts.Io_wait)
}

// ask sends a command with one attribute, and returns one of the answer's. The kernel answers before the write returns.
func (c *census) ask(command uint8, attribute uint16, value []byte, wanted uint16) ([]byte, error) {
	const headerBytes = unix.SizeofNlMsghdr + unix.GENL_HDRLEN
	order, size := binary.NativeEndian, unix.SizeofNlAttr+len(value)
	message := make([]byte, headerBytes+aligned(size), 512)
	order.PutUint32(message, uint32(len(message)))
	order.PutUint16(message[4:], c.family)
	order.PutUint16(message[6:], unix.NLM_F_REQUEST)
	message[unix.SizeofNlMsghdr] = command
	order.PutUint16(message[headerBytes:], uint16(size))
	order.PutUint16(message[headerBytes+2:], attribute)
	copy(message[headerBytes+unix.SizeofNlAttr:], value)

	c.mu.Lock()
	defer c.mu.Unlock()
	if _, err := unix.Write(c.socket, message); err != nil {
		return nil, err
	}
	size, err := unix.Read(c.socket, message[:cap(message)])
	if err != nil {
		return nil, err
	}
	if order.Uint16(message[4:]) == unix.NLMSG_ERROR {
		return nil, syscall.Errno(-int32(order.Uint32(message[unix.SizeofNlMsghdr:])))
	}
	for rest := message[headerBytes:size]; len(rest) > 0; rest = rest[aligned(int(order.Uint16(rest))):] {
		if order.Uint16(rest[2:]) == wanted {
			return rest[unix.SizeofNlAttr:order.Uint16(rest)], nil
		}
	}
	return nil, syscall.ENODATA
}

func aligned(size int) int { return (size + unix.NLA_ALIGNTO - 1) &^ (unix.NLA_ALIGNTO - 1) }
