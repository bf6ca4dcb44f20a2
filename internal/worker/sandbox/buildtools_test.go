package sandbox

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAThreadIsSeenToBecomeABuildToolAtOnce(t *testing.T) {
	runtime.LockOSThread() // the thread ends with the test
	finder := &buildFinder{sandbox: &sandbox{initPID: os.Getpid()}}
	for _, name := range []string{"sh", "make", "cc", "ninja"} {
		if err := os.WriteFile("/proc/thread-self/comm", []byte(name), 0); err != nil {
			t.Fatal(err)
		}
		if got := finder.IsTool(uint32(unix.Gettid())); got != (name == "make" || name == "ninja") {
			t.Errorf("as %s it gave %v", name, got)
		}
	}
}
