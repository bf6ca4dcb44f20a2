package limitwatch

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

const (
	traceOptions = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACEVFORKDONE | unix.PTRACE_O_TRACECLONE |
		unix.PTRACE_O_TRACEEXIT | unix.PTRACE_O_TRACESECCOMP | unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_EXITKILL
	// callStop is the signal of a stop before or after a call.
	callStop = unix.SIGTRAP | 0x80
	// chargeEvery is how many stops are paid for at once.
	chargeEvery = 256
)

// A tracer is the state of a Watch's own thread.
type tracer struct {
	*Watch
	// threads has all but init, from their first stops.
	threads map[int]*thread
	// everyCall is set near a limit or while a hole is mapped, once the threads have been told.
	everyCall bool
	// choseNumber is set once a program has asked for a high descriptor.
	choseNumber bool
	// doubted has threads that are kept at a refusal until all others have stopped. An exec that caused it has killed them
	// by then, so no program hears of it. confirming is set while those that are left go on.
	doubted    map[int]stop
	confirming bool
	charged    time.Duration
	// mapped is no less than what programs have mapped for writing in each of the options' folders.
	mapped map[string]uint64
	holes  holes
}

type thread struct {
	// call is the last that it was seen to begin.
	call call
	// vforking is set while it waits for its child's exec.
	vforking bool
	// mapping is set until its call has mapped a file as shared.
	mapping bool
	// holing is set until its call has made a hole in a file.
	holing bool
}

// A stop is what wait4 reports. It may also be the thread's end.
type stop struct {
	tid    int
	status unix.WaitStatus
}

func (s stop) event() int { return int(s.status >> 16) }

func newTracer(w *Watch) *tracer {
	return &tracer{Watch: w, threads: map[int]*thread{}, doubted: map[int]stop{}, charged: threadTime(), mapped: map[string]uint64{}}
}

func (t *tracer) run() {
	defer t.charge()
	var stops []stop
	for count, alive := 0, true; alive; {
		stops, alive = collect(stops[:0], 0)
		for _, s := range stops {
			t.handle(s)
			if count++; count%chargeEvery == 0 {
				t.charge()
			}
		}
		t.serveHolds()
	}
}

// collect adds all the stops that there are, since the kernel reports the newest threads first and would starve the others.
// It waits for the first, unless options says not to. alive is false once no thread is left.
func collect(stops []stop, options int) (_ []stop, alive bool) {
	for {
		var s stop
		var err error
		// These flags leave out the worker's own children, and what its other threads trace.
		switch s.tid, err = unix.Wait4(-1, &s.status, options|unix.WCLONE|unix.WNOTHREAD, nil); {
		case errors.Is(err, unix.EINTR):
		case s.tid <= 0:
			return stops, err == nil
		default:
			stops, options = append(stops, s), unix.WNOHANG
		}
	}
}

// handle lets a thread go on from a stop. A request fails only for a thread that has been killed, which reports that next.
func (t *tracer) handle(s stop) {
	delete(t.doubted, s.tid)
	if !s.status.Stopped() {
		delete(t.threads, s.tid)
		return
	}
	request, signal := unix.PTRACE_CONT, unix.Signal(0)
	if s.tid == t.options.Init { // it takes no signal, as when it is not traced
		t.started.Store(true)
		t.noteNearness()
		_ = ptrace(request, s.tid, 0)
		return
	}
	stopped := t.threads[s.tid]
	if stopped == nil {
		stopped = &thread{}
		t.threads[s.tid] = stopped
	}
	stopped.vforking = s.event() == unix.PTRACE_EVENT_VFORK
	switch event, why := s.event(), s.status.StopSignal(); {
	case event == unix.PTRACE_EVENT_SECCOMP:
		if t.inspect(s, stopped); !writesElsewhere(s.tid, &stopped.call) {
			request = unix.PTRACE_SYSCALL // a fork that succeeds stops at its event first
		}
	case event == unix.PTRACE_EVENT_EXIT:
		t.noteDescriptors(s.tid)
	case event == unix.PTRACE_EVENT_STOP && why != unix.SIGTRAP: // it stays stopped until SIGCONT
		_ = ptrace(unix.PTRACE_LISTEN, s.tid, 0)
		return
	case event == unix.PTRACE_EVENT_FORK && t.holes.areMapped:
		t.noteChild(s.tid)
	case event != 0:
	case why == callStop:
		t.inspect(s, stopped)
		t.compareMappedWithRoom()
		t.reviewHoles()
		if _, kept := t.doubted[s.tid]; kept {
			return
		}
	case t.takeAlert(s.tid, why):
	default:
		if signal = why; signal == unix.SIGBUS {
			t.noteIfFull()
		}
	}
	if t.noteNearness(); t.everyCall {
		request = unix.PTRACE_SYSCALL
	}
	_ = ptrace(request, s.tid, uintptr(signal))
}

// inspect looks at a thread that has stopped before or after a call.
func (t *tracer) inspect(s stop, stopped *thread) {
	var info struct { // struct ptrace_syscall_info
		operation uint8
		_         [23]byte
		call      call
		reason    uint32
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_GET_SYSCALL_INFO, uintptr(s.tid), unsafe.Sizeof(info), uintptr(unsafe.Pointer(&info)), 0, 0)
	stopped.mapping = info.operation == unix.PTRACE_SYSCALL_INFO_SECCOMP && info.reason == confine.MapsFile
	stopped.holing = info.operation == unix.PTRACE_SYSCALL_INFO_SECCOMP && info.reason == confine.MakesHole
	switch result := int64(info.call.number); { // after a call, its result is in the number's place
	case errno != 0:
	case info.operation != unix.PTRACE_SYSCALL_INFO_EXIT:
		stopped.call = info.call
		if info.operation == unix.PTRACE_SYSCALL_INFO_SECCOMP {
			t.prepareFor(info.reason, s.tid, &stopped.call)
		}
	case result < 0:
		switch what := t.refusal(s.tid, &stopped.call, unix.Errno(-result)); {
		case what == "":
		case mayBeForExec(&stopped.call, unix.Errno(-result)) && !t.confirming && t.met.Load() == nil:
			t.doubted[s.tid] = s
		default:
			t.note(what)
		}
	case mayHaveFilled(&stopped.call, uint64(result)):
		t.noteIfFull()
	}
}

// prepareFor is given the filter's reason for a stop.
func (t *tracer) prepareFor(reason uint32, caller int, c *call) {
	switch reason {
	case confine.ChoosesDescriptor:
		for tid := range t.threads {
			t.noteDescriptors(tid)
		}
		t.choseNumber = true
		t.nearLimit.Store(true)
	case confine.OpensTerminal:
		t.countTerminals()
	case confine.MapsFile:
		t.noteMapping(caller, c)
	case confine.ResizesMapping:
		t.noteResize(caller, c)
	case confine.MakesHole:
		t.noteHole(caller, c)
	}
}

func (t *tracer) noteNearness() {
	before := t.everyCall
	if t.everyCall = t.nearLimit.Load() || t.holes.areMapped; t.everyCall && !before {
		t.interruptAll()
	}
}

// interruptAll has each thread stop before it runs its program again.
func (t *tracer) interruptAll() {
	for tid := range t.threads {
		if ptrace(unix.PTRACE_INTERRUPT, tid, 0) != nil {
			delete(t.threads, tid) // an exec has given it its leader's id
		}
	}
}

func (t *tracer) charge() {
	now := threadTime()
	t.options.Charge(now - t.charged)
	t.charged = now
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // every kernel has this clock
	return time.Duration(now.Nano())
}

func ptrace(request, tid int, data uintptr) error {
	if _, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), 0, data, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
