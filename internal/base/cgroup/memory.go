package cgroup

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"
)

// A bound is a group's folder, and a limit that it has.
type bound struct {
	group string
	limit uint64
}

// boundsAbove returns the groups above this one, such as a container's or a systemd unit's, whose limit is under
// the machine's, and the lowest limit of all. The kernel applies those to the worker and its sandboxes together.
func boundsAbove(group, file string, machine uint64) (bounds []bound, lowest uint64) {
	for lowest = machine; group != "/"; {
		group = filepath.Dir(group)
		// A group with no limit says "max", and a folder that is no group has no such file.
		if limit, err := readNumber(filepath.Join(group, file), ""); err == nil && limit < machine {
			bounds, lowest = append(bounds, bound{group, limit}), min(lowest, limit)
		}
	}
	return bounds, lowest
}

func machineMemory() uint64 {
	var machine syscall.Sysinfo_t
	_ = syscall.Sysinfo(&machine) // fails only on a bad address
	return machine.Totalram * uint64(machine.Unit)
}

// MemoryBytes returns the most that the worker and its sandboxes may use together. It may not be called beside FollowLimits.
func (t *Tree) MemoryBytes() int64 {
	if t.memoryBytes == 0 {
		return MemoryLimit()
	}
	return int64(t.memoryBytes)
}

// sandboxBytes is the limit on all sandboxes together.
func (t *Tree) sandboxBytes() uint64 { return t.memoryBytes / 8 * 7 }

// held returns the memory of a group and those beneath it, less the caches that the kernel can drop.
// A group that is gone holds none.
func (v *version) held(group string) int64 { return v.heldOrUnder(group, 0) }

// heldOrUnder is held, but includes the caches while all of it is under some bytes. Telling them apart has the kernel
// add up the counts of every group beneath.
func (v *version) heldOrUnder(group string, small int64) int64 {
	used, err := readNumber(filepath.Join(group, v.memoryUsed), "")
	if err != nil {
		return 0
	}
	if int64(used) < small {
		return int64(used)
	}
	stat, _ := os.ReadFile(filepath.Join(group, "memory.stat"))
	held := int64(used)
	for _, key := range v.droppable {
		cached, _ := findNumber(stat, key)
		held -= int64(cached)
	}
	return max(held, 0)
}

// room returns what the sandboxes hold, and how much more they could before some limit or the machine ran out.
func (t *Tree) room() (held, free int64, err error) {
	const kibibyte = 1024
	available, err := readNumber(t.meminfo, "MemAvailable:")
	if err != nil {
		return 0, 0, fmt.Errorf("measuring free memory: %w", err)
	}
	free = min(int64(available)*kibibyte, int64(t.sandboxBytes()))
	for _, outer := range t.memoryBounds {
		left := int64(outer.limit) - t.version.heldOrUnder(outer.group, int64(outer.limit)-free)
		if left >= free {
			continue
		}
		// Other programs' cached names may grow to fill a group.
		names, _ := readNumber(filepath.Join(outer.group, t.version.nameCache), t.version.nameCacheKey)
		free = min(free, left+int64(names))
	}
	held = t.version.heldOrUnder(t.tops[memory], free/calmFreePerHeld/2)
	return held, max(min(free, int64(t.sandboxBytes())-held), 0), nil
}

// unlimited is a limit that both versions take, and that limits nothing.
const unlimited = math.MaxInt64

// limitMemory sets a tenant's limit, unless it is nearly that already.
func (t *Tenant) limitMemory(bytes int64) error {
	if off := bytes - t.memoryLimit; max(off, -off) <= bytes/128 {
		return nil
	}
	t.memoryLimit = 0 // until the kernel has taken it
	applied, err := t.tree.version.limitMemory(t.path(memory), uint64(bytes), uint64(bytes))
	if applied {
		t.memoryLimit = bytes
	}
	return err
}

// limitMemory drops a group's caches down to a limit, and sets it if the group then fits. Version 1 refuses a limit that
// does not fit. Version 2 kills until it does, and as no kill frees a scratch file, that is every process. So there the
// group is first stalled past stallBytes.
func (v *version) limitMemory(group string, stallBytes, limit uint64) (applied bool, err error) {
	if v == &version2 {
		if err := writeNumber(filepath.Join(group, memoryStall), stallBytes); err != nil {
			return false, err
		}
		used, err := readNumber(filepath.Join(group, v.memoryUsed), "")
		if err != nil || used > limit {
			return false, err
		}
	}
	err = writeNumber(filepath.Join(group, v.memoryLimit), limit)
	if errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EINTR) {
		return false, nil // the group holds more for now, or a signal came while its caches were being dropped
	}
	return err == nil, err
}
