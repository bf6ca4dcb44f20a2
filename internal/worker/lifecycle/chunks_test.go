package lifecycle

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// granting is a sequencer that grants every reservation after a wait, and the clock that shows the wait.
type granting struct {
	Sequencer
	Clock
	now  time.Time
	wait time.Duration
}

func (g *granting) Call(context.Context, *pb.Request) (*pb.Response, error) {
	g.now = g.now.Add(g.wait)
	return &pb.Response{}, nil
}

func (g *granting) Now() time.Time { return g.now }

func newGrantedSession(t *testing.T, wait time.Duration) *session {
	s := newSession(t)
	leader := &granting{Sequencer: s.host.Sequencer, wait: wait}
	s.host.Sequencer, s.host.Clock, s.watch.session = leader, leader, s
	s.request, s.ctx, s.Run.ctx = &pb.Execute{}, t.Context(), t.Context()
	s.attempt.Store(&attempt{Start: &pb.Start{Attempt: 1}})
	return s
}

func TestARevertsNextAttemptStartsWithWhatItsBulkHeld(t *testing.T) {
	s, files := newGrantedSession(t, 0), []keys.Key{keys.File("early"), keys.File("late")}
	for _, file := range files {
		if _, err := s.hold(&pb.Footprint{Writes: []keys.Key{file}}, 0); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := s.endAttempt(&branch.Conflict{Stale: []*pb.Stale{{Key: files[1], Run: "rival"}}}, false); err != nil {
		t.Fatal(err)
	}
	if next := s.footprint.Encode(); !slices.Equal(slices.Sorted(slices.Values(next.Writes)), slices.Sorted(slices.Values(files))) {
		t.Errorf("the next attempt holds %v, and not %v", next.Writes, files)
	}
	if s.footprint.OnTrial(&pb.Start{MustFinish: true}) {
		t.Error("it must show that it ends, and so goes on with a pass that has lost")
	}
}
