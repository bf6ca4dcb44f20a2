package merge

import (
	"errors"
	"strconv"

	"github.com/branchyard/branchyard/internal/pb"
)

// lineNumbers is written by every edit after which a line's number may lead to other text without
// lineName saying so. That includes every rewrite: it cannot know what its lines' numbers will be by
// the time it commits.
const lineNumbers = "the line numbers"

// lineName counts from 1, because people read it in conflicts.
func lineName(number int64) string { return "line " + strconv.FormatInt(number+1, 10) }

var errBinary = errors.New("the file is not text")

func diffLines(before, after string) ([]*pb.Splice, error) {
	if isBinary(before) || isBinary(after) {
		return nil, errBinary
	}
	from, to := splitLines(before), splitLines(after)
	hunks := align(from.lines, to.lines)
	// Among equal lines, replacing two can look like removing one and adding another far away, which would
	// displace the edits between them. When that reading is no shorter, take the lines as changed in place.
	if len(from.lines) == len(to.lines) {
		if inPlace := replacements(from.lines, to.lines); removed(inPlace) <= 2*removed(hunks) {
			hunks = inPlace
		}
	}
	splices := make([]*pb.Splice, len(hunks))
	for i, h := range hunks {
		splices[i] = spliceOf(from, to, h)
		splices[i].Exclusive, splices[i].Writes = true, []string{lineNumbers}
	}
	return splices, nil
}

func spliceOf(from, to lineTable, h hunk) *pb.Splice {
	return &pb.Splice{
		Offset: uint64(from.starts[h.Start]),
		Remove: uint64(len(from.join(h.Start, h.End))),
		Insert: []byte(to.join(h.ReplStart, h.ReplEnd)),
	}
}

// replacements compares two sequences of one length position by position.
func replacements(before, after []string) []hunk {
	var hunks []hunk
	for i := range before {
		if before[i] != after[i] {
			hunks = append(hunks, hunk{Start: i, End: i + 1, ReplStart: i, ReplEnd: i + 1})
		}
	}
	return hunks
}

func removed(hunks []hunk) (count int) {
	for _, h := range hunks {
		count += h.End - h.Start
	}
	return count
}
