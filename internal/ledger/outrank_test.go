package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/pb"
)

// startAfter starts some of a tenant's runs, which have waited for their turns.
func (c *cluster) startAfter(tenant, prefix string, waited time.Duration) {
	for i := range 40 {
		request := c.acceptance(tenant, fmt.Sprint(prefix, i))
		request.GetAccept().BacklogMs = uint32(waited.Milliseconds())
		c.send(request).ok()
	}
}

// backlog has a tenant's runs start after long waits, for a while.
func (c *cluster) backlog(tenant string) {
	c.startAfter(tenant, "late", 5*time.Second)
	c.pass(lastingSaturation + 2*guardPeriod)
}

func largeCommit() (mutations []*pb.Mutation) {
	for i := range 200 {
		mutations = append(mutations, create(fmt.Sprint("f", i)))
	}
	return mutations
}

func TestALargeCommitPassesHoldersOnceTheClusterIsSaturated(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	c.setTenant(&api.Tenant{Name: "other"})
	fresh, worn, last := c.start("fresh").holding(files("f0"), nil), c.startAs("other", "worn").losing(4), c.startAs("other", "last").losing(5)
	worn.reserve(files("f1"), nil).ok()
	last.reserve(files("f2"), nil).ok()
	c.start("bystander").holding(files("x"), nil)
	large, small := c.start("large").submit(nil, largeCommit()...), c.start("small").submit(nil, create("x"))
	c.pass(time.Second / 4)
	large.waits()

	c.backlog("flood")
	large.commits()
	small.waits()
	same(t, fresh.check().is(pb.Response_CONFLICT).Stale[0].Run, "large")
	same(t, worn.check().is(pb.Response_CONFLICT).Stale[0].Run, "large")
	same(t, fmt.Sprint(c.reason("worn"), " ", c.reason("last"), " ", c.reason("bystander")), " fairness ")
	worn.began(worn.retry("f1", files("f1"), nil)).submit(files("f1"), create("more")).commits()
}

func TestALastAttemptIsKilledOnlyOnceAShareIsAtStake(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	c.setTenant(&api.Tenant{Name: "other"})
	c.pass(shareWindow)
	c.startAs("other", "last").losing(5).reserve(files("f2"), nil).ok()
	for i := range 180 {
		c.start(fmt.Sprint("landed", i)).submit(nil).commits()
	}
	large := c.start("large").submit(nil, largeCommit()...)
	c.backlog("flood")
	same(t, c.leader.state.runs.byID["large"].state == promoted, true)
	same(t, c.reason("last"), "") // it costs 26, and its tenant has landed over four times that
	large.waits()

	for i := range 20 {
		c.start(fmt.Sprint("small", i)).submit(nil, create("f2")).waits()
	}
	c.pass(2 * guardPeriod)
	same(t, c.reason("last"), api.ReasonFairness)
}

func TestNobodyIsKilledForALargeCommitAfterTheSaturation(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	c.setTenant(&api.Tenant{Name: "other"})
	c.start("holder").holding(files("f0"), nil)
	wide, all := c.start("wide"), manyFiles("f")
	turn := wide.began(wide.retry("f1", all, all)).reserve(all, all)
	c.backlog("flood")
	turn.ok()
	c.pass(endedSaturation)
	c.startAs("other", "last").losing(5).reserve(files("f2"), nil).ok()
	wide.submit(all, largeCommit()...).waits()
	same(t, c.reason("last"), "")
}

func TestARunReservesWithAnAbortToSpareWhileSaturated(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	c.backlog("flood")
	same(t, c.start("two").losing(2).start.Reserving, false)
	same(t, c.start("three").losing(3).start.Reserving, true)
}

// After a stall every tenant has had a backlog, and its workers say for a while that it is over its share.
func TestABacklogThatHasClearedDoesNotHoldBackALargeCommit(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	c.setTenant(&api.Tenant{Name: "other"})
	for i := range 2 * fewestLost {
		c.startAs("other", fmt.Sprint("landed", i)).submit(nil).commits()
	}
	c.startAfter(api.DefaultTenant, "stalled", time.Second)
	c.startAfter("flood", "flooding", 5*time.Second)
	c.startAfter(api.DefaultTenant, "prompt", 0)
	c.start("holder").holding(files("f0"), nil)
	c.pass(lastingSaturation + 2*guardPeriod)

	all := manyFiles("f")
	retry := func(a *agent) *answer {
		return a.call(&pb.Request{Call: &pb.Request_Retry{Retry: &pb.Retry{
			Conflicts: []*api.Conflict{{Path: "f1"}}, Footprint: &pb.Footprint{Reads: all, Writes: all}, OverShare: true,
		}}})
	}
	wide := c.start("wide")
	turn := wide.began(retry(wide)).reserve(all, all)
	c.pass(2 * guardPeriod)
	turn.ok()
	wide.submit(all, largeCommit()...).commits()

	c.startAs("flood", "first").holding(files("x"), nil)
	retry(c.startAs("flood", "paced")).waits()
}

func TestALargeCommitKillsNoHolderOfItsOwnTenant(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	worn, last := c.start("worn").losing(4), c.start("last").losing(5)
	worn.reserve(files("f1"), nil).ok()
	last.reserve(files("f2"), nil).ok()
	large := c.start("large").submit(nil, largeCommit()...)
	c.backlog("flood")
	same(t, c.reason("worn")+c.reason("last"), "")
	large.waits()

	last.submit(files("f2"), create("out")).commits()
	large.commits()
	same(t, worn.check().is(pb.Response_CONFLICT).Stale[0].Run, "large")
	worn.began(worn.retry("f1", files("f1"), nil)).submit(files("f1"), create("more")).commits()
}

func TestALargeFootprintIsTakenAndLandedPastHolders(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	holder, wide, all := c.start("holder").holding(files("f0"), nil), c.start("wide"), manyFiles("f")
	turn := wide.began(wide.retry("f1", all, all)).reserve(all, all).waits()
	c.backlog("flood")
	turn.ok()
	holder.check().ok()
	c.pass(time.Minute) // the saturation is over, but it must not now wait with all its files held
	wide.submit(all, largeCommit()...).commits()
	holder.check().is(pb.Response_CONFLICT)
}

func TestALargeCommitWaitsIfItsTenantLosesNoShareByThat(t *testing.T) {
	for name, setUp := range map[string]func(*cluster){
		"no saturation":         func(c *cluster) { c.pass(1500 * time.Millisecond) },
		"its own tenant floods": func(c *cluster) { c.backlog(api.DefaultTenant) },
		"its tenant lands plenty": func(c *cluster) {
			for i := range 1000 {
				c.start(fmt.Sprint("other", i)).submit(nil).commits()
			}
			c.backlog("flood")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, Options{})
			c.setTenant(&api.Tenant{Name: "flood"})
			c.start("holder").holding(files("f0"), nil)
			large := c.start("large").submit(nil, largeCommit()...)
			setUp(c)
			large.waits()
		})
	}
}

func TestALargeCommitWaitsOnceTheFloodHasStopped(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	c.start("holder").holding(files("f0"), nil)
	c.backlog("flood")
	c.pass(endedSaturation)
	large := c.start("large").submit(nil, largeCommit()...)
	c.pass(time.Second)
	large.waits()
}

func TestALargeCommitWaitsWhileACommonBacklogClears(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "other"})
	c.start("holder").holding(files("f0"), nil)
	large := c.start("large")
	large.submit(nil, largeCommit()...).waits()
	c.startAfter(api.DefaultTenant, "stalled", time.Second)
	c.backlog("other")
	c.startAfter(api.DefaultTenant, "prompt", 0)
	c.pass(2 * guardPeriod)
	c.startAfter("other", "prompt too", 0)
	c.pass(endedSaturation)
	large.submit(nil, largeCommit()...).waits()
}
