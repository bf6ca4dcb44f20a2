package goruntime

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLazyTimersReachAThreadThatIsInASystemCall(t *testing.T) {
	defer LazyTimers(false)
	for lazy, want := range map[bool]int{true: 250_000, false: 50_000} {
		var pipe [2]int
		if err := unix.Pipe(pipe[:]); err != nil {
			t.Fatal(err)
		}
		slack := make(chan int)
		go func() {
			runtime.LockOSThread() // the thread ends with the goroutine
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
			slack <- 0
			for _, err := unix.Read(pipe[0], make([]byte, 1)); err == unix.EINTR; {
				_, err = unix.Read(pipe[0], make([]byte, 1))
			}
			unix.Close(pipe[0])
			now, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
			slack <- now
		}()
		<-slack
		LazyTimers(lazy)
		unix.Close(pipe[1])
		if os.Geteuid() != 0 {
			want = 1 // nothing changes
		}
		if got := <-slack; got != want {
			t.Errorf("lazy %v gave a slack of %d ns, want %d", lazy, got, want)
		}
	}
}
