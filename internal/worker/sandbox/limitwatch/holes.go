package limitwatch

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/noroom"
)

// Where the kernel marks refusals, writes take room unseen, so comparing it with what is mapped would come too late.
// Only a hole in a mapped file needs room, and most such files have none. So every call is watched while one does.

// holes is what a tracer knows of mapped files.
type holes struct {
	areMapped bool
	// files has the inodes' numbers of all that have been mapped.
	files map[uint64]bool
	// nextReview keeps the reading of every thread's mappings to a small part of the tracer's time.
	nextReview time.Time
}

func hasHole(file *unix.Statx_t) bool { return file.Blocks*512 < file.Size }

// endsBefore reports whether a mapping has a page past its file's end. Any write can leave a hole there.
func endsBefore(file *unix.Statx_t, offset, bytes uint64) bool {
	page := uint64(os.Getpagesize())
	return offset+bytes > (file.Size+page-1)/page*page
}

// mostFilled is the largest file whose holes are given room when it is mapped, which is cheaper than watching every call.
const mostFilled = 256 << 10

// fill reports whether it has given a small file all of its room. Every go command keeps one mapped, for its counters.
func fill(path string, file *unix.Statx_t) bool {
	if file.Size > mostFilled || file.Mode&unix.S_IFMT != unix.S_IFREG {
		return false
	}
	// Another thread may have put something else in the descriptor's place, so it is held before it is opened.
	held, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(held)
	path = fmt.Sprint("/proc/self/fd/", held)
	if now, ok := statOf(path); !ok || now.Ino != file.Ino || now.Mode != file.Mode || now.Dev_major != file.Dev_major || now.Dev_minor != file.Dev_minor {
		return false
	}
	fd, err := unix.Open(path, unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, 0, int64(file.Size)) == nil
}

func (t *tracer) noteMappedFile(path string, file *unix.Statx_t, offset, bytes uint64) {
	if !t.options.Marked {
		return
	}
	if !t.hasMapped.Swap(true) {
		t.holes.files = map[uint64]bool{}
	}
	t.holes.files[file.Ino] = true
	t.holes.areMapped = t.holes.areMapped || bytes > 0 && (endsBefore(file, offset, bytes) || hasHole(file) && !fill(path, file))
	for _, thread := range t.threads {
		t.holes.areMapped = t.holes.areMapped || thread.holing
	}
}

// noteHole comes before a call that may make one.
func (t *tracer) noteHole(tid int, c *call) {
	if !t.hasMapped.Load() {
		return
	}
	if c.number == unix.SYS_FTRUNCATE {
		if file, ok := statOf(fmt.Sprintf("/proc/%d/fd/%d", tid, int32(c.arguments[0]))); ok && !t.holes.files[file.Ino] {
			return
		}
	}
	t.holes.areMapped = true
}

// takeAlert reports whether a thread's signal is the kernel's program's, which no program may get.
func (t *tracer) takeAlert(tid int, signal unix.Signal) bool {
	if signal != noroom.Alert {
		return false
	}
	const fromKernel = 0x80 // SI_KERNEL
	var info unix.Siginfo
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(tid), 0, uintptr(unsafe.Pointer(&info)), 0, 0)
	if errno != 0 || info.Code != fromKernel {
		return false
	}
	// Watching every call begins by interrupting every thread. Most mprotects are for stacks and heaps, and need not.
	if !t.holes.areMapped && t.hasMapped.Load() {
		t.holes.areMapped = !changedProtection(tid) || t.mapsHole(tid)
	}
	return true
}

// changedProtection reports whether a stopped thread's last call was an mprotect.
func changedProtection(tid int) bool {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", tid)) // one that is gone has made none
	var number int
	_, err := fmt.Sscan(string(text), &number)
	return err == nil && (number == unix.SYS_MPROTECT || number == unix.SYS_PKEY_MPROTECT)
}

// ExpectHole must be called before a fallocate that makes one goes on.
func (w *Watch) ExpectHole() {
	if w.hasMapped.Load() {
		w.watchEveryCall()
	}
}

// noteChild keeps a review from missing the mappings of a process that has yet to make its first stop.
func (t *tracer) noteChild(parent int) {
	if child, err := unix.PtraceGetEventMsg(parent); err == nil && t.threads[int(child)] == nil && statusOf(int(child), "State") != "" {
		t.threads[int(child)] = &thread{}
	}
}

// reviewHoles follows each call that is watched.
func (t *tracer) reviewHoles() {
	const restPerReview = 10
	if !t.holes.areMapped || t.nearLimit.Load() || time.Now().Before(t.holes.nextReview) {
		return
	}
	began := threadTime()
	t.holes.areMapped = t.findsMappedHole()
	t.holes.nextReview = time.Now().Add(restPerReview * (threadTime() - began))
}

func (t *tracer) findsMappedHole() bool {
	for _, thread := range t.threads {
		if thread.mapping || thread.holing {
			return true
		}
	}
	return t.mapsHole(slices.Collect(maps.Keys(t.threads))...)
}

func (t *tracer) mapsHole(tids ...int) bool {
	for folder := range t.mapped {
		for _, m := range t.mappings(folder, tids...) {
			if file, ok := statOf(fmt.Sprintf("/proc/%d/map_files/%x-%x", m.tid, m.start, m.end)); !ok || hasHole(&file) || endsBefore(&file, m.offset, m.end-m.start) {
				return true
			}
		}
	}
	return false
}
