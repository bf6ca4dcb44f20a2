package tempdisk

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Folders are one sandbox's temporary folders. They get a volume at their first use, if the kernel allows that.
// They are safe for concurrent use.
type Folders struct {
	disk   *Disk
	tenant string
	bytes  uint64
	// automount is nil if they had a volume from the start.
	automount *automount
	// volume is set once, under the mutex.
	volume atomic.Pointer[Volume]
	// failure is set once a program could not be given a volume.
	failure atomic.Pointer[error]

	mu sync.Mutex
	// detached is the mount that the sandbox starts with, until HandOver.
	detached *os.File
	// sandbox is set from HandOver until Retain.
	sandbox *Sandbox
}

// A Sandbox is what Folders know of theirs.
type Sandbox struct {
	// Root is the path of its root.
	Root string
	// WithInit calls a function with a pidfd of its first process.
	WithInit func(use func(pidfd int) error) error
}

// NewFolders returns empty folders with some bytes of room. The caller must release them.
func (d *Disk) NewFolders(tenant string, bytes uint64) (*Folders, error) {
	f := &Folders{disk: d, tenant: tenant, bytes: bytes}
	if d.noAutomount != nil {
		v, err := d.take(bytes)
		if err != nil {
			return nil, err
		}
		f.volume.Store(v)
		f.detached = v.mount
		return f, nil
	}
	f.automount = &automount{mountVolume: f.MountVolume}
	var err error
	if f.detached, err = f.automount.start(); err != nil {
		return nil, err
	}
	return f, nil
}

// Mount returns the mount for a sandbox to attach. It stays open until HandOver.
func (f *Folders) Mount() *os.File { return f.detached }

// HandOver leaves the folders to a sandbox that has attached them.
func (f *Folders) HandOver(sandbox *Sandbox) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sandbox = sandbox
	f.detached.Close()
	if v := f.volume.Load(); v != nil {
		v.handOver(sandbox.Root)
	}
}

// MountVolume gives the folders their volume, unless they have it. A failure is final, and Check reports it.
func (f *Folders) MountVolume() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.volume.Load() != nil {
		return nil
	}
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	if f.sandbox == nil {
		return errors.New("the folders are in no sandbox")
	}
	err := f.replaceAutomount()
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrFull, err)
		f.failure.Store(&err)
	}
	return err
}

func (f *Folders) replaceAutomount() error {
	v, err := f.takeVolume()
	if err != nil {
		return err
	}
	err = f.sandbox.WithInit(func(pidfd int) error {
		return inMountNamespace(pidfd, func() error { return replaceAutomount(v.mount) })
	})
	if err != nil {
		f.disk.release(v, f.tenant, true) // the sandbox may have one of its folders
		return err
	}
	v.handOver(f.sandbox.Root)
	f.volume.Store(v)
	return nil
}

// takeVolume waits a little if others' connections have all of the worker's descriptors.
func (f *Folders) takeVolume() (*Volume, error) {
	const pause, longest = 50 * time.Millisecond, 5 * time.Second
	for waited := time.Duration(0); ; waited += pause {
		v, err := f.disk.take(f.bytes)
		if !errors.Is(err, syscall.EMFILE) || waited >= longest {
			return v, err
		}
		time.Sleep(pause)
	}
}

// HasVolume reports whether the folders have been given their volume.
func (f *Folders) HasVolume() bool { return f.volume.Load() != nil }

// Check returns an error if the disk has failed a command: it got no volume, or its files may have lost their content.
func (f *Folders) Check() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	if v := f.volume.Load(); v != nil && v.failed() {
		return errLostWrite
	}
	return nil
}

// Reset makes folders that no program uses like new ones. It fails if that is not possible, or would take long.
func (f *Folders) Reset() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if v := f.volume.Load(); v != nil {
		return v.reset()
	}
	return f.Check()
}

// Retain keeps the volume from ending with its sandbox, which is about to be killed.
func (f *Folders) Retain() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sandbox = nil
	if v := f.volume.Load(); v != nil {
		v.retain()
	}
}

// Release frees the folders of a sandbox that is gone. Shared means that a program elsewhere may have one of their
// descriptors.
func (f *Folders) Release(shared bool) {
	if f.automount != nil {
		f.automount.close()
		f.detached.Close() // it may be closed already
	}
	if v := f.volume.Load(); v != nil {
		f.disk.release(v, f.tenant, shared)
	}
}
