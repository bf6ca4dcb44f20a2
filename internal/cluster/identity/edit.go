package identity

import (
	"errors"
	"os"
	"syscall"
)

// Exclusively calls change while no other process is inside Exclusively for the same cluster's folder, which it makes
// if need be. Whoever reads the cluster's file in order to save it again does both in one call.
func Exclusively(dir string, change func() error) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer file.Close()
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		return &os.PathError{Op: "lock", Path: dir, Err: err}
	}
	return change()
}

// Edit reads the cluster's file again, so as to undo nobody's change, and saves it with this one.
func (c *Cluster) Edit(change func() error) error {
	return Exclusively(c.Dir, func() error {
		current, err := Open(c.Dir)
		if err != nil {
			return err
		}
		*c = *current
		if err := change(); err != nil {
			return err
		}
		return c.Save()
	})
}
