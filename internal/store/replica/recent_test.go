package replica_test

import (
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestASecondReceiptIsSeenThoughTheFirstWasProved(t *testing.T) {
	log := storetest.NewLog(1)
	d := newDisk(t, log)
	for range 2 {
		entry := log.AddRuns(1, func() *api.Receipt { return &api.Receipt{Outcome: api.Committed} })
		entry.Batch.Records[0].GetEnd().Receipt.Id = "twice"
		d.apply()
	}
	shard, recent := uint32(keys.ShardOfName("twice", storetest.Shards)), &pb.AuditRequest_Recent{Runs: []string{"twice"}}
	rows := must(d.Audit(&pb.AuditRequest{Shard: shard, Base: 1, Version: 2, Recent: recent})).Rows
	if !slices.ContainsFunc(rows, func(row *pb.AuditRow) bool { return row.Damage != "" }) {
		t.Error(rows)
	}
}
