package disk

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	retryInterval = 100 * time.Millisecond
	// A reserve is one part in reservePart of the disk, and at most maxReserve.
	reservePart, maxReserve = 32, 32 << 20
)

// Patient is a file system on which a call that finds no room waits for some, until a context ends.
//
// That makes a full disk a slow one, which every role already withstands, and the node carries on by itself
// once there is room. A sync is never tried again, since the kernel may have dropped what it failed to write.
type Patient struct {
	vfs.FS
	ctx     context.Context
	log     *slog.Logger
	waiting atomic.Int32

	mutex    sync.Mutex
	reserve  vfs.File
	reserved atomic.Int64 // its size
}

// NewPatient wraps a file system.
func NewPatient(ctx context.Context, fs vfs.FS, log *slog.Logger) *Patient {
	return &Patient{FS: fs, ctx: ctx, log: log}
}

// Waiting reports whether some call waits for room.
func (p *Patient) Waiting() bool { return p.waiting.Load() > 0 }

// Reserve sets some room in dir aside, unless it has. The first call that finds no room gets it.
// Its file has no name, so the room goes back when the process ends.
func (p *Patient) Reserve(dir string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reserve != nil {
		return nil
	}
	usage, err := p.GetDiskUsage(dir)
	if err != nil {
		return err
	}
	path := p.PathJoin(dir, "reserve")
	if p.reserve, err = p.FS.Create(path, vfs.WriteCategoryUnspecified); err != nil {
		p.reserve = nil
		return err
	}
	size := int64(min(usage.TotalBytes/reservePart, maxReserve))
	if err = errors.Join(p.Remove(path), p.reserve.Preallocate(0, size)); err == nil {
		p.reserved.Store(size)
	}
	return err
}

// Reserved returns how many bytes are set aside.
func (p *Patient) Reserved() int64 { return p.reserved.Load() }

// Release gives up the reserve, and reports whether there was one.
func (p *Patient) Release() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reserve == nil {
		return false
	}
	_ = p.reserve.Close() // it holds nothing
	p.reserve = nil
	p.reserved.Store(0)
	return true
}

// persevere repeats a call for as long as it finds no room.
func (p *Patient) persevere(call func() error) error {
	err := call()
	if noRoom(err) && p.Release() {
		p.log.Warn("the disk is full; using the room that was kept in reserve")
		err = call()
	}
	if !noRoom(err) {
		return err
	}
	if p.waiting.Add(1) == 1 {
		p.log.Warn("the disk is full; waiting for room", "error", err)
	}
	defer p.waiting.Add(-1)
	for ; noRoom(err); err = call() {
		select {
		case <-time.After(retryInterval):
		case <-p.ctx.Done():
			return err
		}
	}
	return err
}

func noRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Create implements vfs.FS.
func (p *Patient) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (p *Patient) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.OpenReadWrite(name, category, options...) })
}

// Rename implements vfs.FS.
func (p *Patient) Rename(from, to string) error {
	return p.persevere(func() error { return p.FS.Rename(from, to) })
}

// Unwrap implements vfs.FS.
func (p *Patient) Unwrap() vfs.FS { return p.FS }

func (p *Patient) open(open func() (vfs.File, error)) (vfs.File, error) {
	file := patientFile{fs: p}
	err := p.persevere(func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

type patientFile struct {
	vfs.File
	fs *Patient
}

func (f patientFile) Write(data []byte) (written int, err error) {
	err = f.fs.persevere(func() error {
		count, err := f.File.Write(data[written:])
		written += count
		return err
	})
	return written, err
}
