package tempdisk

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// tryVolumes fails unless a volume in a folder can store a file. Nothing less tells: the kernel loads its ciphers only
// for the first file.
func tryVolumes(l *loops, dir string) error {
	err := tryVolume(l, dir)
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		// The disk may have room later, so only the kernel is judged.
		return tryVolume(l, pathOf(l.nodes))
	}
	return err
}

func tryVolume(l *loops, dir string) error {
	const size = 1 << 20
	v, err := newVolume(l, dir, size)
	if err != nil {
		return err
	}
	defer v.close()
	if err := store(pathOf(v.mount) + confine.VolumeFolders[0] + "/trial"); err != nil {
		return fmt.Errorf("write to a volume: %w", errors.Unwrap(err))
	}
	return nil
}

// store returns a *fs.PathError or nil.
func store(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Write(make([]byte, blockBytes))
	return err
}
