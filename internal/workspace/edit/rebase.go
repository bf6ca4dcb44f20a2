package edit

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Conflict is the error for an edit that cannot follow a committed one.
type Conflict struct {
	// Version is that of the committed edit.
	Version uint64
	// Entry is the name that it wrote, or empty if the two edits met at the same bytes.
	Entry string
}

func (c *Conflict) Error() string {
	if c.Entry == "" {
		return fmt.Sprintf("version %d changed the same part of the file", c.Version)
	}
	return fmt.Sprintf("version %d changed %s", c.Version, c.Entry)
}

// Rebase returns a valid edit as it applies after every edit in the history. It changes neither.
// The error is a *Conflict, or else wraps ErrInvalid or limits.ErrExceeded.
// The caller has checked that the file was not replaced since the edit's base. h may be nil.
//
// This is operational transformation with one central order, so only one transformation is needed: that of
// a new splice over a committed one. First the names decide whether the edit still means what it meant.
// Then each splice's offset is carried forward. The result is what the log holds, so it has no reads,
// and no splice that does nothing. It may have no splices at all.
func (h *History) Rebase(e *pb.Edit) (*pb.Edit, error) {
	if h == nil || h.version == 0 {
		h = &History{version: e.BaseVersion, size: e.BaseSize, floor: e.BaseVersion}
	}
	if isAppend(e) {
		rebased := Append(h.version, h.size, e.Splices[0].Insert)
		return rebased, checkSize(rebased)
	}
	if e.BaseVersion < h.floor {
		return nil, &Conflict{Version: h.floor}
	}
	start, baseSize := h.firstAfter(e.BaseVersion), h.size
	if start < len(h.records) {
		baseSize = h.records[start].BaseSize
	}
	if e.BaseVersion > h.version || e.BaseSize != baseSize {
		return nil, fmt.Errorf("%w: the file did not have %d bytes at version %d", ErrInvalid, e.BaseSize, e.BaseVersion)
	}
	needed, conflict := h.checkNames(e)
	if conflict != nil {
		return nil, conflict
	}
	rebased := &pb.Edit{BaseVersion: h.version, BaseSize: h.size, Splices: make([]*pb.Splice, len(needed))}
	for i, s := range needed {
		offset, conflict := h.carry(s, start, len(h.records))
		if conflict != nil {
			return nil, conflict
		}
		rebased.Splices[i] = &pb.Splice{
			Offset: uint64(offset), Remove: s.Remove, Insert: s.Insert,
			Exclusive: s.Exclusive, Order: s.Order, Fact: s.Fact, Writes: s.Writes,
		}
	}
	// Two insertions that met at one offset may have been sorted to opposite sides of a committed one.
	slices.SortStableFunc(rebased.Splices, func(a, b *pb.Splice) int { return cmp.Compare(a.Offset, b.Offset) })
	return rebased, checkSize(rebased)
}

// checkNames returns the splices that still have to be made, unless a name that the edit read was written.
//
// A fact that was committed meanwhile, its twin, is not made again. What the twin wrote is what this edit
// expected to find, so it is forgiven, except to a splice that goes on to write the same name: if one side
// removes an entry and the other removes it to put it back changed, they disagree. The dropped fact itself
// only has to be still true, so of its reads only those that it also writes are checked.
func (h *History) checkNames(e *pb.Edit) ([]*pb.Splice, *Conflict) {
	var twins map[*pb.PastSplice]bool
	dropped := make([]bool, len(e.Splices))
	for i, s := range e.Splices {
		if twin := h.twin(s, e.BaseVersion); twin != nil && !twins[twin] {
			if twins == nil {
				twins = map[*pb.PastSplice]bool{}
			}
			twins[twin], dropped[i] = true, true
		}
	}
	needed := make([]*pb.Splice, 0, len(e.Splices))
	for i, s := range e.Splices {
		for _, name := range s.Reads {
			writers := h.writersAfter(name, e.BaseVersion)
			own := len(writers) > 0 && slices.Contains(s.Writes, name)
			if dropped[i] && !own {
				continue
			}
			for _, w := range writers {
				if !twins[w.splice] || (own && !dropped[i]) {
					return nil, &Conflict{Version: w.version, Entry: name}
				}
			}
		}
		if !dropped[i] && (s.Remove > 0 || len(s.Insert) > 0 || len(s.Writes) > 0) {
			needed = append(needed, s)
		}
	}
	return needed, nil
}

// twin returns the committed splice that already did what a fact does, or nil.
// It removed the very same bytes, but it may have made an insertion elsewhere.
func (h *History) twin(s *pb.Splice, base uint64) *pb.PastSplice {
	if !s.Fact || len(s.Writes) == 0 {
		return nil
	}
	// An edit writes one entry at most twice, to move it. Any more writers mean a conflict.
	writers := h.writersAfter(s.Writes[0], base)
	for _, w := range writers[:min(2, len(writers))] {
		if !bytes.Equal(w.splice.Fact, factDigest(s)) {
			continue
		}
		if s.Remove == 0 {
			return w.splice
		}
		if offset, conflict := h.carry(s, h.firstAfter(base), h.firstAfter(w.version-1)); conflict == nil && offset == w.splice.Offset {
			return w.splice
		}
	}
	return nil
}

// carry returns the offset of a splice after records[index:end].
func (h *History) carry(s *pb.Splice, index, end int) (int64, *Conflict) {
	offset := int64(s.Offset)
	for index < end {
		passed, shift := h.skip(s, offset, index, end)
		if passed == 0 {
			var fits bool
			if shift, fits = shiftOver(h.records[index].Splices, offset, s); !fits {
				return 0, &Conflict{Version: h.records[index].Version}
			}
			passed = 1
		}
		index, offset = index+passed, offset+shift
	}
	return offset, nil
}

// shiftOver returns how far one committed edit moves a splice that is at from, or false if they collide.
func shiftOver(committed []*pb.PastSplice, from int64, s *pb.Splice) (shift int64, fits bool) {
	to := from + int64(s.Remove)
	stopped := false // An earlier insertion at this offset comes after s, so the later ones do too.
	for _, past := range committed {
		end := past.Offset + past.Removed
		switch {
		case past.Offset > to:
			return shift, true
		case end < from:
			shift += past.Inserted - past.Removed
		case past.Exclusive || s.Exclusive:
			return 0, false
		case past.Removed == 0 && s.Remove == 0:
			if stopped = stopped || bytes.Compare(past.Order, s.Order) > 0; !stopped {
				shift += past.Inserted
			}
		case end == from:
			shift += past.Inserted - past.Removed
		case past.Offset < to:
			return 0, false
		}
	}
	return shift, true
}
