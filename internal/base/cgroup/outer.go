package cgroup

import (
	"errors"
	"time"
)

// FollowLimits reads the limits of the groups above the tree again, and fits the tree's own to them.
// Only the goroutine that calls ShareMemory may call it.
func (t *Tree) FollowLimits(now time.Time) error {
	return errors.Join(t.followMemory(), t.shareQuota(now))
}

// memoryAbove is boundsAbove for memory. Past memory.high the kernel stalls the worker too, so that is also a bound.
func (v *version) memoryAbove(group string) (bounds []bound, lowest uint64) {
	machine := machineMemory()
	kills, lowestKill := boundsAbove(group, v.memoryLimit, machine)
	stalls, lowestStall := boundsAbove(group, memoryStall, machine)
	return append(kills, stalls...), min(lowestKill, lowestStall)
}

// followMemory sets the limit on all sandboxes together. If they hold more, it is left for a later call,
// by when ShareMemory has chosen which to evict.
func (t *Tree) followMemory() error {
	t.memoryBounds, t.memoryBytes = t.version.memoryAbove(t.tops[memory])
	limit := t.sandboxBytes()
	if limit == t.appliedBytes {
		return nil
	}
	t.appliedBytes = 0
	applied, err := t.version.limitMemory(t.tops[memory], limit/32*31, limit)
	if applied {
		t.appliedBytes = limit
	}
	return err
}
