package branch

import (
	"fmt"
	"io"
)

// Saved has the bytes of some Writes. They never change, so a file that would be spilled reads them there until it is
// written to. A warm check then pays for the files that it reads, and not for the size of all that its set-up installed.
type Saved interface {
	io.ReaderAt
	io.Closer
}

// savedBytes says where a buffer's bytes begin.
type savedBytes struct {
	Saved
	offset int64
}

// Adopt has the branch close some Saved bytes when it is closed itself.
func (c *Checkout) Adopt(saved Saved) {
	c.branch.mu.Lock()
	defer c.branch.mu.Unlock()
	c.branch.space.adopted = append(c.branch.space.adopted, saved)
}

// Fill gives an empty file some adopted bytes. They count toward the branch's limit as if they had been written.
func (c *Checkout) Fill(path string, from Saved, offset, size int64) error {
	b, s, source := c.branch, &c.branch.space, &savedBytes{from, offset}
	return FS{Branch: b}.rewrite("write", path, func(f *file) error {
		if b.touch(f); size <= fileMemory && s.memory+size <= branchMemory {
			return f.own.copyFrom(s, source, size)
		} else if err := s.check(size); err != nil {
			return err
		}
		f.own, s.savedBlocks = buffer{size: size, saved: source}, s.savedBlocks+int64(blocksFor(size))
		return nil
	})
}

func (s *savedBytes) read(p []byte, offset int64) error {
	if n, err := s.ReadAt(p, s.offset+offset); n < len(p) {
		return fmt.Errorf("the worker's copy of a step's files: %w", err)
	}
	return nil
}

// copyFrom fills an empty buffer, or leaves it empty.
func (b *buffer) copyFrom(s *space, from *savedBytes, size int64) (err error) {
	room := runBuffers.Get().(*[runSize]byte)
	defer runBuffers.Put(room)
	for b.size < size && err == nil {
		part := room[:min(runSize, size-b.size)]
		if err = from.read(part, b.size); err == nil {
			err = b.put(s, part, b.size)
		}
	}
	if err != nil {
		b.cut(s, 0)
	}
	return err
}

// unshare gives a buffer a copy of its saved bytes, or leaves it as it was.
func (b *buffer) unshare(s *space) error {
	var own buffer
	s.savedBlocks -= int64(blocksFor(b.size))
	if err := own.copyFrom(s, b.saved, b.size); err != nil {
		s.savedBlocks += int64(blocksFor(b.size))
		return err
	}
	*b = own
	return nil
}
