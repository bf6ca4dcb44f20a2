package checksetup

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

// A step runs after the checkout is made, so what it writes is newer than every source. In a copy of its /cache, each
// time that came from the clock is therefore taken from the clock again, in the same order among its writes to the workspace.

var errCopiedTime = errors.New("a file in the cache has a time of the step's checkout")

// A dater gives those times to one copy, oldest first.
type dater struct {
	left []datedFile
	// former has the time that each inode had.
	former map[uint64]int64
	// given is the latest time that it has given.
	given int64
	err   error
}

type datedFile struct {
	path string
	ns   int64
}

func newDater(cache string, dates branch.Dates) (*dater, error) {
	d := &dater{former: map[uint64]int64{}}
	err := filepath.WalkDir(cache, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		switch ns := info.ModTime().UnixNano(); {
		case dates.IsFromClock(ns):
			d.left, d.former[inodeOf(info)] = append(d.left, datedFile{path, ns}), ns
		case dates.IsCopied(ns):
			return errCopiedTime
		}
		return nil
	})
	slices.SortFunc(d.left, func(x, y datedFile) int { return cmp.Compare(x.ns, y.ns) })
	return d, err
}

// awaitKernelClock waits until whatever is written to a disk is newer than now. The kernel's clock for that lags by up to a tick.
func awaitKernelClock() {
	const longestTick = 10 * time.Millisecond
	var coarse unix.Timespec
	for now := time.Now(); time.Since(now) < 2*longestTick; time.Sleep(time.Millisecond) {
		if unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &coarse) == nil && coarse.Nano() > now.UnixNano() {
			return
		}
	}
}

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// until dates the files that were no newer than a time.
func (d *dater) until(ns int64) {
	for len(d.left) > 0 && d.left[0].ns <= ns && d.err == nil {
		d.given = max(d.given+1, time.Now().UnixNano())
		count := 1
		for count < len(d.left) && d.left[count].ns == d.left[0].ns {
			count++
		}
		for _, file := range d.left[:count] {
			d.err = cmp.Or(d.err, d.date(file.path))
		}
		for _, file := range d.left[:count] { // its source may be of the same moment
			d.err = cmp.Or(d.err, d.followSource(file.path))
		}
		d.left = d.left[count:]
	}
}

func (d *dater) date(path string) error {
	given := unix.NsecToTimespec(d.given)
	return unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{given, given}, unix.AT_SYMLINK_NOFOLLOW)
}

// followSource keeps Python's bytecode current, if the file is that and was.
func (d *dater) followSource(path string) error {
	source := seen.SourceOfBytecode(path)
	if source == "" {
		return nil
	}
	info, err := os.Lstat(source)
	compiled, errCompiled := os.Lstat(path)
	if errors.Join(err, errCompiled) != nil || d.former[inodeOf(info)] == 0 || !compiled.Mode().IsRegular() {
		return nil //nolint:nilerr // it has no source whose time changes
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if seen.IsBytecodeOf(file, d.former[inodeOf(info)]) {
		_, err = io.WriteString(io.NewOffsetWriter(file, seen.BytecodeTimeAt), seen.BytecodeTime(info.ModTime().UnixNano()))
	}
	return errors.Join(err, file.Close(), d.date(path))
}
