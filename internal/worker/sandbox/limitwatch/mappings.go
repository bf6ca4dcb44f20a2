package limitwatch

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A shared mapping takes room as it is used. If the kernel is the user, as in a read into it, a refusal raises no
// signal, and any call may be the one to report it. So every call is watched once a file system has less room than is mapped.

// noteMapping comes before a thread maps a file as shared. If that is open for writing, mprotect can allow writes later.
func (t *tracer) noteMapping(tid int, c *call) {
	path := fmt.Sprintf("/proc/%d/fd/%d", tid, int32(c.arguments[4]))
	var link unix.Stat_t
	if unix.Lstat(path, &link) != nil || link.Mode&unix.S_IWUSR == 0 {
		return
	}
	found, ok := statOf(path)
	if !ok {
		return
	}
	bytes := min(c.arguments[1], 1<<50)
	if !t.counts(c.arguments[2]&unix.PROT_WRITE != 0) {
		bytes = 0
	}
	device := unix.Mkdev(found.Dev_major, found.Dev_minor)
	for _, folder := range t.options.Folders {
		if t.deviceOf(folder) == device {
			t.mapped[folder] += bytes
			t.noteMappedFile(path, &found, c.arguments[5], bytes)
			t.compareMappedWithRoom()
			return
		}
	}
}

// counts reports whether a shared mapping may take room unseen. Only the kernel's program tells when one becomes writable.
func (t *tracer) counts(writable bool) bool { return writable || !t.options.Marked }

// noteResize comes before an mremap. Few programs let a file's mapping grow, so every call is watched from then on.
func (t *tracer) noteResize(tid int, c *call) {
	address, grows := c.arguments[0], c.arguments[2] > c.arguments[1]
	for folder := range t.mapped {
		if grows && slices.ContainsFunc(t.mappings(folder, tid), func(m mapping) bool { return m.start <= address && address < m.end }) {
			t.nearLimit.Store(true)
		}
	}
}

// statOf asks nothing of the mount.
func statOf(path string) (found unix.Statx_t, ok bool) {
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_SIZE|unix.STATX_BLOCKS, &found)
	return found, err == nil
}

func (t *tracer) deviceOf(folder string) uint64 {
	var top unix.Stat_t
	_ = unix.Stat(t.path(folder), &top) // it fails only if init is gone
	return top.Dev
}

// compareMappedWithRoom follows each call that may have raised the first or lowered the second.
func (t *tracer) compareMappedWithRoom() {
	for folder, bytes := range t.mapped {
		var disk unix.Statfs_t
		if t.nearLimit.Load() || unix.Statfs(t.path(folder), &disk) != nil {
			return
		}
		if free := disk.Bavail * uint64(disk.Bsize); bytes >= free {
			if t.mapped[folder] = t.stillMapped(folder); t.mapped[folder] >= free {
				t.nearLimit.Store(true)
				t.noteIfFull()
			}
		}
	}
}

// stillMapped returns the bytes of a folder's file system that are in shared mappings, or about to be.
func (t *tracer) stillMapped(folder string) (bytes uint64) {
	for _, thread := range t.threads {
		if thread.mapping {
			bytes += min(thread.call.arguments[1], 1<<50)
		}
	}
	for _, m := range t.mappings(folder, slices.Collect(maps.Keys(t.threads))...) {
		bytes += m.end - m.start
	}
	return bytes
}

// A mapping is shared, and may take room. tid is one thread that has it.
type mapping struct {
	tid                int
	start, end, offset uint64
}

func (t *tracer) mappings(folder string, tids ...int) (all []mapping) {
	id := t.deviceOf(folder)
	device := fmt.Sprintf(" %02x:%02x ", unix.Major(id), unix.Minor(id))
	counted := map[string]bool{}
	for _, tid := range tids {
		listing, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", tid)) // one that is gone has none
		for line := range strings.Lines(string(listing)) {
			if !strings.Contains(line, device) || counted[line] {
				continue
			}
			m := mapping{tid: tid}
			var access string
			if _, err := fmt.Sscanf(line, "%x-%x %s %x", &m.start, &m.end, &access, &m.offset); err == nil && access[3] == 's' && t.counts(access[1] == 'w') {
				all, counted[line] = append(all, m), true
			}
		}
	}
	return all
}
