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
	"github.com/branchyard/branchyard/internal/workspace/merge"
)

const (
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
	await func() bool // see Options.AwaitMemory
	// Bytes in memory: of written files, of drafts, of fetched content, and of messages and context values.
	memory, drafts, retained, values int64
	searches                         int64 // of their results
	names                            int64 // of its entries
	listed                           int64 // of its listings, which have a share of their own
	dropped                          int64 // of the copies of dropped writes
	waiting                          int64 // that queries have afforded, and need once a store answers
	unfetched                        int64 // of drafts, the bases of partial ones
	borrowed                         int64 // from the share
	// The drafts whose bases the pool counts, and the size of those bases.
	shared      map[*merge.Draft]bool
	sharedBytes int64
	// copied has the drafts that hold a copy of their bases besides.
	copied      map[*merge.Draft]int64
	copiedBytes int64

	spill  Spill
	blocks int64   // how many the spill file has
	free   []int64 // offsets of unused blocks
	// adopted are closed with the spill file, and savedBlocks is how many of its blocks they have spared.
	adopted     []Saved
	savedBlocks int64
}

func spaceLimit(tenant *api.Tenant) int64 {
	return int64(min(cmp.Or(tenant.GetScratchBytes(), limits.CommitBytes), 1<<62))
}

func (s *space) used() int64 {
	return s.memory + s.drafts + (s.blocks+s.savedBlocks-int64(len(s.free)))*blockSize
}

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
		err = s.need(more)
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
	s.share.Listings().Give(s.listed)
	s.listed = 0
	for draft := range s.shared {
		s.dropBase(draft)
	}
	s.share.Give(s.borrowed)
	s.share, s.borrowed = memorypool.Share{}, 0
	if s.spill != nil {
		s.spill.Close()
	}
	for _, saved := range s.adopted {
		saved.Close()
	}
}

// buffer is a growable run of bytes, all in memory, all in blocks or all saved. It has no holes.
type buffer struct {
	size   int64
	memory []byte
	blocks []block
	saved  *savedBytes
	lent   bool // a cache may hold the memory, so it is copied before a write
}

// read fills p, which must lie inside the buffer.
func (b *buffer) read(s *space, p []byte, offset int64) error {
	if b.saved != nil {
		return b.saved.read(p, offset)
	} else if len(b.blocks) == 0 {
		copy(p, b.memory[offset:])
		return nil
	}
	return s.readBlocks(b.blocks, p, offset)
}

// write writes p, after filling any gap before it with zeros. If it fails, the buffer has its former size.
func (b *buffer) write(s *space, p []byte, offset int64) error {
	before := b.size
	err := b.resize(s, max(b.size, offset))
	if err == nil {
		err = b.put(s, p, offset)
	}
	if err != nil {
		b.cut(s, before)
	}
	return err
}

// put writes p at or before the buffer's end.
func (b *buffer) put(s *space, p []byte, offset int64) error {
	if b.saved != nil {
		if err := b.unshare(s); err != nil {
			return err
		}
	} else if b.lent {
		b.memory, b.lent = slices.Clone(b.memory), false
	}
	end := offset + int64(len(p))
	if err := b.reserve(s, end); err != nil {
		return err
	}
	if len(b.blocks) == 0 {
		copy(b.memory[offset:], p)
	} else if err := s.writeBlocks(b.blocks, b.size, p, offset); err != nil {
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
	blocks := b.blocks
	for len(blocks) < blocksFor(size) {
		offset, err := s.allocate()
		if err != nil {
			return err
		}
		blocks = append(blocks, block{offset: offset})
	}
	if err := s.writeBlocks(blocks, 0, b.memory, 0); err != nil {
		s.giveBack(blocks)
		return err
	}
	s.memory -= int64(len(b.memory))
	*b = buffer{size: b.size, blocks: blocks}
	return nil
}

var zeros [runSize]byte

// resize cuts the buffer, or extends it with zeros. If it fails, the buffer is as it was.
func (b *buffer) resize(s *space, size int64) error {
	if size < b.size {
		b.cut(s, size)
	} else if size > b.size {
		if err := s.check(size - b.size); err != nil {
			return err
		}
	}
	for before := b.size; b.size < size; {
		if err := b.put(s, zeros[:min(runSize, size-b.size)], b.size); err != nil {
			b.cut(s, before)
			return err
		}
	}
	return nil
}

// cut shortens the buffer, and gives back what it no longer needs.
func (b *buffer) cut(s *space, size int64) {
	switch {
	case b.saved != nil:
		s.savedBlocks -= int64(blocksFor(b.size) - blocksFor(size))
	case len(b.blocks) == 0:
		s.memory -= b.size - size
		b.memory = append([]byte(nil), b.memory[:size]...)
	default:
		s.giveBack(b.blocks[blocksFor(size):])
		b.blocks = b.blocks[:blocksFor(size)]
	}
	b.size = size
}
