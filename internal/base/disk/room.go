// Package disk is what the nodes share of living with a real disk: how much room it has, waiting
// for more, and making sure of what a process that died had written.
package disk

import "github.com/cockroachdb/pebble/v2/vfs"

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
	switch low := min(usage.TotalBytes/10, 2<<30); {
	case err != nil:
		return Fine, 0, err
	case usage.AvailBytes < low/8:
		return Full, usage.AvailBytes, nil
	case usage.AvailBytes < low:
		return Low, usage.AvailBytes, nil
	}
	return Fine, usage.AvailBytes, nil
}
