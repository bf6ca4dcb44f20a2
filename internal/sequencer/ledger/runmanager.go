package ledger

import (
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A runManager decides what enters and leaves the run table: it accepts, restarts and ends runs.
type runManager struct {
	*term
	scheduler *scheduler
	nodes     *nodeManager
	trains    *trains

	held     []*call // calls that wait for a run's end, soonest due first
	refusals refusals
	offers   offers
	pass     sweepPass
	oldest   oldestForks
}

func (rm *runManager) getRun(c *call, get *pb.GetRun) {
	switch r := rm.state.runs.byID(get.Run); {
	case r == nil:
		rm.answer(c, &pb.Response{Status: pb.Response_ENDED})
	case !get.Wait:
		rm.answer(c, &pb.Response{Runs: []*api.LiveRun{rm.trains.describe(r)}})
	default:
		r.dismissible = r.dismissible || get.Dismissible
		rm.watch(r, c)
	}
}

// watch holds a call until the run ends.
func (rm *runManager) watch(r *run, c *call) {
	if len(rm.held) >= heldCalls {
		rm.answer(c, &pb.Response{Status: pb.Response_WAITING})
		return
	}
	// Watchers fall due in order, so those already answered are at the front.
	for len(r.watchers) > 0 && r.watchers[0].reply == nil {
		r.watchers = r.watchers[1:]
	}
	r.watchers = append(r.watchers, c)
	rm.holdCall(&rm.held, c)
}
