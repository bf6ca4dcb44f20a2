package limitwatch

import (
	"fmt"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// margin is the room below which every call is watched, and fillRate more bytes a second than a sandbox can write.
	margin, fillRate = 128 << 20, 16 << 30
	// fileBytes is the room that a free inode stands for.
	fileBytes = 4 << 10
	// manyTerminals is half of what a sandbox may open.
	manyTerminals = 16

	noRoom = "its scratch space or its cache was full"
)

func (w *Watch) path(inside string) string {
	return fmt.Sprintf("/proc/%d/root%s", w.options.Init, inside)
}

// room returns the bytes that are free in the fullest folder, and whether any is all but full.
func (w *Watch) room() (least int64, full bool) {
	least = math.MaxInt64
	for _, folder := range w.options.Folders {
		var disk unix.Statfs_t
		if unix.Statfs(w.path(folder), &disk) != nil {
			continue // init is gone
		}
		free := int64(disk.Bavail) * disk.Bsize
		full = full || free < margin && disk.Bavail <= disk.Blocks/100
		if disk.Files > 0 { // some file systems have no such limit
			free, full = int64(min(uint64(free)/fileBytes, disk.Ffree))*fileBytes, full || disk.Ffree == 0
		}
		least = min(least, free)
	}
	return least, full
}

// Expect must be called before a call goes on that can take some bytes of room at once. It returns what would be left.
func (w *Watch) Expect(bytes int64) (left int64) {
	left, _ = w.room()
	if left -= bytes; left < margin {
		w.approach.Do(func() {
			w.nearLimit.Store(true)
			_ = w.IfQuick(func() {}) // a thread that is slow to stop is watched once it has
		})
	}
	return left
}

// pollRoom looks again before the room that it last saw can have been filled.
func (w *Watch) pollRoom() {
	for !w.nearLimit.Load() {
		start := time.Now()
		due := start.Add(time.Duration(min(float64(w.Expect(0))/fillRate, 1) * float64(time.Second)))
		w.lookBy.Store(&due)
		select {
		case <-w.ended:
			return
		case <-time.After(time.Until(due)):
		}
	}
}

// lookIfOverdue stands in for a poll that is late, as in a worker that has stalled. A thread stops before it deletes or
// shortens a file, and before it exits, so what it filled is still full.
func (t *tracer) lookIfOverdue() {
	if due := t.lookBy.Load(); !t.everyCall && (due == nil || time.Now().After(*due)) {
		if room, _ := t.room(); room < margin {
			t.nearLimit.Store(true)
		}
	}
}

// noteIfFull is for a write that was not watched, such as one to a mapping.
func (w *Watch) noteIfFull() {
	if _, full := w.room(); full {
		w.note(noRoom)
	}
}

func (w *Watch) countTerminals() {
	if open, _ := os.ReadDir(w.path("/dev/pts")); len(open) > manyTerminals { // init may be gone
		w.nearLimit.Store(true)
	}
}
