package sandbox

import (
	"context"
	"net"

	"github.com/branchyard/branchyard/internal/mount"
)

// services is what the worker serves to one command.
type services struct {
	listeners []*listener
	mount     *mount.Mount
}

// serve takes over the sandbox's furnishings. The caller must stop the services, even after an error.
func (s *sandbox) serve(ctx context.Context, command *Command) (*services, error) {
	handlers := []func(context.Context, net.Conn){func(_ context.Context, conn net.Conn) {
		if command.Socket != nil {
			command.Socket(conn)
		}
	}}
	if s.shape.proxy {
		handlers = append(handlers, command.Proxy)
	}
	running := &services{}
	for _, handle := range handlers {
		l, err := startListener(ctx, s.takeFurnishing(), handle)
		if err != nil {
			return running, err
		}
		running.listeners = append(running.listeners, l)
	}
	if s.device != nil {
		running.mount = s.device.Serve(command.Branch)
	}
	return running, nil
}

func (s *sandbox) takeFurnishing() int {
	fd := s.furnishings[0]
	s.furnishings = s.furnishings[1:]
	return fd
}

func (s *services) stop() {
	for _, l := range s.listeners {
		l.stop()
	}
	if s.mount != nil {
		s.mount.Close()
	}
}
