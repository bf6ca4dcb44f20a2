package agentserver_test

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/base/poller"
	"github.com/branchyard/branchyard/internal/worker/sandbox/agentserver"
)

// watched is a branch that notes what it is told about replies.
type watched struct {
	losing
	hold    atomic.Pointer[func() func()]
	unheard atomic.Bool
}

func (w *watched) SealUnder(hold func() func()) { w.hold.Store(&hold) }
func (w *watched) MayNotHaveHeard()             { w.unheard.Store(true) }
func (w *watched) RestartUnheard()              { w.unheard.Store(true) }

// ask returns a connection in which the reply to a request waits.
func ask(t *testing.T, server *agentserver.Server, request string) *os.File {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	connection, err := poller.NewConn(pair[0], func() bool { return false })
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		defer connection.Close()
		server.Serve(connection)
	}()
	caller := os.NewFile(uintptr(pair[1]), "caller")
	t.Cleanup(func() { caller.Close() })
	fmt.Fprint(caller, request)
	for ready := 0; ready < 1; {
		ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(pair[1]), Events: unix.POLLIN}}, -1)
	}
	return caller
}

func TestACallWhoseReplyIsNotReadTakesNothingAway(t *testing.T) {
	for name, c := range map[string]struct {
		then  func(*os.File)
		heard bool
	}{
		"closes":     {func(f *os.File) { f.Close() }, false},
		"hangs up":   {func(f *os.File) { _ = unix.Shutdown(int(f.Fd()), unix.SHUT_RDWR) }, false},
		"forgets":    {func(*os.File) {}, false},
		"reads part": {func(f *os.File) { _, _ = f.Read(make([]byte, 1)); f.Close() }, false},
		"reads":      {func(f *os.File) { _, _ = f.Read(make([]byte, 100)) }, true},
		"exits":      {func(f *os.File) { _, _ = f.Read(make([]byte, 100)); f.Close() }, true},
		"is like nc": {func(f *os.File) { _ = unix.Shutdown(int(f.Fd()), unix.SHUT_WR); _, _ = io.ReadAll(f) }, true},
	} {
		for _, request := range []string{"7 3\nreceivebox", "12 3 4\nreceive_waitbox9000"} {
			b := &watched{losing: newBranch(t)}
			server := &agentserver.Server{Branch: b}
			if err := b.Send("box", []byte("job")); err != nil {
				t.Fatal(err)
			}
			c.then(ask(t, server, request))
			c.then(ask(t, server, "17\nsubmit_or_restart"))
			(*b.hold.Load())()()
			if left, _ := b.Messages("box"); (len(left) == 0) != c.heard || b.unheard.Load() == c.heard {
				t.Errorf("a caller that %s left %q after %q, and unheard is %v", name, left, request, b.unheard.Load())
			}
		}
	}
}
