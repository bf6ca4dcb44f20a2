package sandbox

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/base/poller"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/base/workpool"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// maxConnections is how many of a sandbox's connections to one listener are served at once. Others wait.
const maxConnections = 64

// acceptPause is the wait after the worker has run out of descriptors.
const acceptPause = 50 * time.Millisecond

// A listeningSocket is one that init bound inside the sandbox. It lasts as long as the scratch space.
type listeningSocket struct {
	poller.Source
	// mutex is held while connections are accepted.
	mutex sync.Mutex
	// listener is nil between commands.
	listener *listener
}

// openListeningSocket takes over a descriptor.
func openListeningSocket(fd int) (*listeningSocket, error) {
	_ = syscall.SetNonblock(fd, true) // fails only for a bad descriptor
	s := &listeningSocket{}
	return s, s.Watch(fd, s.acceptQueued)
}

func (s *listeningSocket) acceptQueued() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for l := s.listener; l != nil && l.ctx.Err() == nil; {
		switch fd, err := s.Accept(); {
		case err == nil:
			l.serve(fd)
		case errors.Is(err, syscall.EAGAIN):
			return
		default:
			sleep.For(l.ctx, acceptPause)
		}
	}
}

func (s *listeningSocket) setListener(l *listener) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listener = l
}

// dropQueued readies a socket for another command. It drops the connections that are still queued, with their calls.
func (s *listeningSocket) dropQueued() error {
	for {
		switch fd, err := s.Accept(); {
		case err == nil:
			confine.CloseAll(fd)
		case errors.Is(err, syscall.EAGAIN):
			return nil
		default:
			return err
		}
	}
}

// A connectionHandler takes over a connection's descriptor, and serves it until it ends or ctx does.
type connectionHandler func(ctx context.Context, fd int)

var connectionServers workpool.Crew

// listener serves a socket for one command.
type listener struct {
	socket  *listeningSocket
	sandbox *sandbox
	handle  connectionHandler
	places  chan struct{}
	// budgeted is set while a connection has the place that every sandbox is sure of.
	budgeted atomic.Bool
	ctx      context.Context
	cancel   context.CancelFunc
	serving  sync.WaitGroup
}

func (s *sandbox) startListener(ctx context.Context, socket *listeningSocket, handle connectionHandler) *listener {
	l := &listener{socket: socket, sandbox: s, handle: handle, places: make(chan struct{}, maxConnections)}
	l.ctx, l.cancel = context.WithCancel(ctx)
	socket.setListener(l)
	return l
}

// serve returns once a connection has its turn.
func (l *listener) serve(fd int) {
	l.places <- struct{}{}
	release := l.awaitFiles(l.ctx)
	l.serving.Add(1)
	connectionServers.Go(func() {
		defer l.serving.Done()
		defer func() { <-l.places }()
		defer release()
		l.handle(l.ctx, fd)
	})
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
	l.socket.setListener(nil)
	l.serving.Wait()
}
