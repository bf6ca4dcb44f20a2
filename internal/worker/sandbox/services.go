package sandbox

import (
	"context"
	"net"
	"os"
	"syscall"

	"github.com/branchyard/branchyard/internal/base/poller"
	"github.com/branchyard/branchyard/internal/worker/sandbox/mount"
)

// services is what the worker serves to one command.
type services struct {
	listeners []*listener
	mount     *mount.Mount
}

// serve starts the services, which the caller must stop.
func (s *sandbox) serve(ctx context.Context, command *Command) *services {
	// The socket outlasts the processes, so that none which is about to be killed acts on a call that was cut short.
	serveSocket := func(ctx context.Context, fd int) { s.serveSocket(ctx, fd, command) }
	running := &services{listeners: []*listener{s.startListener(context.WithoutCancel(ctx), s.sockets[0], serveSocket)}}
	if s.shape.proxy {
		serveProxy := func(ctx context.Context, fd int) { serveProxy(ctx, fd, command) }
		running.listeners = append(running.listeners, s.startListener(ctx, s.sockets[1], serveProxy))
	}
	if s.device != nil {
		running.mount = s.device.Serve(command.Branch)
	}
	return running
}

func (s *sandbox) serveSocket(ctx context.Context, fd int, command *Command) {
	conn, err := poller.NewConn(fd, s.mayHaveSentDescriptors)
	if err != nil {
		return // the program finds its connection closed
	}
	defer conn.Close()
	// It is not closed yet, so that its server can still ask whether the last reply was read. A connected socket can always be shut down.
	defer context.AfterFunc(ctx, func() { conn.Use(func(fd int) { _ = syscall.Shutdown(fd, syscall.SHUT_RDWR) }) })()
	if command.Socket != nil {
		command.Socket(conn)
	}
}

func serveProxy(ctx context.Context, fd int, command *Command) {
	file := os.NewFile(uintptr(fd), "proxy")
	conn, err := net.FileConn(file)
	file.Close()
	if err != nil {
		return // the program finds its connection closed
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	command.Proxy(ctx, conn)
}

func (s *services) stop() {
	for _, l := range s.listeners {
		l.stop()
	}
	if s.mount != nil {
		s.mount.Close()
	}
}
