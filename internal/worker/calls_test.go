package worker

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestWhoeverStopsARunGetsAResultOfItsOwn(t *testing.T) {
	ended := make(chan *pb.Executed, 1)
	result := &pb.Executed{Status: pb.Response_ENDED}
	(&worker{}).unlist(&liveRun{spec: &api.RunSpec{Id: "run"}, watchers: []chan<- *pb.Executed{ended}}, result)
	result.Behind = true
	if got := <-ended; got.Behind || got.Status != pb.Response_ENDED {
		t.Fatalf("the watcher got %v", got)
	}
}
