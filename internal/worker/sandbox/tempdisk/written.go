package tempdisk

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// writtenPerFree is heldPerFree for room that is in no volume. It is higher, since what a command wrote only bounds
// what it holds, and since branches and caches have bounds of their own that should apply first.
const writtenPerFree = 4

// boundWritten covers deleted files that programs keep open in their build cache, which no search of it finds.
//
// A tenant's commands hold no more than they have written, and no more than the disk has lost since they began, less
// what other tenants are known to hold. If both figures are too high, those that wrote the most are stopped.
func (d *Disk) boundWritten(h *holder, free, heldByOthers int64) {
	var lost int64
	for _, user := range h.users {
		user.highestFree = max(user.highestFree, free)
		lost = max(lost, user.highestFree-free-heldByOthers)
	}
	if lost <= max(writtenPerFree*free, smallBytes) || h.tenant.counting.Swap(true) {
		return
	}
	// A program can make reading its count slow, which must delay no other tenant's turn.
	d.counting.Go(func() {
		defer h.tenant.counting.Store(false)
		stopWriters(h.users, lost, free)
	})
}

func stopWriters(users []*User, lost, free int64) {
	written := map[*User]int64{}
	var total int64
	for _, user := range users {
		written[user] = user.written()
		total += written[user]
	}
	mostFirst := func(a, b *User) int { return cmp.Compare(written[b], written[a]) }
	for _, user := range slices.SortedFunc(maps.Keys(written), mostFirst) {
		if min(total, lost) <= max(writtenPerFree*free, smallBytes) {
			return
		}
		user.Stop(fmt.Errorf("%w: the disk lost four fifths of its room, its tenant's runs wrote as much, "+
			"and this one wrote the most", ErrFull))
		total, free = total-written[user], free+written[user]
	}
}

// written returns the bytes that a command's sandbox has allocated or written on disks. The kernel adds a process's
// count to that of the parent which waits for it.
func (u *User) written() (total int64) {
	if u.Allocated != nil {
		total = u.Allocated()
	}
	files, _ := filepath.Glob(u.Root + "/proc/[1-9]*/io") // the pattern is valid
	for _, file := range files {
		text, _ := os.ReadFile(file) // the process may have ended
		_, count, _ := strings.Cut(string(text), "\nwrite_bytes:")
		var bytes int64
		if _, err := fmt.Sscan(count, &bytes); err == nil {
			total += bytes
		}
	}
	return total
}
