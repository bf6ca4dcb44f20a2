package agent

import (
	"syscall"
	"unsafe"
)

// awaitReply waits until the socket can be read. A thread that waits in read itself is also woken, for nothing, when
// the worker takes its request.
func (c *Client) awaitReply() {
	const pollIn = 1
	raw, _ := c.socket.SyscallConn() // fails only for a nil file
	// The read that follows meets any error, or goes on waiting after a signal.
	_ = raw.Control(func(fd uintptr) {
		wanted := struct {
			fd            int32
			events, found int16
		}{fd: int32(fd), events: pollIn}
		_, _, _ = syscall.Syscall6(syscall.SYS_PPOLL, uintptr(unsafe.Pointer(&wanted)), 1, 0, 0, 0, 0)
	})
}
