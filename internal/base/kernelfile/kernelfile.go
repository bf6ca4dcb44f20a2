// Package kernelfile reads the small files of /proc and /sys.
package kernelfile

import (
	"os"
	"syscall"
)

// Read returns as much of a file's start as fits in a buffer. It makes three system calls, where os.ReadFile makes nine.
func Read(path string, buffer []byte) ([]byte, error) {
	fd, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer syscall.Close(fd)
	size, err := syscall.Read(fd, buffer)
	if err != nil {
		return nil, &os.PathError{Op: "read", Path: path, Err: err}
	}
	return buffer[:size], nil
}
