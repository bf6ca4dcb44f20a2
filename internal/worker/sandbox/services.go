package sandbox

import (
	"context"
	"net"

	"github.com/branchyard/branchyard/internal/worker/sandbox/mount"
)

// services is what the worker serves to one command.
type services struct {
	listeners []*listener
	mount     *mount.Mount
}

// serve starts the services, which the caller must stop.
func (s *sandbox) serve(ctx context.Context, command *Command) *services {
	handlers := []func(context.Context, net.Conn){func(_ context.Context, conn net.Conn) {
		if command.Socket != nil {
			command.Socket(conn)
		}
	}}
	if s.shape.proxy {
		handlers = append(handlers, command.Proxy)
	}
	running := &services{}
	for i, handle := range handlers {
		running.listeners = append(running.listeners, s.startListener(ctx, s.sockets[i], handle))
	}
	if s.device != nil {
		running.mount = s.device.Serve(command.Branch)
	}
	return running
}

func (s *services) stop() {
	for _, l := range s.listeners {
		l.stop()
	}
	if s.mount != nil {
		s.mount.Close()
	}
}
