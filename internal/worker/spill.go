package worker

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/worker/branch"
)

const (
	// A tenant's branches may hold this many times what is still free on the disk. So a lone one gets two thirds
	// of it, and however many are greedy, there is room for one that holds less.
	spilledPerFree = 2
	// spillStep is how much a file grows between looks at the disk.
	spillStep = 1 << 20
)

// spills makes the temporary files in which branches keep large writes.
type spills struct {
	dir  string
	fs   vfs.FS
	held sync.Map // of *atomic.Int64, by tenant
}

// open removes the file's name at once, so that a crash leaves nothing behind.
func (s *spills) open(tenant string) (branch.Spill, error) {
	file, err := os.CreateTemp(s.dir, "")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	held, _ := s.held.LoadOrStore(tenant, new(atomic.Int64))
	return &spill{File: file, spills: s, held: held.(*atomic.Int64)}, nil
}

// A spill is one branch's file, which that branch's lock guards.
type spill struct {
	*os.File
	spills  *spills
	held    *atomic.Int64
	counted int64
}

var _ branch.Reserver = (*spill)(nil)

func (s *spill) Reserve(size int64) error {
	if size <= s.counted {
		return nil
	}
	more := (size - s.counted + spillStep - 1) / spillStep * spillStep
	_, free, err := disk.Measure(s.spills.fs, s.spills.dir)
	if err != nil {
		return err
	}
	if held := s.held.Add(more); held > spilledPerFree*int64(free) {
		s.held.Add(-more)
		return fmt.Errorf("this tenant's runs hold %d MiB of it, and %d MiB are left for others: %w", (held-more)>>20, free>>20, syscall.ENOSPC)
	}
	// Where a file system cannot set room aside, the free space that was just measured has to do.
	err = syscall.Fallocate(int(s.Fd()), 0, s.counted, more)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		s.held.Add(-more)
		return err
	}
	s.counted += more
	return nil
}

func (s *spill) WriteAt(p []byte, offset int64) (int, error) {
	if err := s.Reserve(offset + int64(len(p))); err != nil {
		return 0, err
	}
	return s.File.WriteAt(p, offset)
}

func (s *spill) Close() error {
	s.held.Add(-s.counted)
	s.counted = 0
	return s.File.Close()
}
