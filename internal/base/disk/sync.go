package disk

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir makes the names in a folder durable.
func SyncDir(files vfs.FS, dir string) error {
	file, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MakeDir makes a folder and any missing above it, durably.
func MakeDir(files vfs.FS, dir string) error {
	parent := files.PathDir(dir)
	if _, err := files.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := MakeDir(files, parent); err != nil {
			return err
		}
	}
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(files, parent)
}

// Resync makes durable what can be read of a file from an offset on, whatever became of the process that wrote it.
// A sync alone would not. After one has failed, Linux keeps the pages readable and counts them as written.
func Resync(file vfs.File, from int64) error {
	tail, err := io.ReadAll(io.NewSectionReader(file, from, 1<<62))
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(tail, from); err != nil {
		return err
	}
	return file.Sync()
}
