package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAWorkerThatListensIsAskedToEndAHolderAndNotWaitedForLong(t *testing.T) {
	c := settled(t)
	c.setTenant(&api.Tenant{Name: "wide"})
	c.startAs("wide", "holder").holding(nil, manyFiles("f"))
	listening := c.send(&pb.Request{Call: &pb.Request_GetRun{GetRun: &pb.GetRun{Run: "holder", Wait: true, Dismissible: true}}}).waits()
	c.setTenant(&api.Tenant{Name: "wide", Paused: true})
	parked := c.start("rival").submit(nil, create("f0"))
	c.pass(dismissalGrace / 2)
	listening.is(pb.Response_FORBIDDEN)
	same(t, c.reason("holder"), "")
	parked.waits()
	c.pass(dismissalGrace/2 + 400*time.Millisecond)
	same(t, c.reason("holder"), api.ReasonFairness)
	parked.commits()
}

// Runs that rewrite one file fall due in turn, so the others are owed nothing until the holder has had its own.
func TestALastAttemptKeepsItsTurnAtAFileThatOthersRewrite(t *testing.T) {
	c := flooded(t)
	rates := map[string]int{"flood": 100}
	c.flow(5, rates)
	last := c.startAs("other", "last").losing(5)
	last.reserve(nil, files("hot")).ok()
	for i := range 40 {
		c.start(fmt.Sprint("rival", i)).submit(nil, put("hot")).waits()
	}
	c.flow(4, rates)
	same(t, c.reason("last"), "")
	c.flow(20, rates)
	same(t, c.reason("last"), api.ReasonFairness) // it seems hung
}
