// Package rope holds a file's bytes as an immutable balanced tree, so that many versions of a large
// file share almost all their memory and an edit copies only a leaf and the path to it.
package rope

import (
	"bytes"
	"io"
	"iter"
)

// A Rope is an immutable sequence of bytes, safe for concurrent use. The zero Rope is empty.
// An offset outside the rope panics, as it does for a slice.
type Rope struct{ root *node }

// New returns a rope that shares content, which nobody may change afterwards.
func New(content []byte) Rope { return Rope{build(content)} }

// Len returns the number of bytes.
func (r Rope) Len() int64 { return r.root.length() }

// Splice returns the rope with remove bytes at offset replaced by a copy of insert.
func (r Rope) Splice(offset, remove int64, insert []byte) Rope {
	r.checkRange(offset, remove)
	spliced := Rope{splice(r.root, offset, offset+remove, insert)}
	spliced.inheritOrder(r, offset, offset+int64(len(insert)))
	return spliced
}

// Slice returns length bytes from offset. They may be the rope's own and must not be changed.
func (r Rope) Slice(offset, length int64) []byte {
	var joined []byte
	for chunk := range r.Chunks(offset, length) {
		if int64(len(chunk)) == length {
			return chunk
		}
		if joined == nil {
			joined = make([]byte, 0, length)
		}
		joined = append(joined, chunk...)
	}
	return joined
}

// Bytes returns the whole content, which must not be changed.
func (r Rope) Bytes() []byte { return r.Slice(0, r.Len()) }

// Chunks yields a range in order without copying it. The chunks must not be changed.
func (r Rope) Chunks(offset, length int64) iter.Seq[[]byte] {
	r.checkRange(offset, length)
	return func(yield func([]byte) bool) {
		if length > 0 {
			r.root.visit(offset, offset+length, yield)
		}
	}
}

// ReadAt implements io.ReaderAt.
func (r Rope) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 0 || offset > r.Len() {
		return 0, io.EOF
	}
	filled := 0
	for chunk := range r.Chunks(offset, min(int64(len(buffer)), r.Len()-offset)) {
		filled += copy(buffer[filled:], chunk)
	}
	if filled < len(buffer) {
		return filled, io.EOF
	}
	return filled, nil
}

// WriteTo implements io.WriterTo. It makes many small writes.
func (r Rope) WriteTo(w io.Writer) (int64, error) {
	var total int64
	for chunk := range r.Chunks(0, r.Len()) {
		written, err := w.Write(chunk)
		total += int64(written)
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// Newlines returns the number of line feeds.
func (r Rope) Newlines() int64 {
	if r.root == nil {
		return 0
	}
	return r.root.newlines
}

// LineStart returns the offset of a line, counted from 0, or Len if there is no such line.
func (r Rope) LineStart(line int64) int64 {
	if line <= 0 {
		return 0
	}
	if line > r.Newlines() {
		return r.Len()
	}
	n, offset := r.root, int64(0)
	for n.leaf == nil {
		if line <= n.left.newlines {
			n = n.left
		} else {
			line -= n.left.newlines
			offset += n.left.size
			n = n.right
		}
	}
	rest := n.leaf
	for range line {
		rest = rest[bytes.IndexByte(rest, '\n')+1:]
	}
	return offset + int64(len(n.leaf)-len(rest))
}

// Line returns a line's offset and its bytes with their ending. A line that does not exist is empty.
func (r Rope) Line(line int64) (offset int64, text []byte) {
	offset = r.LineStart(line)
	return offset, r.Slice(offset, r.LineStart(line+1)-offset)
}

func (r Rope) checkRange(offset, length int64) {
	if offset < 0 || length < 0 || length > r.Len()-offset {
		panic("rope: range out of bounds")
	}
}
