package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/fairness"
)

const (
	// maxConflictAborts is the promise's bound.
	maxConflictAborts = 5
	// askedAgain is how many runs of each outcome are asked for a second time, at most.
	askedAgain = 20_000
)

// checkReceipts looks at each answer by itself.
func checkReceipts(history *History, verdict *Verdict) {
	for _, r := range history.Records {
		switch r.Outcome {
		case api.Committed:
			if r.Fork >= r.Version {
				verdict.Add(KindReceipt, r.ID, "it committed at version %d from the fork %d", r.Version, r.Fork)
			}
			if r.Attempts <= r.ConflictAborts {
				verdict.Add(KindReceipt, r.ID, "it committed, though all of its %d attempts conflicted", r.Attempts)
			}
		case api.Aborted, api.Killed:
			if r.Reason == "" || r.Version != 0 {
				verdict.Add(KindReceipt, r.ID, "it was %s with the reason %q and the version %d", r.Outcome, r.Reason, r.Version)
			}
		case Refused:
			if r.Reason == "" || r.RetryAfterUs <= 0 {
				verdict.Add(KindRefusal, r.ID, "its refusal does not both name a quota and say when to try again")
			}
		default:
			verdict.Add(KindReceipt, r.ID, "it got no receipt: %s", r.Detail)
		}
		if r.Restarts() > 1 {
			verdict.Add(KindReceipt, r.ID, "it started again more than once: of its %d attempts, %d conflicted", r.Attempts, r.ConflictAborts)
		}
		if r.Interruptions > 0 && int(r.Interruptions) > history.explainedInterruptions(r) {
			verdict.Add(KindReceipt, r.ID, "%d of its attempts were interrupted, more than listed faults explain", r.Interruptions)
		}
		if !history.PlainRetry && (r.ConflictAborts > maxConflictAborts || r.Reason == api.ReasonConflict) {
			verdict.Add(KindAborts, r.ID, "it was %s after %d aborts for conflicts", r.Outcome, r.ConflictAborts)
		}
	}
}

// LostSixthAttempt reports whether a run lost a race in the attempt that cannot. The run must have been allowed six.
// A worker of 0.4 does not have that counted, so then only the detail tells.
func LostSixthAttempt(receipt *api.Receipt) bool {
	return receipt.ConflictAborts > maxConflictAborts ||
		receipt.ConflictAborts == maxConflictAborts && strings.HasPrefix(receipt.Detail, "Its last attempt lost")
}

// explainedInterruptions allows a run one for each loss of workers, and one for each second of an outage.
// The loss of a single worker needs no listed fault.
func (h *History) explainedInterruptions(r *Record) (count int) {
	lostWorker := r.LostWorker != "" || r.Reason == api.ReasonWorkerLost
	if lostWorker && r.Restarts() == 0 {
		count++
	}
	for _, f := range h.Faults {
		switch {
		case f.From >= microseconds(r.EndedUs) || f.To <= microseconds(r.SentUs):
		case len(f.Tenants) > 0 && !slices.Contains(f.Tenants, r.Tenant):
		case f.Kind == fairness.NoMajority:
			count += int((f.To - f.From) / time.Second)
		case f.Kind == fairness.WorkersLost && lostWorker:
			count++
		}
	}
	return count
}

// checkRealTime checks that each run saw every commit that was acknowledged before it was sent.
func checkRealTime(history *History, verdict *Verdict) {
	type acknowledgement struct {
		atUs   int64
		newest uint64
	}
	byClock := map[int][]acknowledgement{}
	for _, r := range history.Records {
		if r.Outcome == api.Committed {
			byClock[r.Clock] = append(byClock[r.Clock], acknowledgement{r.EndedUs, r.Version})
		}
	}
	for _, all := range byClock {
		slices.SortFunc(all, func(a, b acknowledgement) int { return cmp.Compare(a.atUs, b.atUs) })
		for i := 1; i < len(all); i++ {
			all[i].newest = max(all[i].newest, all[i-1].newest)
		}
	}
	for _, r := range history.Records {
		if r.Outcome != api.Committed && r.Reason != api.ReasonExit {
			continue
		}
		all, newest := byClock[r.Clock], history.Base
		if before := sort.Search(len(all), func(i int) bool { return all[i].atUs >= r.SentUs }); before > 0 {
			newest = max(newest, all[before-1].newest)
		}
		if r.Fork < newest {
			verdict.Add(KindOrder, r.ID, "it forked at version %d, though version %d was acknowledged before it was sent", r.Fork, newest)
		}
	}
}

// askAgain checks that receipts have not changed, and that refused runs do not exist.
func askAgain(history *History, cluster Cluster, verdict *Verdict) error {
	total, seen := map[string]int{}, map[string]int{}
	for _, r := range history.Records {
		total[r.Outcome]++
	}
	var asked []*Record
	var ids []string
	for _, r := range history.Records {
		stride := (total[r.Outcome] + askedAgain - 1) / askedAgain
		if seen[r.Outcome]++; seen[r.Outcome]%stride == 0 && r.Outcome != Unknown {
			asked, ids = append(asked, r), append(ids, r.ID)
		}
	}
	hashes, err := cluster.Receipts(ids)
	if err != nil {
		return err
	}
	verdict.Checked.ReceiptsAgain = len(asked)
	for i, r := range asked {
		switch {
		case hashes[i] == r.ReceiptHash, r.Outcome != Refused && hashes[i] == r.AbridgedHash():
		case r.Outcome == Refused:
			verdict.Add(KindRefusal, r.ID, "it was refused, and yet the cluster knows it")
		case hashes[i] == 0:
			verdict.Add(KindReceipt, r.ID, "it was %s, and now it has no receipt", r.Outcome)
		default:
			verdict.Add(KindReceipt, r.ID, "it was %s, and its receipt has changed since", r.Outcome)
		}
	}
	return nil
}

// AbridgedHash is a hash of what is left of a receipt below the horizon. It is even, as no ReceiptHash is, and not 0.
func (r *Record) AbridgedHash() uint64 {
	return xxhash.Sum64String(fmt.Sprintln(r.Tenant, r.Outcome, r.Reason, r.ExitCode, r.Attempts, r.ConflictAborts, r.Fork, r.Version))&^1 | 2
}
