package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// A node holds a record lock in its data folder. The kernel drops the lock when the process dies and
// names the holder to anyone who asks, so unlike a file of process ids it is never stale.
const lockName = "RUNNING"

// ErrLocked is followed by the name of a data folder.
var ErrLocked = errors.New("another process is using")

// Lock makes this process the only one that uses a data folder, until the file is closed.
func Lock(dir string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(dir, lockName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}); err != nil {
		file.Close()
		if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EACCES) {
			return nil, fmt.Errorf("%w %s", ErrLocked, dir)
		}
		return nil, &fs.PathError{Op: "lock", Path: dir, Err: err}
	}
	return file, nil
}

// ErrHiddenHolder means that a data folder is locked by a process that has no id here.
var ErrHiddenHolder = errors.New("it runs in another PID namespace, such as outside this container")

// Holder returns the id of the other process that has locked a data folder, or 0.
func Holder(dir string) (int, error) {
	file, err := os.Open(filepath.Join(dir, lockName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil || lock.Type == syscall.F_UNLCK {
		return 0, err
	}
	if lock.Pid <= 0 {
		return 0, ErrHiddenHolder
	}
	return int(lock.Pid), nil
}
