package worker

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/lifecycle"
)

// Cached pages count as free memory. But once they fill a container, each thread that wants a page must first search
// every sandbox's cgroup for one, and the worker can miss its heartbeats. So when spills no longer fit with ease, those
// that are used in order give their pages back. See journal/bugs/verbose-runs-kill-their-neighbours.md.

// freePerCached is how many times its spills a worker must have free, to leave their pages to the kernel.
const freePerCached = 4

func (s *spills) fitIn(freeBytes int64) {
	var total int64
	for _, held := range s.held.Range {
		total += held.(*atomic.Int64).Load()
	}
	s.crowded.Store(total > freeBytes/freePerCached)
}

var _ lifecycle.Passer = (*spill)(nil)

// Pass drops only clean pages, so it starts to write the rest for its next call. A failure costs nothing but memory.
func (s *spill) Pass(offset int64) {
	raw, err := s.file.SyscallConn()
	if err != nil || offset == 0 || !s.spills.crowded.Load() {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SyncFileRange(int(fd), offset, 0, unix.SYNC_FILE_RANGE_WRITE)
		_ = unix.SyncFileRange(int(fd), 0, offset, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		_ = unix.Fadvise(int(fd), 0, offset, unix.FADV_DONTNEED)
	})
}
