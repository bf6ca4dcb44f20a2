package worker

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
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
	// crowded is set while they would take too much of the free memory as cached pages.
	crowded atomic.Bool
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
	var key [32]byte
	rand.Read(key[:])
	block, _ := aes.NewCipher(key[:]) // the size is valid
	return &spill{file: file, key: block, spills: s, held: held.(*atomic.Int64)}, nil
}

// A spill is one branch's file, which that branch's lock guards. It may get a secret, as in the $HOME of a branch that
// moves, and its blocks stay on the disk. So it is encrypted, with a key that is only in memory.
type spill struct {
	file    *os.File
	key     cipher.Block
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
	err = syscall.Fallocate(int(s.file.Fd()), 0, s.counted, more)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		s.held.Add(-more)
		return err
	}
	s.counted += more
	return nil
}

var spillBuffers = sync.Pool{New: func() any { return new(spillBuffer) }}

type spillBuffer [128 << 10]byte

func (s *spill) WriteAt(p []byte, offset int64) (written int, _ error) {
	if err := s.Reserve(offset + int64(len(p))); err != nil {
		return 0, err
	}
	buffer := spillBuffers.Get().(*spillBuffer)
	defer spillBuffers.Put(buffer)
	for part := range slices.Chunk(p, len(buffer)) {
		at := offset + int64(written)
		s.crypt(buffer[:], part, at)
		count, err := s.file.WriteAt(buffer[:len(part)], at)
		if written += count; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (s *spill) ReadAt(p []byte, offset int64) (int, error) {
	count, err := s.file.ReadAt(p, offset)
	s.crypt(p, p[:count], offset)
	return count, err
}

// crypt encrypts or decrypts the bytes at an offset.
func (s *spill) crypt(to, from []byte, offset int64) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(s.key, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	stream.XORKeyStream(to, from)
}

func (s *spill) Close() error {
	s.held.Add(-s.counted)
	s.counted = 0
	return s.file.Close()
}
