package tempdisk

import "os"

// Folders are one sandbox's temporary folders. Only Check may be called beside another method.
type Folders struct {
	disk   *Disk
	tenant string
	volume *Volume
	// handedOver is set once the mount that a sandbox was offered is closed.
	handedOver bool
}

// NewFolders returns empty folders with some bytes of room. The caller must release them.
func (d *Disk) NewFolders(tenant string, bytes uint64) (*Folders, error) {
	v, err := d.take(bytes)
	if err != nil {
		return nil, err
	}
	return &Folders{disk: d, tenant: tenant, volume: v}, nil
}

// Mount returns the mount for a sandbox to attach. It stays open until HandOver.
func (f *Folders) Mount() *os.File { return f.volume.mount }

// HandOver leaves the folders to a sandbox that has attached them, given the path of its root.
func (f *Folders) HandOver(sandboxRoot string) {
	f.volume.handOver(sandboxRoot)
	f.handedOver = true
}

// Check returns an error if the disk has failed a command, whose files may have lost their content.
func (f *Folders) Check() error {
	if f.volume.failed() {
		return errLostWrite
	}
	return nil
}

// Reset makes folders that no program uses like new ones. It fails if that is not possible, or would take long.
func (f *Folders) Reset() error { return f.volume.reset() }

// Retain keeps the volume from ending with its sandbox, which is about to be killed.
func (f *Folders) Retain() { f.volume.retain() }

// Release frees the folders of a sandbox that is gone. Shared means that a program elsewhere may have one of their
// descriptors.
func (f *Folders) Release(shared bool) {
	if !f.handedOver {
		// A sandbox that failed may have attached the mount, and the kernel attaches it only once.
		f.volume.close()
		return
	}
	f.disk.release(f.volume, f.tenant, shared)
}
