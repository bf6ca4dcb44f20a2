package supervisor

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// everyone is each process of the sandbox but init and the caller. The kernel lets no fork escape such a signal.
	everyone = -1
	// A thread may be waiting in the kernel for another that has stopped, as after vfork, so all are let go between tries.
	pauseTries, pausePatience = 4, 250 * time.Millisecond
	// The states of threads, as /proc has them.
	ended, stopped = "ZX", "Tt"
)

// pause stops every other process until resume, and reports whether each is between two system calls.
func (s *supervisor) pause() (still bool) {
	if !s.paused {
		s.starting.Lock()
		s.paused, s.stoppedBefore = true, processes(func(state string) bool { return state == "T" })
	}
	for try := 0; try < pauseTries && !still; try++ {
		if try > 0 {
			s.letGo()
			time.Sleep(pausePatience / 10)
		}
		still = signalAll(syscall.SIGSTOP, ended+stopped)
	}
	return still
}

func (s *supervisor) resume() {
	if s.paused {
		s.paused = false
		s.letGo()
		s.starting.Unlock()
	}
}

// letGo continues the processes that pause stopped, children first, so that a shell finds none of its jobs stopped.
func (s *supervisor) letGo() {
	for _, pid := range slices.Backward(processes(func(string) bool { return true })) {
		if !slices.Contains(s.stoppedBefore, pid) {
			_ = syscall.Kill(pid, syscall.SIGCONT) // it may just have ended
		}
	}
}

// signalAll reports whether a signal soon brings every other thread into one of some states.
func signalAll(signal syscall.Signal, states string) bool {
	_ = syscall.Kill(everyone, signal) // there may be none
	for deadline := time.Now().Add(pausePatience); ; time.Sleep(pausePatience / 50) {
		if len(processes(func(state string) bool { return !strings.Contains(states, state) })) == 0 {
			return true
		} else if time.Now().After(deadline) {
			return false
		}
	}
}

// processes returns, in order, the others that have a thread in a wanted state.
func processes(wanted func(state string) bool) (pids []int) {
	threads, _ := filepath.Glob("/proc/[0-9]*/task/*") // the pattern is sound
	for _, thread := range threads {
		var pid int
		_, _ = fmt.Sscanf(thread, "/proc/%d/", &pid)
		stat, _ := os.ReadFile(thread + "/stat") // it may just have ended
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if pid != 1 && pid != os.Getpid() && len(fields) > 0 && wanted(string(fields[0])) {
			pids = append(pids, pid)
		}
	}
	slices.Sort(pids)
	return slices.Compact(pids)
}
