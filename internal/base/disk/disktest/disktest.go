// Package disktest has a file system in memory whose syncs fail as they do on Linux.
package disktest

import (
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS keeps what a failed sync did not write readable, and no later sync writes it unless it is written again.
type FS struct {
	*vfs.MemFS

	mutex   sync.Mutex
	failing string
	err     error
	files   map[string]*extent
}

// An extent is how much of a file is durable, and whether the bytes after that have been given up.
type extent struct {
	durable int64
	dropped bool
}

// New returns an empty file system.
func New() *FS { return &FS{MemFS: vfs.NewCrashableMem(), files: map[string]*extent{}} }

// FailSyncs fails the syncs of files whose names hold part, with an error or unnoticed. An empty part mends the disk.
func (f *FS) FailSyncs(part string, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failing, f.err = part, err
}

// AfterPowerLoss returns what is durable now.
func (f *FS) AfterPowerLoss() vfs.FS { return f.CrashClone(vfs.CrashCloneCfg{}) }

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	opened, err := f.MemFS.Create(name, category)
	return f.wrap(name, opened), err
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.MemFS.OpenReadWrite(name, category, options...)
	return f.wrap(name, opened), err
}

func (f *FS) wrap(name string, opened vfs.File) vfs.File {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	name = strings.TrimSuffix(name, ".tmp")
	if f.files[name] == nil {
		f.files[name] = &extent{}
	}
	return file{opened, f, name, f.files[name]}
}

type file struct {
	vfs.File
	fs   *FS
	name string
	*extent
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	f.dropped = f.dropped && offset > f.durable
	f.fs.mutex.Unlock()
	return f.File.WriteAt(data, offset)
}

func (f file) SyncData() error { return f.Sync() }

func (f file) Sync() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.fs.failing != "" && strings.Contains(f.name, f.fs.failing) {
		f.dropped = true
		return f.fs.err
	} else if f.dropped {
		return nil
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	f.durable = info.Size()
	return f.File.Sync()
}
