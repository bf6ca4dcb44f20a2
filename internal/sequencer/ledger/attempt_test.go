package ledger

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (a *agent) lacksSandbox() {
	a.call(&pb.Request{Call: &pb.Request_Check{Check: &pb.Check{LacksSandbox: true}}}).ok()
}

func TestASixthAttemptsClockStandsUntilItHasASandbox(t *testing.T) {
	c := settled(t)
	last := c.start("last").losing(5)
	last.reserve(nil, files("a")).ok()
	c.start("reader").holding(nil, files("b")).reserve(nil, files("a")).waits()
	for range 45 {
		c.pass(20 * time.Second)
		last.lacksSandbox()
	}
	last.submit(nil, create("a")).commits()
}

func TestARepairThatWaitsInItsSandboxPassesAHolderThatHasNone(t *testing.T) {
	c := settled(t)
	holder := c.start("holder").holding(nil, files("a"))
	rerun := c.start("rerun").retry("a", nil, files("a")).waits()
	retry := &pb.Retry{Conflicts: []*api.Conflict{{Path: "a"}}, Repair: true, Footprint: &pb.Footprint{Writes: files("a"), Lost: files("a")}}
	repair := c.start("repair").call(&pb.Request{Call: &pb.Request_Retry{Retry: retry}}).waits()
	holder.lacksSandbox()
	holder.lacksSandbox()
	repair.ok()
	rerun.waits()
}
