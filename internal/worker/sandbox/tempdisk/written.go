package tempdisk

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// writtenPerFree is heldPerFree for room that is in no volume. It is higher, since branches and caches have bounds
	// of their own that should apply first.
	writtenPerFree = 4
	// A search that finds too little is repeated once the disk has lost half of what it had left. Commands that wrote
	// enough to matter are also searched again after clearedFor.
	clearedFor = 30 * time.Second
)

// A clearance is the time of a search that found too little, and the disk's room then.
type clearance struct {
	at   time.Time
	free int64
}

func tooMuch(bytes, free int64) bool { return bytes > max(writtenPerFree*free, smallBytes) }

// boundWritten covers what programs keep in their build cache, where no counter has the files that they have deleted.
//
// A tenant's commands hold no more than the disk has lost since they began, less what other tenants are known to hold.
// If that is too much, each is searched. One that could hide a file from the search is taken to hold all that it wrote.
func (d *Disk) boundWritten(h *holder, free, heldByOthers int64) {
	d.mu.Lock()
	h.tenant.highestFree = max(h.tenant.highestFree, free)
	lost := h.tenant.highestFree - free - heldByOthers
	d.mu.Unlock()
	if h.tenant.counting.Load() {
		return
	} else if !tooMuch(lost, free) {
		h.tenant.cleared = nil
		return
	}
	h.tenant.counting.Store(true)
	// A program can make reading its count slow, which must delay no other tenant's turn.
	d.counting.Go(func() {
		defer h.tenant.counting.Store(false)
		h.tenant.stopHolders(h.users, lost, free)
	})
}

func (t *tenant) stopHolders(users []*User, lost, free int64) {
	held := map[*User]int64{}
	var total int64
	for _, user := range users {
		held[user] = user.written()
		total += held[user]
	}
	if c := t.cleared; c != nil && max(free, 0) >= c.free/2 && (time.Since(c.at) < clearedFor || !tooMuch(total, free)) {
		return
	}
	for user, written := range held {
		if found, err := user.search(max(0, written-user.cancelled())); err == nil {
			held[user], total = found, total-written+found
		} else if errors.Is(err, errInFlight) {
			held[user], total = written+t.passedOn.Load(), total+t.passedOn.Load()
		}
	}
	if !tooMuch(total, free) {
		t.cleared = &clearance{time.Now(), free}
	}
	mostFirst := func(a, b *User) int { return cmp.Compare(held[b], held[a]) }
	for _, user := range slices.SortedFunc(maps.Keys(held), mostFirst) {
		if !tooMuch(min(total, lost), free) {
			return
		}
		user.Stop(fmt.Errorf("%w: its tenant's runs took four fifths of the room, and this one the most", ErrFull))
		total, free = total-held[user], free+held[user]
	}
}

// written returns the most bytes that a command's sandbox can have allocated or written on disks.
//
// The kernel adds a process's counts to those of the parent which waits for it, and forgets them if none does. The
// sandbox's cgroup still has that process's CPU time, which bounds what it wrote.
func (u *User) written() (total int64) {
	const bytesPerSecond, rounding = 16 << 30, 100 * time.Millisecond
	if u.Allocated != nil {
		total = u.Allocated()
	}
	var forgotten time.Duration
	if u.CPU != nil {
		forgotten = u.CPU() - rounding
	}
	for _, process := range u.processes() {
		total += numberIn(process+"/io", "\nwrite_bytes:")
		forgotten -= cpuWithChildren(process)
	}
	return total + int64(max(forgotten, 0).Seconds()*bytesPerSecond)
}

// cancelled returns the bytes that a command's sandbox has deleted before they reached a disk.
func (u *User) cancelled() (total int64) {
	for _, process := range u.processes() {
		total += numberIn(process+"/io", "\ncancelled_write_bytes:")
	}
	return total
}

func (u *User) processes() []string {
	processes, _ := filepath.Glob(u.Root + "/proc/[1-9]*") // the pattern is valid
	return processes
}

// cpuWithChildren adds up utime, stime, cutime and cstime of proc_pid_stat(5).
func cpuWithChildren(process string) (total time.Duration) {
	const first, count, tick = 11, 4, 10 * time.Millisecond
	stat, _ := os.ReadFile(process + "/stat") // the process may have ended
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	for i := first; i < min(first+count, len(fields)); i++ {
		ticks, _ := strconv.Atoi(fields[i]) // the kernel writes a number
		total += time.Duration(ticks) * tick
	}
	return total
}

// numberIn returns the number that follows a key in a file of /proc, or zero.
func numberIn(file, key string) (number int64) {
	text, _ := os.ReadFile(file) // the process may have ended
	_, rest, _ := strings.Cut(string(text), key)
	_, _ = fmt.Sscan(rest, &number)
	return number
}
