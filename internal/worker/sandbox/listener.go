package sandbox

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// maxConnections is how many of a sandbox's connections to one listener are served at once. Others wait.
const maxConnections = 64

// acceptPause is the wait after the worker has run out of descriptors.
const acceptPause = 50 * time.Millisecond

// A listeningSocket is one that init bound inside the sandbox. It lasts as long as the scratch space.
type listeningSocket interface {
	net.Listener
	syscall.Conn
	SetDeadline(time.Time) error
}

// openListeningSocket takes over a descriptor.
func openListeningSocket(fd int) (listeningSocket, error) {
	file := os.NewFile(uintptr(fd), "listener")
	defer file.Close()
	socket, err := net.FileListener(file)
	if err != nil {
		return nil, err
	}
	return socket.(listeningSocket), nil
}

// listener serves a socket for one command.
type listener struct {
	socket  listeningSocket
	sandbox *sandbox
	// budgeted is set while a connection has the place that every sandbox is sure of.
	budgeted atomic.Bool
	cancel   context.CancelFunc
	serving  sync.WaitGroup
}

func (s *sandbox) startListener(ctx context.Context, socket listeningSocket, handle func(context.Context, net.Conn)) *listener {
	l := &listener{socket: socket, sandbox: s}
	ctx, l.cancel = context.WithCancel(ctx)
	l.serving.Go(func() { l.accept(ctx, handle) })
	return l
}

func (l *listener) accept(ctx context.Context, handle func(context.Context, net.Conn)) {
	places := make(chan struct{}, maxConnections)
	for {
		conn, err := l.socket.Accept()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		places <- struct{}{}
		release := l.awaitFiles(ctx)
		l.serving.Go(func() {
			defer func() { <-places }()
			defer release()
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			handle(ctx, conn)
		})
	}
}

// awaitFiles waits until the worker has descriptors for a connection, or the command is over.
func (l *listener) awaitFiles(ctx context.Context) (release func()) {
	const count = 2 // a connection to the proxy takes another to its host
	files, tenant := l.sandbox.files, l.sandbox.shape.tenant
	for {
		switch {
		case l.budgeted.CompareAndSwap(false, true):
			return func() { l.budgeted.Store(false) }
		case files.borrow(tenant, count):
			return func() { files.repay(tenant, count) }
		case !sleep.For(ctx, acceptPause):
			return func() {}
		}
	}
}

// stop closes every connection and waits for its handler.
func (l *listener) stop() {
	l.cancel()
	_ = l.socket.SetDeadline(time.Unix(1, 0)) // it fails only once the socket is closed
	l.serving.Wait()
}

// makeReady readies a socket for another command. It drops the connections that are still queued, with their calls.
func makeReady(socket listeningSocket) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var queued error
	err = raw.Control(func(fd uintptr) {
		for queued == nil {
			var conn int
			if conn, _, queued = syscall.Accept4(int(fd), syscall.SOCK_CLOEXEC); queued == nil {
				confine.CloseAll(conn)
			}
		}
	})
	if errors.Is(queued, syscall.EAGAIN) {
		queued = nil
	}
	return errors.Join(err, queued, socket.SetDeadline(time.Time{}))
}
