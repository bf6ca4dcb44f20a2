package sandbox

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// maxConnections is how many of a sandbox's connections to one listener are served at once. Others wait.
const maxConnections = 64

// acceptPause is the wait after the worker has run out of descriptors.
const acceptPause = 50 * time.Millisecond

// listener serves a socket that init bound inside the sandbox.
type listener struct {
	socket  net.Listener
	cancel  context.CancelFunc
	serving sync.WaitGroup
}

func startListener(ctx context.Context, fd int, handle func(context.Context, net.Conn)) (*listener, error) {
	file := os.NewFile(uintptr(fd), "listener")
	defer file.Close()
	socket, err := net.FileListener(file)
	if err != nil {
		return nil, err
	}
	l := &listener{socket: socket}
	ctx, l.cancel = context.WithCancel(ctx)
	l.serving.Go(func() { l.accept(ctx, handle) })
	return l, nil
}

func (l *listener) accept(ctx context.Context, handle func(context.Context, net.Conn)) {
	places := make(chan struct{}, maxConnections)
	for {
		conn, err := l.socket.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		places <- struct{}{}
		l.serving.Go(func() {
			defer func() { <-places }()
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			handle(ctx, conn)
		})
	}
}

// stop closes every connection and waits for its handler.
func (l *listener) stop() {
	l.cancel()
	l.socket.Close()
	l.serving.Wait()
}
