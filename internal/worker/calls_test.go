package worker

import (
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/admission"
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

func TestAWorkerHandsBackItsNewestWaitingRunsThatAKillCanFollow(t *testing.T) {
	w := &worker{queue: runQueue{runs: map[*queuedRun]struct{}{}}, admission: admission.New(admission.Options{Cores: 1})}
	var answered []string
	for i, id := range []string{"oldest", "old", "new", "unqueueable", "claimed", "just come"} {
		run := &queuedRun{
			request: &pb.Execute{MayQueue: id != "unqueueable"}, offer: &admission.Offer{}, claimed: id == "claimed",
			offered: time.Now().Add(time.Duration(2*i-9) * time.Hour),
			answer:  func(result *pb.Executed) { answered = append(answered, id+" "+result.Status.String()) },
		}
		w.queue.add(run)
	}
	if _, err := w.queued(t.Context(), &pb.Queued{HandBack: 2}); err != nil || len(w.queue.runs) != 4 ||
		!slices.Equal(answered, []string{"new LOOK_AGAIN", "old LOOK_AGAIN"}) {
		t.Errorf("it handed back %q, and kept %d: %v", answered, len(w.queue.runs), err)
	}
}
