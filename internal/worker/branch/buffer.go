package branch

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
)

const (
	blockSize    = 64 << 10  // the unit of the spill file
	fileMemory   = 256 << 10 // a larger file is spilled
	branchMemory = 8 << 20   // once a branch holds this much, every growing file is spilled
	draftMemory  = 256 << 20 // what typed edits and diffs may hold, since they cannot spill
)

// Spill is a temporary file. *os.File implements it.
type Spill interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// space holds the bytes that a branch has written: small files in memory, the rest in blocks of one spill file.
type space struct {
	world World
	limit int64
	share memorypool.Share
	// Bytes in memory: of written files, of drafts, of fetched content, and of messages and context values.
	memory, drafts, retained, values int64
	searches                         int64 // of their results
	borrowed                         int64 // from the share

	spill  Spill
	blocks int64   // how many the spill file has
	free   []int64 // offsets of unused blocks
}

func spaceLimit(tenant *api.Tenant) int64 {
	return int64(min(cmp.Or(tenant.GetScratchBytes(), limits.CommitBytes), 1<<62))
}

func (s *space) used() int64 { return s.memory + s.drafts + (s.blocks-int64(len(s.free)))*blockSize }

func (s *space) check(more int64) error {
	return withErrno(limits.Check("the size of the files written in the workspace", s.used()+more, s.limit), syscall.ENOSPC)
}

func (s *space) fitsDraft(size int64) bool {
	return s.used()+size <= s.limit && s.drafts+size <= draftMemory && s.afford(size) == nil
}

// chargeDraft accounts for bytes that a draft is about to hold.
func (s *space) chargeDraft(more int64) error {
	err := cmp.Or(s.check(more), withErrno(limits.Check("the size of typed edits", s.drafts+more, draftMemory), syscall.ENOSPC))
	if err == nil {
		err = s.afford(more)
	}
	if err == nil {
		s.drafts += more
	}
	return err
}

func (s *space) allocate() (offset int64, err error) {
	if n := len(s.free); n > 0 {
		offset, s.free = s.free[n-1], s.free[:n-1]
		return offset, nil
	}
	if s.spill == nil {
		if s.spill, err = s.world.NewSpill(); err != nil {
			s.spill = nil
			return 0, fmt.Errorf("the worker's scratch space: %w", err)
		}
	}
	s.blocks++
	return (s.blocks - 1) * blockSize, nil
}

func (s *space) close() {
	s.share.Give(s.borrowed)
	s.share, s.borrowed = memorypool.Share{}, 0
	if s.spill != nil {
		s.spill.Close()
	}
}

// buffer is a growable run of bytes, either all in memory or all in blocks. It has no holes.
type buffer struct {
	size   int64
	memory []byte
	blocks []int64
	lent   bool // a cache may hold the memory, so it is copied before a write
}

func blocksFor(size int64) int { return int((size + blockSize - 1) / blockSize) }

// transfer reads or writes p at an offset that has its blocks.
func (b *buffer) transfer(p []byte, offset int64, move func([]byte, int64) (int, error)) error {
	for len(p) > 0 {
		within := offset % blockSize
		n, err := move(p[:min(int64(len(p)), blockSize-within)], b.blocks[offset/blockSize]+within)
		if err != nil {
			return fmt.Errorf("the worker's scratch space: %w", err)
		}
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}

// read fills p, which must lie inside the buffer.
func (b *buffer) read(s *space, p []byte, offset int64) error {
	if len(b.blocks) == 0 {
		copy(p, b.memory[offset:])
		return nil
	}
	return b.transfer(p, offset, s.spill.ReadAt)
}

// write writes p, after filling any gap before it with zeros.
func (b *buffer) write(s *space, p []byte, offset int64) error {
	if err := b.resize(s, max(b.size, offset)); err != nil {
		return err
	}
	if b.lent {
		b.memory, b.lent = slices.Clone(b.memory), false
	}
	end := offset + int64(len(p))
	if err := b.reserve(s, end); err != nil {
		return err
	}
	if len(b.blocks) == 0 {
		copy(b.memory[offset:], p)
	} else if err := b.transfer(p, offset, s.spill.WriteAt); err != nil {
		return err
	}
	b.size = max(b.size, end)
	return nil
}

// reserve makes room for size bytes.
func (b *buffer) reserve(s *space, size int64) error {
	more := size - b.size
	if more <= 0 {
		return nil
	}
	if err := s.check(more); err != nil {
		return err
	}
	if len(b.blocks) == 0 && size <= fileMemory && s.memory+more <= branchMemory && s.afford(more) == nil {
		b.memory = slices.Grow(b.memory, int(more))[:size]
		s.memory += more
		return nil
	}
	var blocks []int64
	for len(b.blocks)+len(blocks) < blocksFor(size) {
		block, err := s.allocate()
		if err != nil {
			return err
		}
		blocks = append(blocks, block)
	}
	spilled := buffer{size: b.size, blocks: append(b.blocks, blocks...)}
	if err := spilled.transfer(b.memory, 0, s.spill.WriteAt); err != nil {
		s.free = append(s.free, blocks...)
		return err
	}
	s.memory -= int64(len(b.memory))
	*b = spilled
	return nil
}

var zeros [blockSize]byte

// resize cuts the buffer, or extends it with zeros.
func (b *buffer) resize(s *space, size int64) error {
	if size < b.size {
		b.cut(s, size)
	} else if size > b.size {
		if err := s.check(size - b.size); err != nil {
			return err
		}
	}
	for b.size < size {
		if err := b.write(s, zeros[:min(blockSize, size-b.size)], b.size); err != nil {
			return err
		}
	}
	return nil
}

// cut shortens the buffer, and gives back what it no longer needs.
func (b *buffer) cut(s *space, size int64) {
	if len(b.blocks) == 0 {
		s.memory -= b.size - size
		b.memory = append([]byte(nil), b.memory[:size]...)
	} else {
		s.free = append(s.free, b.blocks[blocksFor(size):]...)
		b.blocks = b.blocks[:blocksFor(size)]
	}
	b.size = size
}
