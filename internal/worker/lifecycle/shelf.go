package lifecycle

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"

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

// A Passer is a Spill that can be told that its bytes before an offset will not be needed soon.
type Passer interface {
	Pass(offset int64)
}

func passTo(file io.ReaderAt, offset int64) {
	if passer, ok := file.(Passer); ok {
		passer.Pass(offset)
	}
}

// A batch is some frames in their stored form, which is the same alone as in the whole.
type batch struct {
	first, frames int
	// memory and unshelved are nil if it is in the file.
	memory       []byte
	unshelved    *pb.Output // encoded at each read, so that its bytes are not held twice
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
	passTo(s.file, s.size)
	return err == nil
}

// drop puts a notice in a batch's place. It keeps the number of frames, by which followers know their places.
func (b *batch) drop() {
	frames := slices.Repeat([]*pb.Output_Frame{{}}, b.frames)
	frames[0] = &pb.Output_Frame{Stderr: true, Data: []byte("\nbranchyard: some output is dropped here, since the worker's disk did not keep it\n")}
	b.memory = encodeFrames(frames)
	b.size = int64(len(b.memory))
}

// batchBuffers keeps the runs that end together from each making garbage of several times its output.
var batchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// read returns the stored form, which lasts until the buffer is used again.
// It checks the bytes, since the file is never synced, and a kernel that fails to write a page back tells no reader.
func (b *batch) read(file io.ReaderAt, buffer *[]byte) ([]byte, error) {
	if b.memory != nil {
		return b.memory, nil
	}
	*buffer = slices.Grow((*buffer)[:0], int(b.size))
	encoded := (*buffer)[:b.size]
	if b.unshelved != nil {
		_, err := b.unshelved.MarshalToSizedBufferVT(encoded)
		return encoded, err
	}
	passTo(file, b.offset)
	if count, err := file.ReadAt(encoded, b.offset); count < len(encoded) || crc32.ChecksumIEEE(encoded) != b.sum {
		return nil, cmp.Or(err, errors.New("the worker's disk gave back other output than was written"))
	}
	return encoded, nil
}

// readOrDrop returns the stored form of a batch, which is dropped if the disk has lost it.
func (s *shelf) readOrDrop(b *batch, buffer *[]byte) []byte {
	encoded, err := b.read(s.file, buffer)
	if err != nil {
		b.drop()
		return b.memory
	}
	return encoded
}

// from returns the frames from one that is shelved to the end of its batch.
func (s *shelf) from(frame int) []*pb.Output_Frame {
	b := &s.batches[slices.IndexFunc(s.batches, func(b batch) bool { return frame < b.first+b.frames })]
	buffer := batchBuffers.Get().(*[]byte)
	defer batchBuffers.Put(buffer)
	var decoded pb.Output
	_ = decoded.UnmarshalVT(s.readOrDrop(b, buffer)) // encodeFrames made it
	return decoded.Frames[frame-b.first:]
}

// stored returns the stored form of all that is shelved, followed by some frames.
func (s *shelf) stored(rest []*pb.Output_Frame) *io.SectionReader {
	buffer := batchBuffers.Get().(*[]byte)
	defer batchBuffers.Put(buffer)
	for i := range s.batches {
		s.readOrDrop(&s.batches[i], buffer)
	}
	all := slices.Clone(s.batches)
	for len(rest) > 0 {
		part := &pb.Output{}
		for size := 0; size < batchBytes && len(rest) > 0; rest = rest[1:] {
			// The frame may yet grow or be cut, but the bytes that it has now stay as they are.
			part.Frames = append(part.Frames, &pb.Output_Frame{Stderr: rest[0].Stderr, Attempt: rest[0].Attempt, Data: rest[0].Data})
			size += frameCost + len(rest[0].Data)
		}
		all = append(all, batch{unshelved: part, size: int64(part.SizeVT())})
	}
	var size int64
	for _, b := range all {
		size += b.size
	}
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
	buffer := batchBuffers.Get().(*[]byte)
	defer batchBuffers.Put(buffer)
	for _, b := range r.batches {
		if offset < b.size && count < len(p) {
			encoded, err := b.read(r.file, buffer)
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
