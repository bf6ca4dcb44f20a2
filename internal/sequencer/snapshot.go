package sequencer

import (
	"io"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A snapshot is captured, written once its index is applied, and then kept aside until the stores no longer
// need the log up to it. Only then does it become the base. The base is what a lagging sequencer is sent instead
// of entries, so one taken sooner could leave a single sequencer holding entries that a store still lacks.
type snapshot struct {
	logged   int  // the cost of the log since the last capture
	due      int  // at which to look at the state's size again
	underWay bool // from capture until it is the base
	captured *capture
	written  *pb.SnapshotHead
}

// logPerSnapshot keeps the work of snapshots in proportion to that of the log, however large the state is.
const logPerSnapshot = 4

type capture struct {
	index uint64
	state io.WriterTo
}

// logCost counts an entry for more than its size, since even a small one takes memory and time to replay.
func logCost(data []byte) int { return len(data) + 1024 }

func (c *Core) captureIfDue(index uint64) *capture {
	s := &c.snapshot
	if s.underWay || s.logged < max(c.config.SnapshotBytes, s.due) {
		return nil
	}
	if s.due = logPerSnapshot * c.replica.state.SnapshotBytes(); s.logged < s.due {
		return nil
	}
	s.underWay, s.logged, s.due = true, 0, 0
	return &capture{index, c.replica.state.Snapshot()}
}

func (c *Core) compact() {
	s := &c.snapshot
	if captured := s.captured; captured != nil && captured.index <= c.group.Applied() {
		s.captured = nil
		c.group.WriteSnapshot(captured.index, captured.state, func(head *pb.SnapshotHead) {
			s.written, s.underWay = head, head != nil
		})
	}
	if s.written == nil {
		return
	}
	if c.term != nil {
		c.replica.trimBelow = c.replica.state.TrimBelow()
	}
	if s.written.Index < c.replica.trimBelow && c.group.Compact(s.written) {
		s.written, s.underWay = nil, false
	}
}
