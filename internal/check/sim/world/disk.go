package world

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The errors that a disk is made to give.
var (
	ErrFull      = errors.New("the simulated disk is full")
	ErrSync      = errors.New("the simulated disk failed a sync")
	ErrPowerLost = errors.New("the simulated disk lost power")
)

// Injected reports whether an error came from a disk that was made to fail.
func Injected(err error) bool {
	return errors.Is(err, ErrFull) || errors.Is(err, ErrSync) || errors.Is(err, ErrPowerLost)
}

// sectorSize is the unit in which unsynced bytes survive a power loss. It is small, so that small records tear.
const sectorSize = 64

// Disk is a file system in memory that can fail.
type Disk struct {
	// Slow is the most that a piece of work waits for the disk.
	Slow time.Duration
	// Unsteady names a folder that background threads write, so that its files differ from one replay
	// to the next. Nothing random is done to them: no call fails, and a power loss keeps just what was synced.
	Unsteady string

	world *World
	mutex sync.Mutex
	files *vfs.MemFS
	// After countdown more changes, the first that is doomed fails, and so do all after it.
	failure   error
	countdown int
	failing   bool
}

// NewDisk returns an empty disk.
func NewDisk(w *World) *Disk {
	return &Disk{world: w, files: vfs.NewCrashableMem(), Slow: 2 * time.Millisecond}
}

// FS returns the disk for one life of a process.
func (d *Disk) FS() vfs.FS { return errorfs.Wrap(d.files, errorfs.InjectorFunc(d.inject)) }

// Latency returns how long the next piece of work waits.
func (d *Disk) Latency() time.Duration { return d.world.Between(d.Slow/10, d.Slow) }

// FailAfter makes the disk fail with one of this package's errors after some more changes, until the next start.
// That start finds unsynced data partly lost, unless the disk was only full.
func (d *Disk) FailAfter(changes int, failure error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.failing {
		d.failure, d.countdown = failure, changes
	}
}

func (d *Disk) inject(op errorfs.Op) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.failure == nil || d.unsteady(op.Path) || op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
		return nil
	}
	d.countdown--
	syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
	grows := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate
	if d.countdown < 0 && (errors.Is(d.failure, ErrPowerLost) || errors.Is(d.failure, ErrSync) && syncs || errors.Is(d.failure, ErrFull) && grows) {
		d.failing = true
	}
	if d.failing {
		return d.failure
	}
	return nil
}

func (d *Disk) unsteady(path string) bool {
	return d.Unsteady != "" && strings.Contains(path+"/", "/"+d.Unsteady+"/")
}

func (d *Disk) steadyFiles() []string { return slices.DeleteFunc(listFiles(d.files, "/"), d.unsteady) }

func (d *Disk) reconnect() {
	if d.failing && !errors.Is(d.failure, ErrFull) {
		d.LosePower()
	}
	if d.failing {
		d.failure, d.failing = nil, false
	}
}

// Mend calls off a failure that has not begun, and makes the disk fast again.
func (d *Disk) Mend() {
	d.FailAfter(0, nil)
	d.Slow = 2 * time.Millisecond
}

// LosePower keeps what was synced, and a random choice of the files and sectors that were not.
// The library's own partial crash is not used, because it draws in the order of a map.
func (d *Disk) LosePower() {
	before, after := d.files, d.files.CrashClone(vfs.CrashCloneCfg{})
	survival := Pick(d.world, 0, 0.5, 0.9)
	for _, path := range d.steadyFiles() {
		written := readFile(before, path)
		kept := readFile(after, path)
		_, missing := after.Stat(path)
		if _, noFolder := after.Stat(after.PathDir(path)); noFolder != nil || bytes.Equal(kept, written) || !onlyAdded(written, kept) {
			continue
		}
		if missing != nil {
			// Its name was not synced. The clone has lost what it held, so it survives whole or not at all.
			if d.world.Chance(survival) {
				writeFile(after, path, written)
			}
			continue
		}
		start := 0
		for start < len(kept) && kept[start] == written[start] {
			start++
		}
		for ; start < len(written); start += sectorSize {
			if end := min(start+sectorSize, len(written)); d.world.Chance(survival) {
				kept = append(kept, make([]byte, max(0, end-len(kept)))...)
				copy(kept[start:end], written[start:])
			}
		}
		writeFile(after, path, kept)
	}
	d.files = after
}

// onlyAdded reports whether a file has been changed only past its end, or where it had zeros.
func onlyAdded(written, kept []byte) bool {
	if len(written) < len(kept) {
		return false
	}
	for i, b := range kept {
		if b != 0 && b != written[i] {
			return false
		}
	}
	return true
}

// Image is a copy of a disk.
type Image struct{ files *vfs.MemFS }

// Copy returns what the disk has synced.
func (d *Disk) Copy() Image { return Image{d.files.CrashClone(vfs.CrashCloneCfg{})} }

// Restore replaces the disk's content with a copy. The process must be down.
func (d *Disk) Restore(image Image) { d.files = image.files.CrashClone(vfs.CrashCloneCfg{}) }

// Erase empties the disk. The process must be down.
func (d *Disk) Erase() { d.files = vfs.NewCrashableMem() }

// Damage flips a bit in one file, cuts it short or deletes it, and says which.
func (d *Disk) Damage() string {
	paths := d.steadyFiles()
	if len(paths) == 0 {
		return "nothing"
	}
	path := Pick(d.world, paths...)
	data := readFile(d.files, path)
	switch kind := d.world.IntN(4); {
	case kind == 0 || len(data) == 0:
		must(d.files.Remove(path))
		return path + " deleted"
	case kind == 1:
		writeFile(d.files, path, data[:d.world.IntN(len(data))])
		return path + " cut short"
	default:
		data[d.world.IntN(len(data))] ^= 1 << d.world.IntN(8)
		writeFile(d.files, path, data)
		return path + " has a flipped bit"
	}
}

// Rot flips bits all over the files, under the process that has them open.
func (d *Disk) Rot() {
	for _, path := range d.steadyFiles() {
		data, err := d.files.UnsafeGetFileDataBuffer(path)
		must(err)
		for at := d.world.IntN(sectorSize); at < len(data); at += 1 + d.world.IntN(64*sectorSize) {
			data[at] ^= 1 << d.world.IntN(8)
		}
	}
}

// Shred empties every file in the unsteady folder.
func (d *Disk) Shred() {
	for _, path := range listFiles(d.files, "/") {
		if d.unsteady(path) {
			writeFile(d.files, path, nil)
		}
	}
}

func listFiles(fs vfs.FS, dir string) (paths []string) {
	names, err := fs.List(dir)
	must(err)
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		info, err := fs.Stat(path)
		if errors.Is(err, os.ErrNotExist) {
			continue // a background thread has just deleted it
		}
		must(err)
		if info.IsDir() {
			paths = append(paths, listFiles(fs, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

// readFile returns nil for a missing file.
func readFile(fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	must(err)
	return data
}

func writeFile(fs vfs.FS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(err)
	_, err = file.Write(data)
	must(errors.Join(err, file.Sync(), file.Close()))
	dir, err := fs.OpenDir(fs.PathDir(path))
	must(err)
	must(errors.Join(dir.Sync(), dir.Close()))
}

// must is for calls to the file system in memory that fail only if this package is wrong.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
