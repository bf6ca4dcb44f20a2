package ledger

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/pb"
)

func TestAFloodThatParksOthersReservesOnceInAWindow(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	reserve := func(a *agent, path string, overShare bool) *answer {
		retry := &pb.Retry{Footprint: &pb.Footprint{Reads: files(path)}, OverShare: overShare}
		return a.call(&pb.Request{Call: &pb.Request_Retry{Retry: retry}})
	}
	reserve(c.startAs("flood", "first"), "a", true).is(pb.Response_OK)
	reserve(c.startAs("flood", "harmless"), "b", true).is(pb.Response_OK)

	c.start("victim").submit(nil, create("a")).waits()
	paced := c.startAs("flood", "paced")
	reserve(paced, "c", true).waits()
	reserve(c.startAs("flood", "within its share"), "d", false).is(pb.Response_OK)

	c.pass(shareWindow)
	reserve(paced, "c", true).is(pb.Response_OK)
	reserve(c.startAs("flood", "next"), "e", true).waits()
}

func TestAFloodOfWideReservationsIsPacedOnlyAmongOthers(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	wide := &pb.Footprint{}
	for i := range wideFootprint + 1 {
		wide.Reads = append(wide.Reads, files(fmt.Sprint(i))...)
	}
	reserve := func(id string) *answer {
		return c.startAs("flood", id).call(&pb.Request{Call: &pb.Request_Retry{Retry: &pb.Retry{Footprint: wide, OverShare: true}}})
	}
	reserve("first").is(pb.Response_OK)
	reserve("alone").is(pb.Response_OK)
	for i := range 2 * fewestLost {
		c.start(fmt.Sprint("other", i)).submit(nil).commits()
	}
	c.pass(guardPeriod)
	reserve("among others").waits()
}

func TestAFloodReservesAgainOnlyWhenWhatItParkedIsRare(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	reserve := func(a *agent, path string) *answer {
		return a.call(&pb.Request{Call: &pb.Request_Retry{Retry: &pb.Retry{Footprint: &pb.Footprint{Reads: files(path)}, OverShare: true}}})
	}
	othersCommit := func(round int) {
		for i := range landedPerParked / 2 {
			c.start(fmt.Sprint("other", round, i)).submit(nil).commits()
			c.pass(2 * shareWindow / landedPerParked)
		}
	}
	reserve(c.startAs("flood", "first"), "a").is(pb.Response_OK)
	c.start("victim").submit(nil, create("a")).waits()
	othersCommit(0)
	c.pass(guardPeriod)
	next := c.startAs("flood", "next")
	reserve(next, "b").waits()
	othersCommit(1)
	othersCommit(2)
	reserve(next, "b").is(pb.Response_OK)
}
