// Package disk is what the nodes share of living with a real disk: how much room it has, waiting
// for more, and making sure of what a process that died had written.
package disk

import (
	"errors"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A Level is how much room is left.
type Level int32

// The levels, from the best to the worst.
const (
	Fine Level = iota
	// Low means that under a tenth of the disk, and under 2 GiB, is free.
	Low
	// Full means an eighth of that.
	Full
)

// Measure returns the level of the disk that holds dir, and its free bytes.
func Measure(fs vfs.FS, dir string) (Level, uint64, error) {
	usage, err := fs.GetDiskUsage(dir)
	switch {
	case err != nil:
		return Fine, 0, err
	case usage.AvailBytes < Spare(usage):
		return Full, usage.AvailBytes, nil
	case usage.AvailBytes < Margin(usage):
		return Low, usage.AvailBytes, nil
	}
	return Fine, usage.AvailBytes, nil
}

// Margin returns how many bytes are free when a disk becomes Low.
func Margin(usage vfs.DiskUsage) uint64 { return min(usage.TotalBytes/10, 2<<30) }

// Spare returns how many bytes are free when a disk becomes Full.
func Spare(usage vfs.DiskUsage) uint64 { return Margin(usage) / 8 }

// TakesFiles says why no file can be made in dir, though its disk may have bytes to spare.
func TakesFiles(dir string) error {
	const fewestInodes = 64
	var stat unix.Statfs_t
	switch err := unix.Statfs(dir, &stat); {
	case err != nil:
		return err
	case stat.Files > 0 && stat.Ffree < fewestInodes: // some file systems have no fixed number
		return errors.New("it has no inodes left")
	}
	// Only a change shows that a file system has stopped taking them after an error. Ext4 does not then say that it is read-only.
	return os.Chtimes(dir, time.Time{}, time.Now())
}
