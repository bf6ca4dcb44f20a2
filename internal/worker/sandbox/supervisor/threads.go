package supervisor

import (
	"os"
	"os/signal"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// Commands may use up the sandbox's processes, and Go ends a program that cannot make a thread. So the supervisor makes
// its threads before any command starts, and keeps none waiting for a command.

const spareThreads = 5

// makeThreads leaves some idle, which Go keeps for good.
func makeThreads() {
	runtime.GOMAXPROCS(1)
	var locked sync.WaitGroup
	locked.Add(spareThreads)
	for range spareThreads {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		}()
	}
	locked.Wait()
}

// awaitExit returns once waiting for a child will not block.
func awaitExit(pid int) {
	changed := make(chan os.Signal, 1)
	signal.Notify(changed, unix.SIGCHLD)
	defer signal.Stop(changed)
	var info unix.Siginfo
	for unix.Waitid(unix.P_PID, pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && info.Signo == 0 {
		<-changed
	}
}
