package gitformat

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"hash/adler32"
	"io"
	"sync"
)

// The parts of a zlib stream of stored blocks. See RFC 1950, and section 3.2.4 of RFC 1951.
const (
	zlibHeader    = "\x78\x01"
	blockHeader   = 5
	blockSize     = 1<<16 - 1
	checksumBytes = 4
)

// A Loose is the file of a loose object. It is not compressed, so its size is known without its content, and a part
// of it needs only that part. The last four bytes need it all.
type Loose struct {
	header   []byte
	content  io.ReaderAt
	inflated int64
	checksum func() (uint32, error)
}

// NewLoose reads nothing yet.
func NewLoose(kind string, size int64, content io.ReaderAt) *Loose {
	l := &Loose{header: header(kind, size), content: content}
	l.inflated = int64(len(l.header)) + size
	l.checksum = sync.OnceValues(func() (uint32, error) {
		const step = 1 << 20
		hash := adler32.New()
		hash.Write(l.header)
		_, err := io.CopyBuffer(hash, io.NewSectionReader(content, 0, size), make([]byte, min(size+1, step)))
		return hash.Sum32(), err
	})
	return l
}

// EncodeLoose returns the whole file of a loose object.
func EncodeLoose(kind string, content []byte) []byte {
	loose := NewLoose(kind, int64(len(content)), bytes.NewReader(content))
	file := make([]byte, loose.Size())
	_, _ = loose.Fill(file, 0) // the content is in memory
	return file
}

// Kind returns the object's.
func (l *Loose) Kind() string {
	kind, _, _ := bytes.Cut(l.header, []byte(" "))
	return string(kind)
}

// KindBytes is more than the tables of a compressed block and an object's kind can take.
const KindBytes = 1024

// KindOfLoose returns the kind of an object from the first KindBytes of its file, or "" if it is no object.
func KindOfLoose(start []byte) string {
	reader, err := zlib.NewReader(bytes.NewReader(start))
	if err != nil {
		return ""
	}
	head := make([]byte, len(KindCommit)+1)
	_, _ = io.ReadFull(reader, head) // what it lacks is no space
	if kind, _, found := bytes.Cut(head, []byte(" ")); found {
		return string(kind)
	}
	return ""
}

// Size returns the file's size.
func (l *Loose) Size() int64 {
	blocks := (l.inflated + blockSize - 1) / blockSize
	return int64(len(zlibHeader)) + blocks*blockHeader + l.inflated + checksumBytes
}

// Fill reads as much of p as lies inside the file.
func (l *Loose) Fill(p []byte, offset int64) (int, error) {
	p = p[:max(0, min(int64(len(p)), l.Size()-offset))]
	for done := 0; done < len(p); {
		n, err := l.readPart(p[done:], offset+int64(done))
		if err != nil {
			return 0, err
		}
		done += n
	}
	return len(p), nil
}

// readPart reads up to the end of the header, block or checksum in which an offset lies.
func (l *Loose) readPart(p []byte, offset int64) (int, error) {
	if offset < int64(len(zlibHeader)) {
		return copy(p, zlibHeader[offset:]), nil
	}
	if at := offset - (l.Size() - checksumBytes); at >= 0 {
		sum, err := l.checksum()
		return copy(p, binary.BigEndian.AppendUint32(nil, sum)[at:]), err
	}
	offset -= int64(len(zlibHeader))
	start := offset / (blockHeader + blockSize) * blockSize
	length := min(blockSize, l.inflated-start)
	at := offset % (blockHeader + blockSize)
	if at < blockHeader {
		head := []byte{0, byte(length), byte(length >> 8), ^byte(length), ^byte(length >> 8)}
		if start+length == l.inflated {
			head[0] = 1
		}
		return copy(p, head[at:]), nil
	}
	at += start - blockHeader
	if at < int64(len(l.header)) {
		return copy(p, l.header[at:]), nil
	}
	p = p[:min(int64(len(p)), start+length-at)]
	return io.ReadFull(io.NewSectionReader(l.content, at-int64(len(l.header)), int64(len(p))), p)
}
