package sim

import (
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// Abridged counts the receipts that came abridged. It is not among Events, as few seeds retain so little for so long.
const Abridged Event = "abridged receipt"

// retainedAge is the age under Options.ByAge.
const retainedAge = 2 * time.Second

// A horizonWatch has what the committed log says of the horizon.
type horizonWatch struct {
	horizon uint64
	endedAt map[string]uint64 // the head, by run
	madeAt  map[uint64]int64  // in Unix nanoseconds, by version
}

// watchHorizon checks that an age keeps every version that was the head within it, unless a clock has jumped.
// A leader counts a jump as a second, which is half of that age.
func (s *simulation) watchHorizon(n *sequencerNode, batch *pb.Batch) {
	w := &s.auditor.horizon
	for _, record := range batch.Records {
		if end := record.GetEnd(); end != nil {
			if w.endedAt[end.Receipt.Id] = end.Head; end.Commit != nil {
				w.madeAt[end.Head] = end.Receipt.EndedUnixNs
			}
		}
	}
	if batch.Horizon > w.horizon && s.ByAge && s.Events["clock jump"] == 0 {
		if age := n.Now().Sub(time.Unix(0, w.madeAt[batch.Horizon])); age < retainedAge {
			s.failf("the horizon reached version %d, which is only %v old", batch.Horizon, age)
		}
	}
	w.horizon = max(w.horizon, batch.Horizon)
}

// unabridged returns the log's receipt in place of one that is rightly abridged.
func (s *simulation) unabridged(got *api.Receipt) *api.Receipt {
	if !got.GetAbridged() {
		return got
	}
	s.Events[Abridged]++
	want := s.auditor.receipts[got.Id]
	switch {
	case want == nil || s.auditor.horizon.endedAt[got.Id] >= s.auditor.horizon.horizon:
		s.failf("the receipt of %s is abridged, though it is not under the horizon", got.Id)
		return got
	case got.Owner() != want.Owner() || summary.KindOfRun(got, nil).String() != summary.KindOfRun(want, nil).String(),
		got.Outcome != want.Outcome || got.Reason != want.Reason || got.ExitCode != want.ExitCode || got.ChangesKept != want.ChangesKept,
		got.Tenant != want.Tenant || got.NeverStarted != want.NeverStarted || got.Bookkeeping != want.Bookkeeping,
		got.Version != want.Version || got.Fork != want.Fork || got.Attempts != want.Attempts || got.ConflictAborts != want.ConflictAborts:
		s.failf("the receipt %v was abridged to %v", want, got)
	}
	return want
}

// followRetention does what a store does about `retain` besides collecting.
func (n *storeNode) followRetention() {
	if n.link == nil || n.sim.shape.keptVersions == 0 {
		return
	}
	if upgrade.Complete(n.link.config) {
		n.check(n.replica.Upgrade())
	}
}
