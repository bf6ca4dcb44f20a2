package storetest

import (
	"fmt"
	"math/rand/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// AddRuns appends an entry in which count runs end, each as choose says. Their stamps are moved on by their serials.
// Those that commit change nothing.
func (l *Log) AddRuns(count int, choose func() *api.Receipt) Entry {
	return l.add(func() {
		for range count {
			l.serial++
			end := &pb.End{Serial: l.serial, Head: l.Head(), Receipt: choose()}
			end.Receipt.Id = fmt.Sprint("run-", l.serial)
			end.Receipt.EndedUnixNs += int64(l.serial)
			if end.Receipt.Outcome == api.Committed {
				l.Versions = append(l.Versions, l.Versions[l.Head()])
				end.Head, end.Receipt.Version, end.Commit = l.Head(), l.Head(), &pb.Commit{Fork: l.Head() - 1, Version: l.Head()}
				l.hash = new(hashchain.Hasher).Commit(l.hash, end, nil)
				end.Commit.Hash = l.hash
			}
			l.entry.Batch.Records = append(l.entry.Batch.Records, &pb.Record{Kind: &pb.Record_End{End: end}})
		}
	})
}

// UnevenRuns chooses runs of the tenants "busy", "quiet" and "rare". Only those of the last two end in every way.
func UnevenRuns(random *rand.Rand) func() *api.Receipt {
	return func() *api.Receipt {
		receipt := &api.Receipt{Tenant: "quiet", Outcome: api.Committed}
		if choice := random.IntN(2000); choice > 8 {
			receipt.Tenant = "busy"
			return receipt
		} else if choice == 0 {
			receipt.Tenant = "rare"
		}
		switch random.IntN(6) {
		case 0:
			receipt.Outcome = api.Killed
		case 1:
			receipt.Outcome, receipt.Reason, receipt.ExitCode = api.Aborted, api.ReasonDryRun, random.Int32N(2)
		case 2:
			receipt.Conflicts = []*api.Conflict{{Path: "hot"}}
		}
		return receipt
	}
}

// Ends returns the end of every run, in order.
func (l *Log) Ends() (ends []*pb.End) {
	for _, entry := range l.Entries {
		for _, record := range entry.Batch.Records {
			if end := record.GetEnd(); end != nil {
				ends = append(ends, end)
			}
		}
	}
	return ends
}
