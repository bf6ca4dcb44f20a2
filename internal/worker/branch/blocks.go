package branch

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
)

// The spill file is never synced, and a kernel that fails to write a page back tells nobody who reads it later.
// So each block is written whole, and checked whenever it is read.

const (
	blockSize = 4 << 10
	// runSize is the most that one read or write of the spill file moves.
	runSize = 128 << 10
)

var (
	errSpillDamaged = errors.New("its disk gave back other bytes than were written")
	castagnoli      = crc32.MakeTable(crc32.Castagnoli)
	runBuffers      = sync.Pool{New: func() any { return new([runSize]byte) }}
)

// A block is a part of the spill file.
type block struct {
	offset int64
	sum    uint32
}

func blocksFor(size int64) int { return int((size + blockSize - 1) / blockSize) }

// giveBack frees blocks, so that they are allocated again in the same order.
func (s *space) giveBack(blocks []block) {
	for _, b := range slices.Backward(blocks) {
		s.free = append(s.free, b.offset)
	}
}

// eachRun cuts the bytes at an offset into parts whose blocks are adjacent in the file. A part begins within its run's first block.
func eachRun(blocks []block, p []byte, offset int64, visit func(run []block, whole, part []byte, offset int64) error) error {
	room := runBuffers.Get().(*[runSize]byte)
	defer runBuffers.Put(room)
	for len(p) > 0 {
		run, length := blocks[offset/blockSize:blocksFor(offset+int64(len(p)))], 1
		for length < min(len(run), runSize/blockSize) && run[length].offset == run[length-1].offset+blockSize {
			length++
		}
		part := p[:min(len(p), length*blockSize-int(offset%blockSize))]
		if err := visit(run[:length], room[:length*blockSize], part, offset); err != nil {
			return fmt.Errorf("the worker's scratch space: %w", err)
		}
		p, offset = p[len(part):], offset+int64(len(part))
	}
	return nil
}

func (s *space) readRun(run []block, into []byte) error {
	if _, err := s.spill.ReadAt(into, run[0].offset); err != nil {
		return err
	}
	for i, b := range run {
		if crc32.Checksum(into[i*blockSize:][:blockSize], castagnoli) != b.sum {
			return errSpillDamaged
		}
	}
	return nil
}

func (s *space) readBlocks(blocks []block, p []byte, offset int64) error {
	return eachRun(blocks, p, offset, func(run []block, whole, part []byte, offset int64) error {
		err := s.readRun(run, whole)
		if err == nil {
			copy(part, whole[offset%blockSize:])
		}
		return err
	})
}

// writeBlocks writes p into blocks that hold size bytes so far.
func (s *space) writeBlocks(blocks []block, size int64, p []byte, offset int64) error {
	return eachRun(blocks, p, offset, func(run []block, whole, part []byte, offset int64) (err error) {
		if len(part) == len(whole) {
			return s.writeRun(run, part)
		}
		last, end := len(run)-1, offset+int64(len(part))
		clear(whole[last*blockSize:]) // the buffer has held other tenants' bytes
		if offset%blockSize != 0 {
			err = s.readRun(run[:1], whole[:blockSize])
		}
		if err == nil && end%blockSize != 0 && end < size {
			err = s.readRun(run[last:], whole[last*blockSize:])
		}
		if err != nil {
			return err
		}
		copy(whole[offset%blockSize:], part)
		// The first block may hold earlier bytes. A write that fails for room need not say how far it got, so that block goes last.
		first := 0
		if offset%blockSize != 0 && last > 0 {
			first = 1
		}
		if err = s.writeRun(run[first:], whole[first*blockSize:]); err == nil && first > 0 {
			err = s.writeRun(run[:1], whole[:blockSize])
		}
		return err
	})
}

func (s *space) writeRun(run []block, data []byte) error {
	written, err := s.spill.WriteAt(data, run[0].offset)
	for i := range written / blockSize {
		run[i].sum = crc32.Checksum(data[i*blockSize:][:blockSize], castagnoli)
	}
	return err
}
