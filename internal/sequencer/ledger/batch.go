package ledger

import (
	"bytes"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Landing a batch
//
// One run has passed the required check on its own changes followed by its passengers', all on top of one version.
// The invariant is: they land in one step of the leader, and so in one entry of the log, or none does. They do if
//
//   - nothing that the check read of that version has changed;
//   - each passenger still offers the very changes that were checked, and the searches that the first run has followed;
//   - each commit would pass on its own, after those before it.
//
// Edits that the check read are then rebased as they were for it, since their files have not changed. The check's reads
// are logged with the first commit, where they are true, so the history is validated like any other.

// submitBatch is submit for the first run of a batch.
func (l *Leader) submitBatch(r *run, submit *pb.Submit, c *call) *pb.Response {
	if l.scheduler.suspend(r, r.tenant.killedBelow != 0) {
		return nil
	} else if stale := l.validator.validate(r, c); len(stale) > 0 {
		return conflict(stale)
	}
	if !l.state.staged(r, submit.Proofs, submit.Commit.Mutations, submit.Output) {
		return &pb.Response{Status: pb.Response_STAGE_AGAIN}
	}
	if again := l.scheduler.searchAgain(r, submit.Searched, nil); again != nil {
		return again
	}
	t := l.trains.of(r)
	landings := l.trains.tryBatch(t, r, submit)
	if landings == nil {
		return &pb.Response{Status: pb.Response_CHECK_AGAIN}
	}
	replied, last := len(l.draft.replies), landings[len(landings)-1].commit.Version
	for _, next := range landings[1:] {
		next.submit.Receipt.WaitedUs += uint64((l.clock - t.standing.offers[next.run.Serial].since).Microseconds())
		t.Leave(l.clock, next.run.Serial, true) // before the first does, which would put them back in the line
	}
	l.trains.landing = true
	for _, next := range landings {
		next.submit.Receipt.CheckedVersion, next.submit.Receipt.CheckedBy = last, r.Run
		l.keepMailboxes(r.Tenant, next.submit.OwnMailboxes, next.commit.Version)
		l.commit(next.run, next.submit, next.commit, next.prepared)
	}
	l.trains.landing = false
	for _, reply := range l.draft.replies[replied:] {
		reply.Response.Head = last
	}
	l.trains.wake(t)
	return &pb.Response{Status: pb.Response_ENDED, Receipt: submit.Receipt}
}

// tryBatch returns nil unless all of a batch can land.
func (ts *trains) tryBatch(t *tenantTrain, r *run, submit *pb.Submit) []landing {
	shared := submit.Shared
	seen := shared.Seen
	if t == nil || seen == nil || len(shared.Passengers) >= int(r.tenant.CheckBatch) || len(seen.Reads)+len(submit.Commit.Reads) > maxKeys ||
		len(seen.Searches) > 0 && len(shared.Searched.GetScope()) == 0 {
		return nil
	}
	trial := ts.newTrial(t)
	if !trial.isCurrent(seen.Fork, seen.Reads) || !trial.isSearched(shared.Searched) {
		return nil
	}
	own := submit.Commit
	first := &pb.Submit{
		Commit:  submitted(own),
		Receipt: submit.Receipt, Output: submit.Output, Proofs: submit.Proofs, OwnMailboxes: submit.OwnMailboxes,
		Permit: submit.Permit, CheckedUnder: submit.CheckedUnder,
	}
	// Both sets of reads are current, so both are true at the later fork.
	first.Commit.Fork, first.Commit.Reads = max(own.Fork, seen.Fork), distinct(slices.Concat(own.Reads, seen.Reads))
	if first.Commit.Searches = slices.Concat(own.Searches, seen.Searches); !trial.add(r, first) {
		return nil
	}
	listed := map[uint64]bool{r.Serial: true}
	for _, passenger := range shared.Passengers {
		o := t.standing.offers[passenger.GetSerial()]
		if o == nil || listed[passenger.Serial] || !o.isStill(passenger) || !follows(submit.Searched, passenger.Searched) || !trial.accepts(passenger.Serial) {
			return nil
		}
		listed[passenger.Serial] = true
	}
	return trial.landings
}

func (o *offer) isStill(carried *pb.Cargo) bool {
	return bytes.Equal(o.digest, carried.Digest) && o.submit.Searched.EqualVT(carried.Searched) &&
		slices.EqualFunc(o.submit.Commit.Searches, carried.Searches, (*pb.Search).EqualVT)
}

// follows reports whether a batch's searches, which are current, take in a passenger's.
func follows(batch, passenger *pb.Searched) bool {
	return !slices.ContainsFunc(passenger.GetScope(), func(key keys.Key) bool {
		_, found := slices.BinarySearch(batch.GetScope(), key)
		return !found
	})
}
