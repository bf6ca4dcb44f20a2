// Package delta describes a small rewrite as splices against a body that the stores already have.
//
// A delta always refers to a staged body, its base, and never to another delta. Rewriting the file again
// makes one delta that holds both changes, so a read applies one however many there have been. Once that
// would pass MaxSize, the file is staged whole and becomes the next base.
//
// A later delta keeps only bytes of the base that every earlier one kept. So whoever has any version of the
// file can make a later one from that one's delta alone.
//
// The encoding is part of the stored format. It is unsigned varints: the base's serial, ordinal, size and
// version; then for each splice how many bytes of the base to keep, how many to skip, and how many follow
// to be inserted. The rest of the base is kept.
package delta

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// MaxSize bounds an encoded delta. It is logged, and kept in the stores' memory, for every rewrite.
	MaxSize = 512
	// MaxBase is the size of the largest base, which is one piece.
	MaxBase = 1 << 20
)

// ErrInvalid marks a delta that is malformed, or that does not fit the bytes that it is applied to.
var ErrInvalid = errors.New("the delta does not fit its base")

// A Base is a staged body, and the version that committed it.
type Base struct {
	Serial, Ordinal, Size, Version uint64
}

// Body returns the base's name and size. Its hash is not known.
func (b Base) Body() *pb.Body {
	return &pb.Body{Serial: b.Serial, Ordinal: uint32(b.Ordinal), Size: b.Size}
}

// Is reports whether two bases are one body.
func (b Base) Is(other Base) bool { return b.Serial == other.Serial && b.Ordinal == other.Ordinal }

// BaseOf returns the zero Base for a delta that is empty or has a malformed start.
func BaseOf(delta []byte) Base {
	base, _ := split(delta)
	return base
}

// Under returns the staged body that a file's content starts from, or the zero Base if it is inline.
func Under(file *pb.Entry) Base {
	body := file.GetBody()
	if body.GetSerial() == 0 {
		return BaseOf(body.GetDelta())
	}
	return Base{body.Serial, uint64(body.Ordinal), body.Size, file.BaseVersion}
}

func split(delta []byte) (Base, []byte) {
	var numbers [4]uint64
	splices, ok := take(delta, numbers[:])
	base := Base{numbers[0], numbers[1], numbers[2], numbers[3]}
	if !ok || base.Serial == 0 || base.Ordinal > math.MaxUint32 || base.Size > MaxBase {
		return Base{}, nil
	}
	return base, splices
}

func take(encoded []byte, numbers []uint64) (rest []byte, ok bool) {
	for i := range numbers {
		var size int
		if numbers[i], size = binary.Uvarint(encoded); size <= 0 {
			return nil, false
		}
		encoded = encoded[size:]
	}
	return encoded, true
}

// A span is bytes that two texts share, from an offset in the older to one in the newer.
type span struct{ from, to, length int }

// usualSpans is how many fit on the stack.
const usualSpans = 8

// walk yields each stretch of the base that a delta keeps, with what it inserts next. It returns the result's size.
func walk(delta []byte, yield func(kept span, inserted []byte)) (size int, err error) {
	base, splices := split(delta)
	if base.Serial == 0 {
		return 0, ErrInvalid
	}
	from := uint64(0)
	for len(splices) > 0 {
		var numbers [3]uint64
		rest, ok := take(splices, numbers[:])
		keep, skip, insert := numbers[0], numbers[1], numbers[2]
		if !ok || keep > base.Size-from || skip > base.Size-from-keep || insert > uint64(len(rest)) {
			return 0, ErrInvalid
		}
		yield(span{int(from), size, int(keep)}, rest[:insert])
		from, size, splices = from+keep+skip, size+int(keep+insert), rest[insert:]
	}
	yield(span{int(from), size, int(base.Size - from)}, nil)
	return size + int(base.Size-from), nil
}

// Check returns an error unless a body's delta is within the limits and makes as many bytes as the body has.
func Check(body *pb.Body) error {
	size, err := walk(body.Delta, func(span, []byte) {})
	if err != nil || uint64(size) != body.Size || len(body.Delta) > MaxSize || body.Serial != 0 || len(body.Inline) > 0 {
		return ErrInvalid
	}
	return nil
}

// Apply appends to content what a delta makes of its base's bytes.
func Apply(content, base, delta []byte) ([]byte, error) {
	if BaseOf(delta).Size != uint64(len(base)) {
		return nil, ErrInvalid
	}
	content = slices.Grow(content, len(base)+len(delta))
	_, err := walk(delta, func(kept span, inserted []byte) {
		content = append(append(content, base[kept.from:][:kept.length]...), inserted...)
	})
	return content, err
}

// Blank returns a base with zeros in place of the bytes that a delta skips. It and every later delta make the same of that.
func Blank(base, delta []byte) ([]byte, error) {
	if BaseOf(delta).Size != uint64(len(base)) {
		return nil, ErrInvalid
	}
	blanked := make([]byte, len(base))
	_, err := walk(delta, func(kept span, _ []byte) { copy(blanked[kept.from:], base[kept.from:][:kept.length]) })
	return blanked, err
}

// Advance is Apply for a caller that has, in place of the base, an earlier version of the file with its content.
func Advance(earlier *pb.Entry, delta []byte) ([]byte, error) {
	base, had, err := spansOf(make([]span, 0, usualSpans), earlier)
	if err != nil || base != BaseOf(delta) {
		return nil, ErrInvalid
	}
	size, err := walk(delta, func(span, []byte) {})
	content := make([]byte, 0, size)
	_, _ = walk(delta, func(kept span, inserted []byte) {
		for _, old := range had {
			if start, end := max(old.from, kept.from), min(old.from+old.length, kept.from+kept.length); start < end {
				content = append(content, earlier.Content[old.to+start-old.from:][:end-start]...)
			}
		}
		content = append(content, inserted...)
	})
	if err != nil || len(content) != size {
		return nil, ErrInvalid
	}
	return content, nil
}

// spansOf returns a file's base, and appends where that one's bytes lie in its content.
func spansOf(spans []span, file *pb.Entry) (base Base, _ []span, err error) {
	if base = Under(file); base.Serial == 0 || base.Size > MaxBase || file.Edits > 0 {
		return base, nil, ErrInvalid
	}
	size := int(base.Size)
	if len(file.Body.Delta) == 0 {
		spans = append(spans, span{0, 0, size})
	} else {
		size, err = walk(file.Body.Delta, func(kept span, _ []byte) { spans = append(spans, kept) })
	}
	if err != nil || size != len(file.Content) {
		return base, nil, ErrInvalid
	}
	return base, spans, nil
}
