package branch

import "fmt"

// A Reserver is a Spill that can set room aside, so that no write of its first size bytes lacks it.
type Reserver interface {
	Reserve(size int64) error
}

// WriteBehind is WriteAt for a caller that can go on once the write is certain. For an append to a spilled file,
// it calls accept as soon as the room has been set aside, and then writes the bytes. Both happen under one lock, so
// no other call finds them missing. If the disk fails in between, so does the branch. accept must not call the branch.
func (f FS) WriteBehind(path string, p []byte, offset int64, accept func()) error {
	if err := f.noteChange(false, path); err != nil {
		return err
	}
	b := f.Branch
	return f.rewrite("write", path, func(found *file) error {
		own := &found.own
		disk, reserves := b.space.spill.(Reserver)
		if !reserves || found.draft != nil || len(own.blocks) == 0 || offset != found.size() || len(p) == 0 {
			return b.writeAt(found, p, offset)
		}
		if err := checkFileSize(offset, len(p)); err != nil {
			return err
		}
		end := own.size + int64(len(p))
		if err := own.reserveOnDisk(&b.space, disk, end); err != nil {
			return err
		}
		b.touch(found)
		accept()
		if err := b.space.writeBlocks(own.blocks, own.size, p, own.size); err != nil {
			return b.fail(fmt.Errorf("write %q: %w", path, err))
		}
		own.size = end
		return nil
	})
}

// reserveOnDisk is reserve for a spilled buffer, after which no write of its blocks lacks room.
func (b *buffer) reserveOnDisk(s *space, disk Reserver, size int64) error {
	had := len(b.blocks)
	if err := b.reserve(s, size); err != nil {
		return err
	}
	var end int64
	for _, added := range b.blocks[had:] {
		end = max(end, added.offset+blockSize)
	}
	if err := disk.Reserve(end); err != nil {
		b.cut(s, b.size)
		return fmt.Errorf("the worker's scratch space: %w", err)
	}
	return nil
}
