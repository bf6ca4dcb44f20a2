package sequencer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/internal/base/batching"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestInboxDefersOnlyWithinSlack(t *testing.T) {
	const ms = time.Millisecond
	finish := func(slack time.Duration) *pb.Request {
		return &pb.Request{SlackUs: uint32(slack.Microseconds()), Call: &pb.Request_Finish{}}
	}
	check := func(slack time.Duration) *pb.Request {
		return &pb.Request{SlackUs: uint32(slack.Microseconds()), Call: &pb.Request_Check{}}
	}
	var full []*pb.Request
	for range fullBatch {
		full = append(full, finish(9*ms))
	}
	var box inbox
	start := time.Now()
	for _, step := range []struct {
		name  string
		at    time.Duration
		add   []*pb.Request
		taken int
		dueIn time.Duration
	}{
		{"a call on an idle cluster", 0, []*pb.Request{finish(9 * ms)}, 1, 0},
		{"one that follows it closely", 1 * ms, []*pb.Request{finish(9 * ms)}, 0, 8 * ms},
		{"an urgent check goes alone", 2 * ms, []*pb.Request{check(0)}, 1, 7 * ms},
		{"the least slack counts", 3 * ms, []*pb.Request{finish(5 * ms), check(7 * ms)}, 0, 2 * ms},
		{"the slack is up", 5 * ms, nil, 3, 0},
		{"an urgent commit takes others along", 6 * ms, []*pb.Request{finish(9 * ms), finish(0)}, 2, 0},
		{"a full batch", 7 * ms, full, fullBatch, 0},
		{"slack has a bound", 7 * ms, []*pb.Request{finish(time.Hour)}, 0, batching.MaxSlack},
		{"the bound is up", 7*ms + batching.MaxSlack, nil, 1, 0},
		{"a call that logs nothing", 100 * ms, []*pb.Request{check(9 * ms)}, 1, 0},
		{"leaves the cluster idle", 101 * ms, []*pb.Request{finish(9 * ms)}, 1, 0},
	} {
		now := start.Add(step.at)
		for _, request := range step.add {
			before, waiting := box.dueIn(now)
			_, soonest := box.add(request, ledger.Call{})
			after, _ := box.dueIn(now)
			if !soonest && (!waiting || after < before) {
				t.Errorf("%s: the core would sleep past a call", step.name)
			}
		}
		taken := len(box.take(now, nil))
		dueIn, waiting := box.dueIn(now)
		if taken != step.taken || waiting != (step.dueIn > 0) || waiting && dueIn != step.dueIn {
			t.Fatalf("%s: took %d, and the rest (%v) is due in %v", step.name, taken, waiting, dueIn)
		}
	}
}

func TestALeaderThatAnswersNothingHoldsABoundedAmount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory, size = 64 << 20, 1 << 20
		var open []func(*pb.Response, error)
		handle := newCallMemory(memory).bound(func(_ *pb.Request, reply func(*pb.Response, error)) { open = append(open, reply) })
		taken := func(tenant string, size int) bool {
			answers := make(chan *pb.Response, 1)
			request := &pb.Request{Tenant: tenant, Call: &pb.Request_GetRun{GetRun: &pb.GetRun{Run: string(make([]byte, size))}}}
			handle(request, func(response *pb.Response, _ error) { answers <- response })
			time.Sleep(time.Second)
			return len(answers) == 0 || (<-answers).Status != pb.Response_NOT_LEADER
		}
		for taken("flood", size) {
			if len(open) > memory/size/4 {
				t.Fatalf("it holds %d calls", len(open))
			}
		}
		if !taken("flood", 1) || !taken("", 1) {
			t.Error("a small call was turned away")
		}
		if open[0](&pb.Response{}, nil); !taken("flood", size) || !taken("quiet", size) {
			t.Error("a call was turned away, though its tenant had room")
		}
	})
}
