package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAFloodsLaterHoldersGiveWayAsItsFirstDid(t *testing.T) {
	c := flooded(t)
	c.startAs("flood", "first").losing(4).reserve(files("a"), nil).ok()
	c.start("hindered").submit(nil, create("a")).commits()
	c.flow(5, map[string]int{api.DefaultTenant: 50})

	wide := c.startAs("flood", "wide")
	wide.began(wide.retry("lost", manyFiles("f"), nil))
	for i := range 5 {
		c.start(fmt.Sprint("writer", i)).submit(nil, create(fmt.Sprint("f", i)))
	}
	same(t, c.ends["writer4"].GetReceipt().GetOutcome(), api.Committed)
}

func TestAFloodsHolderIsSparedWhileFewCommitsWaitForIt(t *testing.T) {
	c := flooded(t)
	c.flow(10, map[string]int{"flood": 100, api.DefaultTenant: 30})
	holder := c.startAs("flood", "holder").losing(4)
	holder.reserve(files("a", "b", "c"), nil).ok()
	c.start("a").submit(nil, create("a")).waits()
	c.start("b").submit(nil, create("b")).waits()
	holder.check().ok()
	c.start("one in a hundred").submit(nil, create("c")).commits()
}

func TestWhereAllWaitAlikeNoneFloods(t *testing.T) {
	c := flooded(t)
	c.beats[0].Demands = []*pb.Demand{{Tenant: "flood", WaitingUs: 1, WaitingRuns: 120}, {Tenant: api.DefaultTenant, WaitingUs: 1, WaitingRuns: 18}}
	c.flow(10, map[string]int{"flood": 100, api.DefaultTenant: 5})
	c.startAs("flood", "holder").losing(4).reserve(files("a"), nil).ok()
	c.start("writer").submit(nil, create("a")).waits()
}

func TestARunThatLosesToALineOfAFloodsWritersReservesAtOnce(t *testing.T) {
	for linedUp, id := range map[bool]string{true: "lined up", false: "one write"} {
		c := flooded(t)
		reader := c.start(id)
		version := c.startAs("flood", "winner").submit(nil, create("hot")).commits().Version
		next := c.startAs("flood", "next")
		if linedUp {
			next.began(next.retry("hot", nil, files("hot")))
		}
		retry := &pb.Retry{Conflicts: []*api.Conflict{{Path: "hot", Version: version}}, Footprint: &pb.Footprint{Reads: files("hot"), Lost: files("hot")}}
		same(t, reader.call(&pb.Request{Call: &pb.Request_Retry{Retry: retry}}).ok().Start.Reserving, linedUp)
	}
}

func TestALastAttemptThatSlowsAllTenantsAlikeIsNotKilled(t *testing.T) {
	c := settled(t)
	c.setTenant(&api.Tenant{Name: "other"})
	rates := map[string]int{"other": 30, api.DefaultTenant: 30}
	c.flow(10, rates)
	c.startAs("other", "last").losing(5).reserve(manyFiles("f"), nil).ok()
	for i := range 80 {
		c.start(fmt.Sprint("mine", i)).submit(nil, create(fmt.Sprint("f", i))).waits()
		c.startAs("other", fmt.Sprint("its own", i)).submit(nil, create(fmt.Sprint("f", 100+i))).waits()
		for tenant := range rates {
			for j := range 3 {
				c.startAs(tenant, fmt.Sprint(tenant, i, " ", j)).submit(nil).commits()
			}
		}
		c.pass(time.Second / 8)
	}
	same(t, c.reason("last"), "")
}

func TestAHolderStarvesNoTenantByParkingSomeOfItsOwnRunsToo(t *testing.T) {
	for _, own := range []int{0, 40, 80} {
		c := settled(t)
		c.setTenant(&api.Tenant{Name: "other"})
		c.flow(10, map[string]int{"other": 30, api.DefaultTenant: 30})
		c.startAs("other", "holder").losing(4).reserve(manyFiles("f"), nil).ok()
		for i := range own {
			c.startAs("other", fmt.Sprint("its own", i)).submit(nil, create(fmt.Sprint("f", 100+i)))
		}
		for i := range 80 {
			c.start(fmt.Sprint("mine", i)).submit(nil, create(fmt.Sprint("f", i)))
		}
		c.flow(2, map[string]int{"other": 30})
		same(t, c.ends["mine0"].GetReceipt().GetOutcome(), api.Committed)
	}
}
