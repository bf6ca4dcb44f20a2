package cgroup

import (
	"fmt"
	"os"
	"sync"
	"syscall"
)

// A gauge is a small file that is read again and again. It stays open, since opening it costs four times as much as reading.
type gauge struct {
	mu   sync.Mutex
	file *os.File
	fd   int
}

// read is readNumber. It asks for the file's path if that is not open.
func (g *gauge) read(path func() string, key string) (number uint64, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.file == nil {
		if g.file, err = os.Open(path()); err != nil {
			return 0, err
		}
		g.fd = int(g.file.Fd())
	}
	var content [1024]byte
	size, err := syscall.Pread(g.fd, content[:], 0) // the kernel gives a small file whole
	if err == nil {
		number, err = findNumber(content[:size], key)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", g.file.Name(), err)
	}
	return number, nil
}

// close gives the descriptor back until the next read.
func (g *gauge) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.file.Close() // it may never have been opened
	g.file = nil
}
