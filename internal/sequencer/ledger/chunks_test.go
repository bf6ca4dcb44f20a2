package ledger

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAnAttemptThatLosesLeavesItsChunksBehind(t *testing.T) {
	c := newCluster(t, Options{})
	reader, a := c.start("reader"), c.start("revert")
	a.chunk(0, create("old/x")).ok()
	c.start("rival").submit(nil, create("read")).commits()
	a.submitAll(&pb.Submit{Commit: &pb.Commit{Reads: files("read"), Chunks: 1}}).is(pb.Response_CONFLICT)

	retry := func(leaves bool) *answer {
		return a.call(&pb.Request{Call: &pb.Request_Retry{Retry: &pb.Retry{Conflicts: []*api.Conflict{{Path: "read"}}, LeavesChunks: leaves}}})
	}
	serial := retry(true).ok().Start.Serial
	if serial == a.attempt.Serial {
		t.Fatal("the stores would publish the lost attempt's chunk with the next one's")
	}
	c.failOver()
	same(t, retry(true).ok().Start.Serial, serial)
	a.chunk(1, create("late")).is(pb.Response_ENDED)

	a.attempt.Serial = serial
	a.began(retry(false))
	a.chunk(0, create("old")).ok()
	receipt := a.submitAll(&pb.Submit{Commit: &pb.Commit{Chunks: 1}}).commits()
	same(t, [3]uint32{receipt.Attempts, receipt.ConflictAborts, receipt.LostWorkers}, [3]uint32{2, 1, 0})
	reader.check(files("old/x")...).ok()
}
