// Package edit checks, applies and rebases the byte splices by which merged files change.
//
// It knows no file format. The worker that made an edit has said, in names and flags, what the edit
// depends on. The sequencer moves its offsets over the edits committed since its base (History.Rebase),
// and logs the result, so stores and caches only Apply.
package edit

import (
	"errors"
	"fmt"
	"iter"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ErrInvalid marks an edit that is malformed or does not fit its base.
var ErrInvalid = errors.New("invalid edit")

// Validate checks what needs no history: the limits, and that the splices are sorted, apart and inside
// the base. A splice at the end must be its edit's only one. An edit may have no splices.
func Validate(e *pb.Edit) error {
	if err := checkShape(e); err != nil {
		return err
	}
	if err := limits.Check("an edit's size", int64(e.SizeVT()), limits.EditSize); err != nil {
		return err
	}
	return checkSize(e)
}

func checkSize(e *pb.Edit) error {
	return limits.Check("an edited file's size", int64(Size(e)), limits.FileSize)
}

func checkShape(e *pb.Edit) error {
	if e == nil || e.BaseSize > limits.FileSize {
		return fmt.Errorf("%w: it has no possible base", ErrInvalid)
	}
	var end uint64
	for i, s := range e.Splices {
		switch {
		case s == nil:
			return fmt.Errorf("%w: splice %d is missing", ErrInvalid, i)
		case s.AtEnd && (len(e.Splices) > 1 || s.Remove > 0 || len(s.Reads)+len(s.Writes) > 0):
			return fmt.Errorf("%w: an append can do nothing else", ErrInvalid)
		case s.Offset < end || s.Offset > e.BaseSize || s.Remove > e.BaseSize-s.Offset:
			return fmt.Errorf("%w: splice %d is out of order or outside the file", ErrInvalid, i)
		}
		end = s.Offset + s.Remove
	}
	return nil
}

// Size returns the size of the file after a valid edit.
func Size(e *pb.Edit) uint64 {
	size := e.BaseSize
	for _, s := range e.Splices {
		size += uint64(len(s.Insert)) - s.Remove
	}
	return size
}

// Apply returns base with the edit made. It keeps no reference to the edit's bytes.
func Apply(base rope.Rope, e *pb.Edit) (rope.Rope, error) {
	if err := checkShape(e); err != nil {
		return rope.Rope{}, err
	}
	if uint64(base.Len()) != e.BaseSize {
		return rope.Rope{}, fmt.Errorf("%w: it is for a file of %d bytes, not %d", ErrInvalid, e.BaseSize, base.Len())
	}
	for i := len(e.Splices) - 1; i >= 0; i-- {
		s := e.Splices[i]
		offset := s.Offset
		if s.AtEnd {
			offset = e.BaseSize
		}
		base = base.Splice(int64(offset), int64(s.Remove), s.Insert)
	}
	return base, nil
}

// Append returns the edit that adds text at whatever the end is when it commits.
func Append(baseVersion, baseSize uint64, text []byte) *pb.Edit {
	return &pb.Edit{
		BaseVersion: baseVersion, BaseSize: baseSize,
		Splices: []*pb.Splice{{Offset: baseSize, Insert: text, AtEnd: true}},
	}
}

// Reads yields the name of each entry that the edit depends on, perhaps more than once.
func Reads(e *pb.Edit) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, s := range e.GetSplices() {
			for _, name := range s.Reads {
				if !yield(name) {
					return
				}
			}
		}
	}
}

func isAppend(e *pb.Edit) bool { return len(e.Splices) == 1 && e.Splices[0].AtEnd }
