package checker

import (
	"cmp"
	"slices"

	"github.com/branchyard/branchyard/api"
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
		if !history.PlainRetry && (r.ConflictAborts > maxConflictAborts || r.Reason == api.ReasonConflict) {
			verdict.Add(KindAborts, r.ID, "it was %s after %d aborts for conflicts", r.Outcome, r.ConflictAborts)
		}
	}
}

// checkRealTime checks that each run saw every commit that was acknowledged before it was sent.
func checkRealTime(history *History, verdict *Verdict) {
	byClock := map[int][]*Record{}
	for _, r := range history.Records {
		if r.Outcome == api.Committed || r.Reason == api.ReasonExit {
			byClock[r.Clock] = append(byClock[r.Clock], r)
		}
	}
	for _, sent := range byClock {
		ended := slices.Clone(sent)
		slices.SortFunc(sent, func(a, b *Record) int { return cmp.Compare(a.SentUs, b.SentUs) })
		slices.SortFunc(ended, func(a, b *Record) int { return cmp.Compare(a.EndedUs, b.EndedUs) })
		newest := history.Base
		for _, r := range sent {
			for ; len(ended) > 0 && ended[0].EndedUs < r.SentUs; ended = ended[1:] {
				newest = max(newest, ended[0].Version)
			}
			if r.Fork < newest {
				verdict.Add(KindOrder, r.ID, "it forked at version %d, though version %d was acknowledged before it was sent", r.Fork, newest)
			}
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
		case hashes[i] == r.ReceiptHash:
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
