package store_test

import (
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestStoresPassAFailedImportWhoseBodiesAreGone(t *testing.T) {
	t.Parallel()
	const serial = 1000
	c := storetest.NewCluster(t, 1)
	for _, record := range []*pb.Record{
		{Kind: &pb.Record_Chunk{Chunk: &pb.Chunk{Serial: serial, Mutations: []*pb.Mutation{{Key: "gone", Body: &pb.Body{Serial: serial, Size: 1}}}}}},
		{Kind: &pb.Record_End{End: &pb.End{Serial: serial}}},
	} {
		entry := c.Log.AddFile(storetest.Paths[0], nil)
		entry.Batch.Records = append(entry.Batch.Records, record)
		c.Publish(entry)
	}
	checkVersion(t, c, c.Log.Head())
}
