package ledger

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// queue has the worker report that some of a tenant's runs wait to start, from now on.
func (c *cluster) queue(tenant string, runs int) {
	c.beats[0].Demands = []*pb.Demand{{Tenant: tenant, WaitingRuns: uint32(runs)}}
}

// flow lands some commits of each tenant in each second.
func (c *cluster) flow(seconds int, perSecond map[string]int) {
	for range 5 * seconds {
		for tenant, rate := range perSecond {
			for range rate / 5 {
				c.startAs(tenant, fmt.Sprint("flow", c.index)).submit(nil).commits()
			}
		}
		c.pass(time.Second / 5)
	}
}

func largeCommit() (mutations []*pb.Mutation) {
	for i := range 200 {
		mutations = append(mutations, create(fmt.Sprint("f", i)))
	}
	return mutations
}

// flooded has a tenant with a backlog that lands 100 commits a second, and two that have none.
func flooded(t *testing.T) *cluster {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "flood"})
	c.setTenant(&api.Tenant{Name: "other"})
	c.queue("flood", 10_000)
	c.flow(5, map[string]int{"flood": 100})
	return c
}

// The victim's runs use --reserve, each on a file of its own.
func TestWaitersToReserveAreGuarded(t *testing.T) {
	for _, reserving := range []bool{false, true} {
		c := newCluster(t, Options{})
		c.setTenant(&api.Tenant{Name: "hog"})
		c.setTenant(&api.Tenant{Name: "flood"})
		var paths []string
		for i := range 3000 {
			paths = append(paths, fmt.Sprint("f", i))
		}
		c.startAs("hog", "holder").holding(files(paths...), nil)
		for second := range 120 {
			c.queue("flood", 40*(second+1))
			for i := range 25 {
				path := paths[second*25+i]
				a := c.start("v" + path)
				if !reserving {
					a.submit(nil, create(path))
				} else if ans := a.retry("", nil, files(path)); ans.Response != nil {
					a.began(ans).submit(nil, create(path))
				}
			}
			c.pass(time.Second)
			if c.reason("holder") != "" {
				t.Logf("reserving=%v: holder killed after %d s", reserving, second+1)
				break
			}
		}
		if c.reason("holder") == "" {
			t.Errorf("reserving=%v: contended=%v, the holder lives after 120 s; the victim landed %d and has %d waiting", reserving, c.leader.state.tenants["default"].contended, c.follower.tenants["default"].commits, len(c.leader.scheduler.waiting))
		}
	}
}

func TestALargeCommitPassesHoldersOnceItsTenantLags(t *testing.T) {
	c := flooded(t)
	worn, last := c.startAs("other", "worn").losing(4), c.startAs("other", "last").losing(5)
	worn.reserve(files("f1"), nil).ok()
	last.reserve(files("f2"), nil).ok()
	c.startAs("other", "bystander").holding(files("x"), nil)
	large := c.start("large").submit(nil, largeCommit()...).waits()
	c.flow(1, map[string]int{"flood": 100})
	large.commits()
	same(t, worn.check().is(pb.Response_CONFLICT).Stale[0].Run, "large")
	same(t, fmt.Sprint(c.reason("worn"), " ", c.reason("last"), " ", c.reason("bystander")), " fairness ")
	worn.began(worn.retry("f1", files("f1"), nil)).submit(files("f1"), create("more")).commits()
}

func TestALastAttemptIsKilledOnlyOnceAShareIsAtStake(t *testing.T) {
	c := flooded(t)
	rates := map[string]int{"flood": 100, api.DefaultTenant: 30}
	c.flow(5, rates)
	c.startAs("other", "last").losing(5).reserve(files("f2"), nil).ok()
	c.start("large").submit(nil, largeCommit()...).waits()
	c.flow(10, rates)
	same(t, c.reason("last"), "") // it costs 26, and its tenant lands 300 in a window

	for i := range 40 {
		c.start(fmt.Sprint("large", i)).submit(nil, create(fmt.Sprint("g", i)), create("f2")).waits()
	}
	c.flow(4, rates)
	same(t, c.reason("last"), api.ReasonFairness)
}

func TestNobodyYieldsWhereNoShareIsAtStake(t *testing.T) {
	for name, setUp := range map[string]func(*cluster) (holder, waiter string, rate int){
		"the flood has stopped": func(c *cluster) (string, string, int) {
			c.queue("flood", 0)
			return "other", api.DefaultTenant, 0
		},
		"the holder is its own":      func(*cluster) (string, string, int) { return "other", "other", 0 },
		"it is the flood that waits": func(*cluster) (string, string, int) { return "other", "flood", 0 },
		"its tenant lands plenty":    func(*cluster) (string, string, int) { return "other", api.DefaultTenant, 100 },
	} {
		t.Run(name, func(t *testing.T) {
			c := flooded(t)
			holder, waiter, rate := setUp(c)
			rates := map[string]int{"flood": 100, api.DefaultTenant: rate}
			c.flow(10, rates)
			held := c.startAs(holder, "holder").losing(4)
			held.reserve(files("f0"), nil).ok()
			c.startAs(waiter, "large").submit(nil, largeCommit()...)
			c.flow(5, rates)
			held.check().ok()
		})
	}
}

func TestAFloodsHolderNeverHoldsUpATenantWithinItsShare(t *testing.T) {
	c := flooded(t)
	holder := c.startAs("flood", "holder").losing(4)
	holder.reserve(files("a"), nil).ok()
	same(t, c.start("quiet").submit(nil, create("a")).commits().ParkedUs, 0)
	holder.check().is(pb.Response_CONFLICT)
	c.startAs("other", "modest").holding(files("b"), nil)
	same(t, holder.began(holder.retry("a", files("a"), nil)).start.Token, true)
}

// Each time that a waiting call is tried again, it allocates.
func TestARunPassesAFloodsWholeLineInOneStep(t *testing.T) {
	allocations := func(line int) uint64 {
		c := newCluster(t, Options{})
		c.setTenant(&api.Tenant{Name: "flood"})
		c.start("holder").holding(nil, files("a"))
		for i := range line {
			c.startAs("flood", fmt.Sprint("waiter", i)).retry("", nil, files("a")).waits()
		}
		c.queue("flood", 10_000)
		c.flow(1, map[string]int{"flood": 100})
		a := c.start("quiet")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		a.retry("", nil, files("a")).waits()
		runtime.ReadMemStats(&after)
		blocker, _ := c.leader.state.runs.logged(a.attempt.Serial).owner.Blocker()
		same(t, c.leader.state.runs.logged(blocker.Serial).Run, "holder")
		return after.Mallocs - before.Mallocs
	}
	if short, long := allocations(50), allocations(400); long > 2*short {
		t.Errorf("%v allocations to pass 50 runs, and %v to pass 400", short, long)
	}
}

// loseToFlood has the run lose to a new commit of the flood's, and ask to try again.
func (a *agent) loseToFlood(alsoRead ...string) *answer {
	path := fmt.Sprint("p", a.index)
	version := a.startAs("flood", path).submit(nil, create(path)).commits().Version
	footprint := &pb.Footprint{Reads: files(append(alsoRead, path)...)}
	retry := &pb.Retry{Conflicts: []*api.Conflict{{Path: path, Version: version}}, Footprint: footprint}
	return a.call(&pb.Request{Call: &pb.Request_Retry{Retry: retry}})
}

// loseToFlood has many of a tenant's runs lose twice to the flood.
func (c *cluster) loseToFlood(t *testing.T, tenant string) {
	for i := range 200 {
		a := c.startAs(tenant, fmt.Sprint(tenant, i))
		for range 2 {
			same(t, a.began(a.loseToFlood()).start.LostToOthers, tenant != "flood")
		}
	}
	c.flow(2, map[string]int{"flood": 100})
}

func TestATenantThatKeepsLosingToAnotherReservesAtOnce(t *testing.T) {
	c := flooded(t)
	for tenant, reserves := range map[string]bool{api.DefaultTenant: true, "flood": false} {
		c.loseToFlood(t, tenant)
		next := c.startAs(tenant, tenant+"next")
		same(t, next.began(next.loseToFlood()).start.Reserving, reserves)
	}
}

func TestALosingTenantStaysOutOfABatchThatIsSlowerThanItsRuns(t *testing.T) {
	c := flooded(t)
	c.start("reader").holding(files("hot"), nil)
	c.start("writer").submit(nil, create("hot")).waits()
	c.start("opens").retry("", files("hot"), nil).waits()
	c.loseToFlood(t, api.DefaultTenant)

	elsewhere, there := c.start("elsewhere"), c.start("there")
	same(t, elsewhere.began(elsewhere.loseToFlood()).start.Reserving, true)
	same(t, there.began(there.loseToFlood("hot")).start.Reserving, false)
}

func TestALaggingFloodKeepsOnlyItsNarrowReservations(t *testing.T) {
	for count, kept := range map[int]bool{1: true, 200: false} {
		c := flooded(t)
		holder := c.startAs("flood", "holder").losing(4)
		holder.reserve(manyFiles("f")[:count], nil).ok()
		for i := range 200 {
			a := c.startAs("flood", fmt.Sprint("loser", i)).losing(1)
			version := c.start(fmt.Sprint("winner", i)).submit(nil).commits().Version
			a.call(&pb.Request{Call: &pb.Request_Retry{Retry: &pb.Retry{Conflicts: []*api.Conflict{{Path: "p", Version: version}}}}})
		}
		slow := c.startAs("other", "quiet")
		c.flow(10, map[string]int{api.DefaultTenant: 100})
		quiet := slow.submit(nil, create("f0"))
		same(t, quiet.Response == nil, kept)
	}
}

func TestACommitThatIsMostOfAShareHoldsAllOnceItHasLost(t *testing.T) {
	for name, c := range map[string]*cluster{"saturated": flooded(t), "idle": newCluster(t, Options{})} {
		c.setTenant(&api.Tenant{Name: "other"})
		holder := c.startAs("other", "holder")
		holder.began(holder.retry("f7", files("f7"), files("f7")))
		wide, all := c.start("wide"), manyFiles("f")
		turn := wide.retry("input", append(files("input"), all...), all)
		c.pass(time.Second / 2)
		if reserves := wide.began(turn).start.Reserving; reserves != (name == "saturated") {
			t.Errorf("%s: its second attempt reserves: %v", name, reserves)
		}
	}
}
