package ledger

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestBookkeepingPassesAPauseAndQuotasAndConflictsWithNoListing(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "red", Weight: 1})
	c.startAs("red", "live")
	lister := c.start("lister")
	c.setTenant(&api.Tenant{Name: "red", Weight: 1, Paused: true, MaxLiveRuns: 1})
	c.send(c.acceptance("red", "ordinary")).is(pb.Response_REFUSED)

	request := c.acceptance("red", "save")
	request.GetAccept().Bookkeeping = true
	serial := c.send(request).ok().Start.Serial
	c.setTenant(&api.Tenant{Name: "red", Weight: 1, MaxLiveRuns: 2})
	c.startAs("red", "second") // the write takes no place
	c.setTenant(&api.Tenant{Name: "red", Weight: 1, Paused: true})
	put := &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: keys.QueuePrefix + "x", Value: []byte("x")}
	c.send(&pb.Request{
		Tenant:  "red",
		Attempt: &pb.Attempt{Run: "save", Serial: serial, Number: 1, Incarnation: request.GetAccept().Incarnation},
		Call: &pb.Request_Submit{Submit: &pb.Submit{
			Commit: &pb.Commit{Mutations: []*pb.Mutation{put}}, Receipt: &api.Receipt{Bookkeeping: true},
		}},
	}).commits()
	lister.submit([]keys.Key{keys.ContextRange("")}, create("f")).commits()
}

func TestARunThatNeverStartsEndsAsItIsTold(t *testing.T) {
	c := newCluster(t, Options{})
	end := func(outcome string) *answer {
		request := c.acceptance("", "dependent")
		request.GetAccept().Killed = true
		request.GetAccept().Ending = &api.Receipt{Outcome: outcome, Reason: api.ReasonPredecessorFailed}
		return c.send(request)
	}
	end(api.Committed).is(pb.Response_INVALID)
	same(t, end(api.Aborted).is(pb.Response_ENDED).Receipt.Outcome, api.Aborted)
	same(t, c.reason("dependent"), api.ReasonPredecessorFailed)
}
