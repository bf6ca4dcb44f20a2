package ledger

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// keptForks bounds Marks.KeptForks. Past it, two neighbours become one, which keeps a little more history for a little longer.
const keptForks = 32

// keepFork notes the fork of changes that have been kept at the head.
func (s *State) keepFork(fork uint64) {
	marks := s.marks.CloneVT() // the log may have the one before yet to encode
	forks := slices.DeleteFunc(marks.KeptForks, func(k *pb.KeptFork) bool { return k.Fork >= fork })
	if forks = append(forks, &pb.KeptFork{Head: s.head, Fork: fork}); len(forks) > keptForks {
		closest := 1
		for i := 2; i < len(forks); i++ {
			if forks[i].Head-forks[i-1].Fork < forks[closest].Head-forks[closest-1].Fork {
				closest = i
			}
		}
		forks[closest].Fork = forks[closest-1].Fork
		forks = slices.Delete(forks, closest-1, closest)
	}
	marks.KeptForks, s.marks = forks, marks
}

// holdForQueue replaces a tenant's hold.
func (s *State) holdForQueue(hold *pb.QueueHold) {
	marks := s.marks.CloneVT() // as in keepFork
	marks.QueueHolds = slices.DeleteFunc(marks.QueueHolds, func(h *pb.QueueHold) bool { return h.Tenant == hold.Tenant })
	if hold.Version != nil {
		marks.QueueHolds = append(marks.QueueHolds, hold.CloneVT())
	}
	s.marks = marks
}

// advanceHorizon gives up the history that the cluster need not retain, and that no run, kept change or export reads.
func (l *Leader) advanceHorizon(marks *pb.Marks, oldestFork uint64) {
	s := l.state
	keep := l.nodes.versionsToKeep(marks, l.now)
	if !l.nodes.workersKnowOfRetain() || keep >= s.head {
		l.nodes.pins.unpinned = 0
		return
	}
	horizon := min(s.head-keep, oldestFork)
	marks.KeptForks = slices.DeleteFunc(marks.KeptForks, func(k *pb.KeptFork) bool { return k.Head < s.head-keep })
	if len(marks.KeptForks) > 0 {
		horizon = min(horizon, marks.KeptForks[0].Fork)
	}
	marks.OldestPin = l.nodes.pins.oldest(horizon, l.clock)
	marks.PinSilences = l.nodes.pins.silences(l.clock)
	for _, hold := range marks.QueueHolds {
		horizon = l.nodes.pins.retainFrom(hold.GetVersion())
	}
	if horizon = l.holdForArchives(marks, horizon); marks.OldestPin != nil {
		horizon = min(horizon, *marks.OldestPin)
	}
	marks.Horizon = max(marks.Horizon, horizon)
}

// A notice is when this leader first saw that `retain` is set, and the configuration's epoch then.
type notice struct {
	epoch uint64
	at    time.Duration
}

// workersKnowOfRetain reports whether `retain` is set, and every run can know that. A run pins its git history only then.
// A worker that has not heard within a lease has given its runs up.
func (nm *nodeManager) workersKnowOfRetain() bool {
	s := nm.state
	if s.config.KeepVersions == 0 {
		nm.pins.retain = nil
		return false
	}
	if nm.pins.retain == nil {
		nm.pins.retain = &notice{s.config.Epoch, nm.clock}
	}
	set := nm.pins.retain
	return nm.clock-set.at > runLease || s.runs.oldestSerial() == s.runs.nextSerial ||
		!slices.ContainsFunc(s.config.Nodes, func(node *pb.Node) bool {
			return node.Role == roleWorker && !node.Lost && nm.members[node.Name].heartbeat.GetConfigEpoch() < set.epoch
		})
}

func (l *Leader) getHead(request *pb.GetHead) *pb.Response {
	horizon := l.state.marks.Horizon
	if request.GetPin() {
		horizon = l.nodes.pins.pinRetained(horizon, l.clock)
	}
	return &pb.Response{Error: l.nodes.wentBack(), Horizon: horizon, Index: l.nodes.stuckAt()}
}
