package sandbox

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/worker/sandbox/freeze"
	"github.com/branchyard/branchyard/internal/worker/sandbox/tempdisk"
)

// scratchInMemory is the size of a sandbox's tmpfs. No kill frees a file there, so half of the memory is kept from it.
func scratchInMemory(limits Limits) uint64 {
	return max(1, min(limits.ScratchBytes, limits.MemoryBytes/2)) // to tmpfs, 0 means no limit
}

// makeTemporary puts the temporary folders on the disk if the worker can, unless the tmpfs has room for all that they
// may hold.
func (s *sandbox) makeTemporary(disk *tempdisk.Disk, deferVolume bool) (err error) {
	s.disk = disk
	if s.setup.ScratchBytes == s.shape.limits.ScratchBytes || disk.Unavailable() != nil {
		return nil //nolint:nilerr // the tmpfs serves instead
	}
	if s.setup.Gated = deferVolume; deferVolume {
		s.temporary = disk.DeferFolders(s.shape.tenant, s.shape.limits.ScratchBytes)
	} else if s.temporary, err = disk.NewFolders(s.shape.tenant, s.shape.limits.ScratchBytes); err == nil {
		s.setup.Volume = s.temporary.Mount()
	}
	return err
}

// gateCost is about what one request to the gate costs the worker in CPU.
const gateCost = 40 * time.Microsecond

// handOverTemporary is for a sandbox that is ready, and has run nothing.
func (s *sandbox) handOverTemporary(launcher *launcher) (err error) {
	if s.setup.Gated {
		s.unguard, err = launcher.guard(s.initPID, func(isUse bool) {
			if s.tenant.Charge(gateCost); isUse {
				s.provideVolume()
			}
		})
	} else if s.temporary != nil {
		s.temporary.HandOver(s.root())
	}
	return err
}

// provideVolume gives the sandbox its volume if that was deferred, or else kills it.
func (s *sandbox) provideVolume() {
	attach := func(mount *os.File) error {
		return s.init.call(func(pidfd int) error { return confine.AttachVolume(pidfd, mount) })
	}
	if s.setup.Gated && s.temporary.Provide(s.root(), attach) != nil {
		s.init.kill()
	}
}

// slowedByGate reports whether a command would be better off in a sandbox that has its volume from the start.
func (s *sandbox) slowedByGate() bool { return s.setup.Gated && s.disk.IsUser(s.shape.tenant) }

// dropTemporary gives up the temporary folders of a sandbox that is gone.
func (s *sandbox) dropTemporary() {
	if s.unguard != nil {
		s.unguard()
	}
	if s.temporary != nil {
		s.temporary.Release(s.mayHaveSentDescriptors())
	}
}

// watchTemporary has stop called if the command's files take too much of the disk, until unwatch is called.
func (s *sandbox) watchTemporary(stop func(why error)) (unwatch func()) {
	return s.disk.Watch(&tempdisk.User{
		Tenant: s.shape.tenant, Folders: s.temporary, Root: s.root(), Stop: stop, Allocated: s.allocated.Load,
		CPU: s.group.Used, Pause: s.pauseForSearch, Sent: s.mayHaveSentDescriptors,
	})
}

// pauseForSearch is tempdisk.User.Pause. A thread that is paused is in no system call, which could keep a file.
func (s *sandbox) pauseForSearch(do func()) error {
	if s.init.usedLandlock.Load() {
		return errors.New("a rule of Landlock may keep a file")
	}
	return s.pauser(freeze.Under(s.initPID, s.tenant.Charge)).IfQuick(do)
}

// root returns the path by which the worker reaches the sandbox's root.
func (s *sandbox) root() string { return fmt.Sprintf("/proc/%d/root", s.initPID) }
