package cgroup

import (
	"errors"
	"os"
)

// Confine holds the sandbox to fewer bytes than its limit, or for zero gives it the limit back. A confined sandbox lives
// on memory that others may need, so it is the first to be evicted. Under version 1 this fails if it holds more already.
func (s *Sandbox) Confine(bytes uint64) error {
	version, limit := s.tenant.tree.version, s.memoryBytes
	if version == nil {
		return nil
	}
	s.confined.Store(bytes > 0)
	if bytes > 0 {
		limit = min(limit, bytes)
	}
	setMemory := func() error { return writeNumber(s.path(memory, version.memoryLimit), limit) }
	if version == &version2 {
		return setMemory()
	}
	// The limit on memory and swap together must never be the lower. It is missing where the kernel does not account for swap.
	setBoth := func() error {
		if err := writeNumber(s.path(memory, version.swapLimit), limit); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return nil
	}
	if bytes > 0 {
		return errors.Join(setMemory(), setBoth())
	}
	return errors.Join(setBoth(), setMemory())
}
