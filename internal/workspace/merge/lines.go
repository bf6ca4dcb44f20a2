package merge

import (
	"errors"
	"strconv"

	"github.com/branchyard/branchyard/internal/workspace/pb"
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
	hunks := certainHunks(from.lines, to.lines)
	splices, names := make([]*pb.Splice, len(hunks)), anchorNames(from.lines, hunks)
	for i, h := range hunks {
		splices[i] = spliceOf(from, to, h)
		splices[i].Exclusive, splices[i].Writes = true, append([]string{lineNumbers}, names[i]...)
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
