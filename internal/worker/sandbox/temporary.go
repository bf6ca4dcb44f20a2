package sandbox

import (
	"cmp"
	"fmt"

	"github.com/branchyard/branchyard/internal/worker/sandbox/tempdisk"
)

// scratchInMemory is the size of a sandbox's tmpfs. No kill frees a file there, so half of the memory is kept from it.
func scratchInMemory(limits Limits) uint64 {
	return max(1, min(limits.ScratchBytes, limits.MemoryBytes/2)) // to tmpfs, 0 means no limit
}

// makeTemporary puts the temporary folders on the disk, unless the tmpfs has room for all that they may hold.
func (s *sandbox) makeTemporary(disk *tempdisk.Disk) (err error) {
	if s.setup.ScratchBytes == s.shape.limits.ScratchBytes {
		return nil
	}
	if s.temporary, err = disk.NewFolders(); err == nil {
		s.setup.Temporary = s.temporary.Paths
	}
	return err
}

// dropTemporary gives up the temporary folders of a sandbox that is gone.
func (s *sandbox) dropTemporary() error {
	switch {
	case s.temporary == nil:
		return nil
	case s.mayHaveSentDescriptors():
		return s.temporary.Remove()
	}
	return s.temporary.Recycle(!s.usedTemporary)
}

// watchTemporary has stop called if the command's files take too much of the disk, until unwatch is called.
func (s *sandbox) watchTemporary(disk *tempdisk.Disk, stop func(why error)) (unwatch func()) {
	return cmp.Or(s.temporary, disk.NoFolders()).Watch(&tempdisk.User{
		Tenant: s.shape.tenant, Limit: int64(min(s.shape.limits.ScratchBytes, 1<<62)), Stop: stop,
		Proc: fmt.Sprintf("/proc/%d/root/proc", s.initPID), CPU: s.group.Used, Allocated: s.allocated.Load,
	})
}
