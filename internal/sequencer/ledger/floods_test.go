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
	same(t, wide.began(wide.retry("lost", manyFiles("f"), nil)).start.Reserving, true)
	for i := range 5 {
		c.start(fmt.Sprint("writer", i)).submit(nil, create(fmt.Sprint("f", i)))
	}
	for i := range 5 {
		same(t, c.ends[fmt.Sprint("writer", i)].GetReceipt().GetOutcome(), api.Committed)
	}
	wide.check().is(pb.Response_CONFLICT)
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
	c.beats[0].Demands = []*pb.Demand{{Tenant: "flood", WaitingRuns: 120}, {Tenant: api.DefaultTenant, WaitingUs: 1, WaitingRuns: 18}}
	c.flow(10, map[string]int{"flood": 100, api.DefaultTenant: 5})
	c.startAs("flood", "holder").losing(4).reserve(files("a"), nil).ok()
	c.start("writer").submit(nil, create("a")).waits()
}

func TestATenantThatLosesFarMoreOftenThanTheWinnerReservesAtOnce(t *testing.T) {
	for _, mutual := range []bool{false, true} {
		c := settled(t)
		c.setTenant(&api.Tenant{Name: "other"})
		reserves := func(loser, winner string) bool {
			path := fmt.Sprint("hot", c.index)
			reader := c.startAs(loser, "reads "+path)
			version := c.startAs(winner, "writes "+path).submit(nil, create(path)).commits().Version
			retry := &pb.Retry{Footprint: &pb.Footprint{Reads: files(path), Lost: files(path)}}
			retry.Conflicts = []*api.Conflict{{Path: path, Version: version}}
			return reader.call(&pb.Request{Call: &pb.Request_Retry{Retry: retry}}).ok().Start.Reserving
		}
		for losses := 1; losses <= 10; losses++ {
			same(t, reserves(api.DefaultTenant, "other"), !mutual && losses >= 6)
			if mutual {
				same(t, reserves("other", api.DefaultTenant), false)
			}
		}
	}
}

func TestABatchStartsBeforeALineOfOlderWriters(t *testing.T) {
	c := settled(t)
	writer := c.start("writer").holding(nil, files("hot"))
	for i := range 3 {
		c.start(fmt.Sprint("in line", i)).retry("hot", nil, files("hot")).waits()
	}
	turn := c.start("reader").retry("", files("hot"), nil).waits()
	c.pass(time.Second)
	writer.submit(nil, create("hot")).commits()
	turn.ok()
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
		c.flow(3, map[string]int{"other": 30}) // it then has 210 commits of a share of 255, and would next be short
		same(t, c.ends["mine0"].GetReceipt().GetOutcome(), api.Committed)
	}
}
