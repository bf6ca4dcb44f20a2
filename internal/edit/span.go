package edit

import (
	"sort"

	"github.com/branchyard/branchyard/internal/pb"
)

// An edit to a hot file is thousands of edits behind by the time it arrives, and nearly all of those
// happened far from it, where they only shift its offset. So the history keeps, for each aligned block of
// 16, 256 and 4,096 edits, the block's net effect: which ranges it changed, and by how much everything
// after each has moved. A splice that touches none of a block's ranges passes the whole block in one binary
// search. One that does touch is taken through the smaller blocks inside, and in the end edit by edit,
// so the blocks change the cost and never the answer.
var blockSizes = [...]int{16, 256, 4096}

// A span is the net effect of consecutive edits: the ranges that they changed, sorted and apart.
type span []change

// A change is a range in the offsets from before its span. Whatever follows it moves by shift.
type change struct{ from, to, shift int64 }

func spanOf(past *pb.PastEdit) span {
	changes := make(span, len(past.Splices))
	var shift int64
	for i, s := range past.Splices {
		shift += s.Inserted - s.Removed
		changes[i] = change{s.Offset, s.Offset + s.Removed, shift}
	}
	return changes
}

// then returns the effect of first followed by second. It walks both in the offsets between them,
// and joins changes that touch.
func (first span) then(second span) span {
	both := make(span, 0, len(first)+len(second))
	var firstShift, secondShift int64
	for len(first)+len(second) > 0 {
		var end int64
		if len(second) == 0 || (len(first) > 0 && first[0].from+firstShift < second[0].from) {
			end = first[0].from + firstShift
		} else {
			end = second[0].from
		}
		from := end - firstShift
		for {
			if len(first) > 0 && first[0].from+firstShift <= end {
				firstShift = first[0].shift
				end, first = max(end, first[0].to+firstShift), first[1:]
			} else if len(second) > 0 && second[0].from <= end {
				secondShift = second[0].shift
				end, second = max(end, second[0].to), second[1:]
			} else {
				break
			}
		}
		both = append(both, change{from, end - firstShift, firstShift + secondShift})
	}
	return both
}

// pass returns how far a range moves, or false if it touches a change.
func (s span) pass(from, to int64) (int64, bool) {
	next := sort.Search(len(s), func(i int) bool { return s[i].to >= from })
	if next < len(s) && s[next].from <= to {
		return 0, false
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
		return h.compose(level, start, middle).then(h.compose(level, middle, end))
	}
}

// skip moves a range past the largest block that starts at index, fits before end and leaves it untouched.
// It returns the number of records passed, which may be 0.
func (h *History) skip(index, end int, from, to int64) (passed int, shift int64) {
	for level := len(blockSizes) - 1; level >= 0; level-- {
		size := blockSizes[level]
		if (h.forgotten+index)&(size-1) != 0 || index+size > end {
			continue
		}
		if shift, untouched := h.records[index+size-1].spans[level].pass(from, to); untouched {
			return size, shift
		}
	}
	return 0, 0
}
