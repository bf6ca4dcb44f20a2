// Package limitwatch tells whether the kernel has held a sandbox to one of its limits. The kernel keeps no count of most
// refusals, so a Watch traces the sandbox's threads. See journal/watching-a-check.md.
//
// Stopping at every call would make a build several times slower. So a thread stops only
//   - at the calls that the seccomp filter picks, such as forks, to show their results. Writes are among them only if
//     package noroom cannot have the kernel mark their refusals;
//   - as it exits, when its table of descriptors is still as large as it has ever been;
//   - at every call, once the sandbox is near a limit that any call could meet.
package limitwatch

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// Options describes a sandbox whose filter has confine.Features.Watched, and whose init has started no program.
type Options struct {
	Init int
	// Wake sends init a signal that it does not block.
	Wake func()
	// Folders are on the file systems that the sandbox can fill, by their paths inside it.
	Folders []string
	// Marked is as in confine.Features.
	Marked bool
	// LimitsData says that an rlimit bounds each process's memory.
	LimitsData bool
	// Shortages counts how often all sandboxes together have met a limit on memory at which calls fail, and nobody is killed.
	Shortages func() uint64
	// Charge hears of the CPU time that tracing costs.
	Charge func(time.Duration)
}

// A Watch lasts until its sandbox's init has ended.
type Watch struct {
	options Options
	met     atomic.Pointer[string]
	// nearLimit asks the tracer to stop at every call from now on.
	nearLimit atomic.Bool
	approach  sync.Once
	// hasMapped is set once a program has mapped a file in the options' folders, which it may write.
	hasMapped atomic.Bool
	// takeMark notes what the kernel has marked, and ends that part of the watch.
	takeMark func()
	// started is set once init has forked. A signal could cut short its reading of the command before that.
	started atomic.Bool
	pauses  chan *pause
	pausing sync.Mutex
	ended   chan struct{}
}

// Start begins to watch a sandbox. It fails if that may not be traced.
func Start(options Options) (*Watch, error) {
	w := &Watch{options: options, pauses: make(chan *pause, 1), ended: make(chan struct{})}
	if err := w.startMark(); err != nil {
		return nil, err
	}
	seized := make(chan error)
	go func() {
		runtime.LockOSThread() // only the thread that attached may make requests
		defer runtime.UnlockOSThread()
		defer close(w.ended)
		defer w.takeMark()
		err := ptrace(unix.PTRACE_SEIZE, options.Init, traceOptions)
		if seized <- err; err == nil {
			newTracer(w).run()
		}
	}()
	if err := <-seized; err != nil {
		return nil, os.NewSyscallError("ptrace", err)
	}
	return w, nil
}

// Met returns the first limit that the sandbox has met, or nil. It is to be called once the programs have ended.
func (w *Watch) Met() error {
	w.takeMark()
	w.noteIfFull()
	if what := w.met.Load(); what != nil {
		return fmt.Errorf("%w: %s", limits.ErrExceeded, *what)
	}
	return nil
}

func (w *Watch) note(what string) { w.met.CompareAndSwap(nil, &what) }

func (w *Watch) wake() {
	if w.started.Load() {
		w.options.Wake()
	}
}
