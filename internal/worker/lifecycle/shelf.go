package lifecycle

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// batchBytes is how much of its output's start a run keeps in memory before that is shelved.
const batchBytes = 256 << 10

// A shelf holds the earlier frames of a run's output on the worker's disk. What the disk refuses is kept in the tenant's
// share of memory, and what that refuses too is dropped. The zero shelf keeps everything in memory.
type shelf struct {
	newFile func() (branch.Spill, error)
	share   memorypool.Share

	file           branch.Spill
	batches        []batch
	frames         int
	size, borrowed int64
}

// A batch is some frames in their stored form, which is the same alone as in the whole.
type batch struct {
	first, frames int
	// memory is nil if it is in the file.
	memory       []byte
	offset, size int64
	sum          uint32
}

func encodeFrames(frames []*pb.Output_Frame) []byte {
	encoded, _ := (&pb.Output{Frames: frames}).MarshalVT() // it has no field that can fail
	return encoded
}

func (s *shelf) add(frames []*pb.Output_Frame) {
	encoded := encodeFrames(frames)
	b := batch{first: s.frames, frames: len(frames), offset: s.size, size: int64(len(encoded)), sum: crc32.ChecksumIEEE(encoded)}
	switch {
	case s.write(encoded):
		s.size += b.size
	case s.share.Take(b.size) == nil:
		b.memory, s.borrowed = encoded, s.borrowed+b.size
	default:
		b.drop()
	}
	s.batches, s.frames = append(s.batches, b), s.frames+len(frames)
}

func (s *shelf) write(encoded []byte) bool {
	if s.file == nil && s.newFile != nil {
		if file, err := s.newFile(); err == nil {
			s.file = file
		}
	}
	if s.file == nil {
		return false
	}
	_, err := s.file.WriteAt(encoded, s.size)
	return err == nil
}

// drop puts a notice in a batch's place. It keeps the number of frames, by which followers know their places.
func (b *batch) drop() {
	frames := slices.Repeat([]*pb.Output_Frame{{}}, b.frames)
	frames[0] = &pb.Output_Frame{Stderr: true, Data: []byte("\nbranchyard: some output is dropped here, since the worker's disk did not keep it\n")}
	b.memory = encodeFrames(frames)
	b.size = int64(len(b.memory))
}

// read checks the bytes, since the file is never synced, and a kernel that fails to write a page back tells no reader.
func (b *batch) read(file io.ReaderAt) ([]byte, error) {
	if b.memory != nil {
		return b.memory, nil
	}
	encoded := make([]byte, b.size)
	if count, err := file.ReadAt(encoded, b.offset); count < len(encoded) || crc32.ChecksumIEEE(encoded) != b.sum {
		return nil, cmp.Or(err, errors.New("the worker's disk gave back other output than was written"))
	}
	return encoded, nil
}

// readOrDrop returns the stored form of a batch, which is dropped if the disk has lost it.
func (s *shelf) readOrDrop(b *batch) []byte {
	encoded, err := b.read(s.file)
	if err != nil {
		b.drop()
		return b.memory
	}
	return encoded
}

// from returns the frames from one that is shelved to the end of its batch.
func (s *shelf) from(frame int) []*pb.Output_Frame {
	b := &s.batches[slices.IndexFunc(s.batches, func(b batch) bool { return frame < b.first+b.frames })]
	var decoded pb.Output
	_ = decoded.UnmarshalVT(s.readOrDrop(b)) // encodeFrames made it
	return decoded.Frames[frame-b.first:]
}

// stored returns the stored form of all that is shelved, followed by some frames.
func (s *shelf) stored(rest []*pb.Output_Frame) *io.SectionReader {
	last := encodeFrames(rest)
	size := int64(len(last))
	for i := range s.batches {
		size += int64(len(s.readOrDrop(&s.batches[i])))
	}
	all := append(slices.Clone(s.batches), batch{memory: last, size: int64(len(last))})
	return io.NewSectionReader(batchReader{s.file, all}, 0, size)
}

func (s *shelf) close() {
	if s.file != nil {
		s.file.Close()
	}
	s.share.Give(s.borrowed)
	s.borrowed = 0
}

type batchReader struct {
	file    io.ReaderAt
	batches []batch
}

func (r batchReader) ReadAt(p []byte, offset int64) (count int, _ error) {
	for _, b := range r.batches {
		if offset < b.size && count < len(p) {
			encoded, err := b.read(r.file)
			if err != nil {
				return count, err
			}
			count += copy(p[count:], encoded[offset:])
		}
		offset = max(offset-b.size, 0)
	}
	if count < len(p) {
		return count, io.EOF
	}
	return count, nil
}
