package ledger

import (
	"errors"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Retaining by age
//
// No wrong clock may free a version early. So the log has a timeline, which notes the head now and then by the time that
// leaders have run since an age was set. The versions before that count as made then, whatever their receipts say.

const (
	// An age is cut into timelineSteps, so up to one of those more is kept.
	timelineSteps = 128
	// A failover puts the timeline's clock back by at most longestUnlogged.
	longestUnlogged = 10 * time.Minute
)

// aging is what this leader adds to the timeline.
type aging struct {
	// zero is where the timeline's clock stood at the start of the leader's own.
	zero *int64
}

// versionsToKeep returns how many versions before the head `retain` asks for. It brings the timeline up to date.
func (nm *nodeManager) versionsToKeep(marks *pb.Marks, wall time.Time) uint64 {
	s, a := nm.state, &nm.pins.aging
	if s.config.KeepSeconds == 0 {
		marks.Timeline = nil
		return s.config.KeepVersions
	} else if marks.Timeline == nil {
		first := &pb.Timeline_Mark{Head: s.head, UnixNs: wall.UnixNano()}
		marks.Timeline, *a = &pb.Timeline{NowUnixNs: first.UnixNs, Marks: []*pb.Timeline_Mark{first}}, aging{}
	}
	if a.zero == nil {
		a.zero = new(marks.Timeline.NowUnixNs - int64(nm.clock))
	}
	marks.Timeline.KeepSeconds = s.config.KeepSeconds
	if cutoff := extend(marks.Timeline, s.head, *a.zero+int64(nm.clock)); marks.Timeline.Marks[0].UnixNs > cutoff {
		return s.head
	}
	return max(s.config.KeepVersions, s.head-marks.Timeline.Marks[0].Head)
}

// extend moves a timeline on, and returns the newest time that is old enough. Once the head is that old, an idle log stops growing.
func extend(line *pb.Timeline, head uint64, now int64) (cutoff int64) {
	age := int64(line.KeepSeconds) * int64(time.Second)
	step, last := age/timelineSteps, line.Marks[len(line.Marks)-1]
	switch {
	case head > last.Head && now-last.UnixNs >= step:
		line.Marks, line.NowUnixNs = append(line.Marks, &pb.Timeline_Mark{Head: head, UnixNs: now}), now
	case last.UnixNs > line.NowUnixNs-age && now-line.NowUnixNs >= min(step, int64(longestUnlogged)):
		line.NowUnixNs = now
	}
	for len(line.Marks) > 1 && line.Marks[1].UnixNs <= now-age {
		line.Marks, line.NowUnixNs = line.Marks[1:], now
	}
	return now - age
}

// setRetention stores an age with at least one version, so that all who ask only whether history is freed can ask as before.
func (l *Leader) setRetention(versions, seconds uint64) error {
	config := l.state.config
	switch {
	case seconds > uint64(limits.RetainedAge/time.Second):
		return errors.New("an age may be 100 years at most")
	case seconds > 0 && !upgrade.Complete(config):
		return errors.New("retaining by age has to wait until every node is upgraded")
	case seconds > 0:
		versions = max(versions, 1)
	}
	if versions != config.KeepVersions || seconds != config.KeepSeconds {
		l.reconfigure(&pb.Reconfigured{KeepVersions: &versions, KeepSeconds: seconds})
	}
	return nil
}
