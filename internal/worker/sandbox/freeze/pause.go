// Package freeze stops every thread of a pid namespace for a moment, each between two system calls.
//
// It attaches to them with ptrace, and neither reads nor changes them. SIGSTOP would show: a shell reports its job as
// stopped, and takes the terminal back. A cgroup's freezer would do, but a worker may have no cgroups.
//
// Threads go on forking until they stop, so it sweeps over them until twice running it finds the same ones, all
// stopped. A parent is stopped before its children are touched, because after vfork it cannot stop until its child
// has called exec.
package freeze

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// firstPatience is how long threads have to stop. One may be waiting in the kernel for another that has
	// stopped, so all are then let go, and the next try is twice as long.
	firstPatience = time.Second
	// quickPatience is that time where there is no next try.
	quickPatience = 4 * firstPatience
	// eagerSweeps follow each other at once. Later ones leave the CPU to the threads.
	eagerSweeps = 4
	reapEvery   = 5 * time.Millisecond
)

var errImpatient = errors.New("some threads have not stopped")

// Namespace is the processes under an init. Its pauses take turns.
type Namespace struct {
	init   int
	charge func(time.Duration)
	// mustSearch is set on a kernel that cannot translate process ids, and found is what the last search gave.
	mustSearch bool
	found      []int
	// seizing is the process that the tracer is at.
	seizing atomic.Int64
}

// Under returns the namespace of an init, whose /proc must be mounted in its root. Init itself is never stopped.
// Charge hears of the CPU time that pausing costs.
func Under(init int, charge func(time.Duration)) *Namespace {
	return &Namespace{init: init, charge: charge}
}

// During calls do while no thread is running, or inside a system call. It fails if they may not be traced.
func (n *Namespace) During(do func()) error {
	for patience := firstPatience; ; patience *= 2 {
		if err := n.try(patience, do); !errors.Is(err, errImpatient) {
			return err
		}
	}
}

// IfQuick is During, but it also fails if the threads take seconds to stop.
func (n *Namespace) IfQuick(do func()) error { return n.try(quickPatience, do) }

// Allowed fails if a process may not be traced. It stops nothing.
func Allowed(pid int) error {
	seized := make(chan error, 1)
	defer awaitEnd(onDoomedThread(func() { seized <- unix.PtraceSeize(pid) }))
	return os.NewSyscallError("ptrace", <-seized)
}

// pausing has a channel for each init whose namespace is being paused, which is closed afterwards. A thread has one tracer.
var pausing sync.Map

func (n *Namespace) takeTurn() (end func()) {
	own := make(chan struct{})
	for {
		other, taken := pausing.LoadOrStore(n.init, own)
		if !taken {
			return func() {
				pausing.Delete(n.init)
				close(own)
			}
		}
		<-other.(chan struct{})
	}
}

func (n *Namespace) try(patience time.Duration, do func()) error {
	defer n.takeTurn()()
	release, err := n.seize(patience, n.init)
	if err == nil {
		defer release()
		do()
	}
	return err
}

// seize stops every process but init and one that is spared. The caller has the turn.
func (n *Namespace) seize(patience time.Duration, spared int) (release func(), err error) {
	stopped, released := make(chan error), make(chan struct{})
	tracer := onDoomedThread(func() {
		start := threadTime()
		err := n.stop(time.Now().Add(patience), spared)
		n.charge(threadTime() - start)
		stopped <- err
		<-released
	})
	release = func() { // when a tracer ends, the kernel lets its threads go on, each with any signal that it was about to take
		close(released)
		awaitEnd(tracer)
	}
	for {
		select {
		case err := <-stopped:
			if err != nil {
				release()
				return nil, err
			}
			return release, nil
		case <-time.After(reapEvery):
			// An exec waits until the process's other threads are reaped, and the tracer may be waiting for the exec.
			reapThreads(int(n.seizing.Load()))
		}
	}
}

func (n *Namespace) stop(deadline time.Time, spared int) error {
	still := map[int]bool{n.init: true, spared: true}
	var last []int
	for sweeps, wereStill := 0, false; time.Now().Before(deadline); sweeps++ {
		threads, areStill, err := n.sweep(still, spared)
		if err != nil || (wereStill && areStill && slices.Equal(threads, last)) {
			return err
		}
		if last, wereStill = threads, areStill; !areStill && sweeps >= eagerSweeps {
			nap(time.Duration(sweeps) * 10 * time.Microsecond)
		}
	}
	return errImpatient
}

// sweep tells threads to stop, and reports whether all have. It notes the same of each process in still.
func (n *Namespace) sweep(still map[int]bool, spared int) (threads []int, all bool, err error) {
	members, err := n.processes()
	members = slices.DeleteFunc(slices.Clone(members), func(pid int) bool { return pid == spared })
	all, err = true, unlessGone(err) // once init has ended, no thread returns to its program
	for i := 0; err == nil && i < len(members); i++ {
		pid, parent, own := members[i], 0, []int(nil)
		_, parent, err = stateOf(pid)
		if still[pid] = false; err == nil && (parent == 0 || still[parent]) {
			own, still[pid], err = n.stopProcess(pid)
		}
		threads, all = append(threads, own...), all && still[pid]
	}
	return threads, all, err
}

func (n *Namespace) stopProcess(pid int) (threads []int, all bool, err error) {
	n.seizing.Store(int64(pid))
	_, held := holding.Load(n.init)
	threads, err = threadsOf(pid)
	all = len(threads) > 0 // one that has just gone may have left a child
	for i := 0; err == nil && i < len(threads); i++ {
		var stopped bool
		stopped, err = stopThread(threads[i], held)
		all = all && stopped
	}
	return threads, all, err
}

// stopThread tells a thread to stop, and reports whether it has stopped or ended. held says that PauseAllBut may have it.
func stopThread(tid int, held bool) (stopped bool, err error) {
	var refusal error
	if unix.PtraceInterrupt(tid) != nil { // it is not yet attached
		if refusal = unix.PtraceSeize(tid); refusal == nil {
			_ = unix.PtraceInterrupt(tid) // it may have ended
		}
	}
	switch state, _, err := stateOf(tid); {
	case err != nil, state == zombie, state == gone, held && refusal != nil && state == traced:
		return true, err
	case errors.Is(refusal, unix.EPERM) && !attachedAfterAll(tid):
		return false, fmt.Errorf("ptrace: %w", refusal)
	default:
		return refusal == nil && state == traced, nil
	}
}

// attachedAfterAll tries once more. The refusal may have come from a dying thread, whose id an exec has since passed on.
func attachedAfterAll(tid int) bool {
	return unix.PtraceInterrupt(tid) == nil || !errors.Is(unix.PtraceSeize(tid), unix.EPERM)
}

// reapThreads may fail, since it is repeated.
func reapThreads(pid int) {
	threads, _ := threadsOf(pid)
	for _, tid := range threads {
		if state, _, _ := stateOf(tid); state == zombie {
			_, _ = unix.Wait4(tid, nil, unix.WALL|unix.WNOHANG, nil)
		}
	}
}

// onDoomedThread starts run on a thread that ends with it, and returns the thread's id.
func onDoomedThread(run func()) int {
	started := make(chan int)
	go func() {
		runtime.LockOSThread()
		if tid := unix.Gettid(); tid != unix.Getpid() {
			started <- tid
			run()
			return
		}
		started <- onDoomedThread(run) // Go never ends the main thread
		runtime.UnlockOSThread()
	}()
	return <-started
}

func awaitEnd(tid int) {
	for unix.Tgkill(unix.Getpid(), tid, 0) == nil {
		nap(10 * time.Microsecond)
	}
}

// nap is for waits under the millisecond to which Go rounds an idle process's timers.
func nap(length time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(length.Nanoseconds())), nil) // a signal only makes it shorter
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // every kernel has this clock
	return time.Duration(now.Nano())
}
