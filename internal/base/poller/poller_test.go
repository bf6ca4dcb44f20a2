package poller

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func connPair(t *testing.T) (near, far *Conn) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	near, nearErr := NewConn(ends[0], func() bool { return false })
	far, farErr := NewConn(ends[1], func() bool { return true })
	if err := errors.Join(nearErr, farErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func pipe(t *testing.T) (reader, writer int) {
	var ends [2]int
	if err := syscall.Pipe2(ends[:], syscall.O_NONBLOCK|syscall.O_CLOEXEC); err != nil {
		t.Fatal(err)
	}
	return ends[0], ends[1]
}

func TestAConnCarriesMoreThanTheKernelBuffersBothWaysAtOnce(t *testing.T) {
	near, far := connPair(t)
	sent := make([]byte, 8<<20)
	rand.Read(sent)
	var echoing sync.WaitGroup
	echoing.Go(func() { _, _ = io.CopyN(far, far, int64(len(sent))); far.Close() })
	echoing.Go(func() { _, _ = near.Write(sent) })
	got, err := io.ReadAll(near)
	if err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes came back: %v", len(got), len(sent), err)
	}
	echoing.Wait()
	if _, err := near.Write(nil); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("writing nothing to a peer that has gone: %v", err)
	}
}

func TestClosingAConnEndsTheCallsThatWait(t *testing.T) {
	near, _ := connPair(t)
	ended := make(chan error)
	go func() { _, err := near.Read(make([]byte, 1)); ended <- err }()
	go func() { _, err := near.Write(make([]byte, 8<<20)); ended <- err }()
	awaitParked("chan receive", "(*Conn).Read")
	awaitParked("chan receive", "(*Conn).awaitRoom")
	near.Close()
	for range 2 {
		if err := <-ended; !errors.Is(err, net.ErrClosed) {
			t.Errorf("a call ended with %v", err)
		}
	}
}

func TestEverySourceHearsAllItsInputOneCallAtATime(t *testing.T) {
	const sources, writes = 3 * eventsAtOnce, 50
	var open sync.WaitGroup
	writers := make([]int, sources)
	for i := range writers {
		var reader, total int
		reader, writers[i] = pipe(t)
		var calls atomic.Int32
		open.Add(1)
		ended := sync.OnceFunc(func() {
			if total != writes {
				t.Errorf("a source ended after %d of %d bytes", total, writes)
			}
			open.Done()
		})
		source := &Source{HandlesEnd: true}
		err := source.Watch(reader, func() {
			defer calls.Add(-1)
			if calls.Add(1) > 1 {
				t.Error("a handler was called twice at once")
			}
			count, _ := syscall.Read(reader, make([]byte, 1))
			for ; count > 0; count, _ = syscall.Read(reader, make([]byte, 1)) {
				total++
			}
			if count == 0 {
				ended()
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		defer source.Close()
	}
	for range writes {
		for _, writer := range writers {
			_, _ = syscall.Write(writer, []byte("x"))
		}
	}
	epoll.Lock() // so more events gather than one call collects
	for _, writer := range writers {
		syscall.Close(writer)
	}
	epoll.Unlock()
	open.Wait()
}

// awaitParked returns once a goroutine waits, for that reason, inside the function.
func awaitParked(reason, function string) {
	stacks := make([]byte, 4<<20)
	for {
		for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
			if strings.Contains(stack, "["+reason) && strings.Contains(stack, function) {
				return
			}
		}
		time.Sleep(time.Millisecond)
	}
}

func TestAWriteThatFillsTheSocketGoesOnWhenThePeerReadsAndSendsRightsOnce(t *testing.T) {
	near, far := connPair(t)
	reader, writer := pipe(t)
	defer syscall.Close(reader)
	defer syscall.Close(writer)
	const size = 8 << 20
	failure := make(chan error)
	go func() { _, err := near.WriteWithRights(make([]byte, size), reader); failure <- err }()
	awaitParked("chan receive", "(*Conn).awaitRoom")

	withRights := 0
	far.Use(func(fd int) {
		_ = syscall.SetNonblock(fd, false)
		buffer := make([]byte, 1<<20)
		for left := size; left > 0; {
			count, _, flags, _, err := syscall.Recvmsg(fd, buffer, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			if flags&syscall.MSG_CTRUNC != 0 {
				withRights++
			}
			left -= count
		}
	})
	if err := <-failure; err != nil || withRights != 1 {
		t.Errorf("the rights came %d times: %v", withRights, err)
	}
}

func TestASourceHearsInputThatArrivesAsItsHandlerReturnsAndCloseWaitsForTheHandler(t *testing.T) {
	reader, writer := pipe(t)
	defer syscall.Close(writer)
	emptied, proceed := make(chan struct{}), make(chan struct{})
	var source Source
	err := source.Watch(reader, func() {
		var count int
		source.Use(func(fd int) { count, _ = syscall.Read(fd, make([]byte, 8)) })
		if count > 0 {
			emptied <- struct{}{}
			<-proceed
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	_, _ = syscall.Write(writer, []byte("1"))
	<-emptied
	before := source.events.Load()
	_, _ = syscall.Write(writer, []byte("2"))
	for source.events.Load() == before {
		time.Sleep(time.Millisecond)
	}
	proceed <- struct{}{}
	<-emptied

	var closing sync.WaitGroup
	closing.Go(source.Close)
	awaitParked("sync.WaitGroup.Wait", "(*Source).Close")
	close(proceed)
	closing.Wait()
}

func TestASourceHearsTheEndOfAnEmptyPipe(t *testing.T) {
	reader, writer := pipe(t)
	heard := make(chan struct{})
	source := Source{HandlesEnd: true}
	if err := source.Watch(reader, sync.OnceFunc(func() { close(heard) })); err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	syscall.Close(writer)
	<-heard
}
