package limitwatch

import (
	"fmt"
	"math"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/worker/sandbox/noroom"
)

const (
	// margin is the room that an allocation must leave, or every call is watched.
	margin = 128 << 20
	// fileBytes is the room that a free inode stands for.
	fileBytes = 4 << 10
	// manyTerminals is half of what a sandbox may open.
	manyTerminals = 16

	noRoom = "its scratch space or its cache was full"
	// noRoomOrTerminals is what ENOSPC stands for.
	noRoomOrTerminals = noRoom + ", or it had too many terminals"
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

// Expect must be called before a fallocate goes on. The filter holds that for the worker, and so cannot stop it for the tracer too.
func (w *Watch) Expect(bytes int64) {
	if left, _ := w.room(); left-bytes < margin {
		w.watchEveryCall()
	}
}

// watchEveryCall is for any thread but the tracer's.
func (w *Watch) watchEveryCall() {
	w.approach.Do(func() {
		w.nearLimit.Store(true)
		_ = w.IfQuick(func() {}) // a thread that is slow to stop is watched once it has
	})
}

func (w *Watch) startMark() error {
	if w.takeMark = func() {}; !w.options.Marked {
		return nil
	}
	mark, err := noroom.Watch(w.options.Init)
	if err != nil {
		return err
	}
	shortages := w.options.Shortages()
	w.takeMark = sync.OnceFunc(func() {
		defer mark.Close()
		if mark.MayBeStarved() && w.options.Shortages() != shortages {
			w.note("its worker was out of memory")
		}
		switch errno, err := mark.Refusal(); {
		case err != nil:
			w.note("it may have been refused room: " + err.Error())
		case errno == unix.ENFILE:
			w.note(noFiles)
		case errno != 0:
			w.note(noRoomOrTerminals)
		}
	})
	return nil
}

// writesElsewhere reports whether a call writes to a pipe, a socket, /dev/null or the mount, which reports its own refusals.
func writesElsewhere(tid int, c *call) bool {
	if c.number != unix.SYS_WRITE && c.number != unix.SYS_PWRITE64 && c.number != unix.SYS_WRITEV {
		return false
	}
	target := targetOf(tid, c.arguments[0])
	return target != "" && (target[0] != '/' || target == "/dev/null" || strings.HasPrefix(target, confine.Workspace+"/"))
}

// targetOf returns what a descriptor leads to, or "" if that cannot be seen.
func targetOf(tid int, descriptor uint64) string {
	target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", tid, int32(descriptor)))
	return target
}

// mayHaveFilled reports whether a call that has not failed may have done less than was asked, for lack of room.
func mayHaveFilled(c *call, result uint64) bool {
	switch c.number {
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return result > 0
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_RECVFROM: // into a mapping
		return result > 0 && result < c.arguments[2]
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return result < c.arguments[2]
	case unix.SYS_SENDFILE:
		return result > 0 && result < c.arguments[3]
	case unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		return result > 0 && result < c.arguments[4]
	}
	return c.number == unix.SYS_WRITEV || c.number == unix.SYS_PWRITEV || c.number == unix.SYS_PWRITEV2 || c.number == unix.SYS_IO_SUBMIT
}

// noteIfFull is for a refusal that gives no error: a short read or write, or SIGBUS.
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
