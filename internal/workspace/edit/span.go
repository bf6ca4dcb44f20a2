package edit

import (
	"bytes"
	"sort"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An edit to a hot file is thousands of edits behind by the time it arrives, and nearly all of those
// happened far from it, where they only shift its offset. So the history keeps, for each aligned block of
// 16, 256 and 4,096 edits, the block's net effect: which ranges it changed, and by how much everything
// after each has moved. A splice that touches none of a block's ranges passes the whole block in one binary
// search. One that does touch is taken through the smaller blocks inside, and in the end edit by edit,
// so the blocks change the cost and never the answer. One kind of touch is common enough to be passed whole
// as well: the items of a changelog all go in at one place, each after the others.
var blockSizes = [...]int{16, 256, 4096}

// A span is the net effect of consecutive edits: the ranges that they changed, sorted and apart.
type span []change

// A change is a range in the offsets from before its span. Whatever follows it moves by shift.
type change struct {
	from, to, shift int64
	// last is the splice with the greatest order, if the change is made only of insertions that are not exclusive.
	last *pb.PastSplice
}

// later returns what last becomes when two changes are joined.
func later(a, b *pb.PastSplice) *pb.PastSplice {
	if a == nil || (b != nil && bytes.Compare(a.Order, b.Order) >= 0) {
		return a
	}
	return b
}

func spanOf(past *pb.PastEdit) span {
	changes := make(span, len(past.Splices))
	var shift int64
	for i, s := range past.Splices {
		shift += s.Inserted - s.Removed
		changes[i] = change{from: s.Offset, to: s.Offset + s.Removed, shift: shift}
		if s.Removed == 0 && !s.Exclusive {
			changes[i].last = s
		}
	}
	return changes
}

// chain returns the effect of first followed by second. It walks both in the offsets between them,
// and joins changes that touch.
func chain(first, second span) span {
	both := make(span, 0, len(first)+len(second))
	var firstShift, secondShift int64
	for len(first)+len(second) > 0 {
		var end int64
		var last *pb.PastSplice
		if len(second) == 0 || (len(first) > 0 && first[0].from+firstShift < second[0].from) {
			end, last = first[0].from+firstShift, first[0].last
		} else {
			end, last = second[0].from, second[0].last
		}
		from := end - firstShift
		for touching := true; touching; {
			switch {
			case len(first) > 0 && first[0].from+firstShift <= end:
				firstShift, last = first[0].shift, later(last, first[0].last)
				end, first = max(end, first[0].to+firstShift), first[1:]
			case len(second) > 0 && second[0].from <= end:
				secondShift, last = second[0].shift, later(last, second[0].last)
				end, second = max(end, second[0].to), second[1:]
			default:
				touching = false
			}
		}
		both = append(both, change{from, end - firstShift, firstShift + secondShift, last})
	}
	return both
}

// pass returns how far a splice that is at from moves, or false if only the single edits can tell.
func (s span) pass(splice *pb.Splice, from int64) (int64, bool) {
	next := sort.Search(len(s), func(i int) bool { return s[i].to >= from })
	if next < len(s) && s[next].from <= from+int64(splice.Remove) {
		last := s[next].last
		return s[next].shift, last != nil && splice.Remove == 0 && !splice.Exclusive && bytes.Compare(last.Order, splice.Order) <= 0
	}
	if next == 0 {
		return 0, true
	}
	return s[next-1].shift, true
}

// summarize gives the newest record the spans of the blocks that it completes.
func (h *History) summarize() {
	end := len(h.records)
	for level, size := range blockSizes {
		if (h.forgotten+end)%size != 0 || end < size {
			return
		}
		h.records[end-1].spans = append(h.records[end-1].spans, h.compose(level-1, end-size, end))
	}
}

// compose returns the span of records[start:end], made from the blocks of a level, or from edits at level -1.
func (h *History) compose(level, start, end int) span {
	switch {
	case end-start == 1:
		return spanOf(h.records[start].PastEdit)
	case level >= 0 && end-start == blockSizes[level]:
		return h.records[end-1].spans[level]
	default:
		middle := (start + end) / 2
		return chain(h.compose(level, start, middle), h.compose(level, middle, end))
	}
}

// skip moves a splice past the largest block that starts at index, fits before end and can be passed whole.
// It returns the number of records passed, which may be 0.
func (h *History) skip(s *pb.Splice, from int64, index, end int) (passed int, shift int64) {
	for level := len(blockSizes) - 1; level >= 0; level-- {
		size := blockSizes[level]
		if (h.forgotten+index)&(size-1) != 0 || index+size > end {
			continue
		}
		if shift, whole := h.records[index+size-1].spans[level].pass(s, from); whole {
			return size, shift
		}
	}
	return 0, 0
}
