package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// loseInSteps reports the abort of an attempt that found its keys a few at a time.
func (a *agent) loseInSteps(reads, writes []keys.Key) *answer {
	footprint := &pb.Footprint{Reads: reads, Writes: writes, Stepwise: true}
	return a.call(&pb.Request{Call: &pb.Request_Retry{Retry: &pb.Retry{Conflicts: []*api.Conflict{{Path: "lost"}}, Footprint: footprint}}})
}

// loseAndRepair reports the abort of an attempt that keeps its work.
func (a *agent) loseAndRepair(lost string, reads, writes []keys.Key) *answer {
	retry := &pb.Retry{Conflicts: []*api.Conflict{{Path: lost}}, Repair: true}
	retry.Footprint = &pb.Footprint{Reads: reads, Writes: writes, Lost: files(lost)}
	return a.call(&pb.Request{Call: &pb.Request_Retry{Retry: retry}})
}

// byAge starts a run that loses after a minute, and then holds one file.
func (c *cluster) byAge(id, held string, writes ...string) *agent {
	c.Helper()
	a := c.start(id)
	c.pass(time.Minute)
	c.start(id+"-rival").submit(nil, put("lost")).commits()
	a.began(a.loseInSteps(files(held), files(writes...))).reserve(files(held), nil).ok()
	same(c.TB, a.start.ByAge, true)
	return a
}

func TestAStepwiseRunHoldsAReadOnlyOnceItComesToIt(t *testing.T) {
	c := newCluster(t, Options{})
	a := c.start("agent")
	a.began(a.loseInSteps(files("now", "later"), nil)).reserve(files("now"), nil).ok()
	early, parked := c.start("early"), c.start("parked")
	c.pass(time.Second)
	early.submit(nil, put("later")).commits()
	waiting := parked.submit(nil, put("now")).waits()
	a.submit(files("now")).commits()
	waiting.commits()
}

func TestTheAttemptThatBeganFirstWins(t *testing.T) {
	for _, failOver := range []bool{false, true} {
		c := newCluster(t, Options{})
		older := c.start("older")
		holder := c.byAge("holder", "x")
		younger := c.start("younger")
		c.pass(10 * time.Second)
		if failOver {
			c.failOver()
		}
		parked := younger.submit(nil, put("x")).waits()
		older.submit(nil, put("x")).commits()
		holder.check().is(pb.Response_CONFLICT)
		parked.is(pb.Response_CONFLICT)
	}
}

func TestABriefCommitLandsAtOnceBesideLongRuns(t *testing.T) {
	c := newCluster(t, Options{})
	c.byAge("holder", "x")
	urgent := c.start("urgent")
	c.pass(300 * time.Millisecond)
	urgent.submit(nil, put("x")).commits()
}

func TestTheLastAttemptBeforeTheTokenGivesWayToNoLesserOne(t *testing.T) {
	c := newCluster(t, Options{})
	older := c.start("older")
	holder := c.byAge("holder", "x")
	for range 3 {
		holder.began(holder.loseInSteps(files("x"), nil))
	}
	holder.reserve(files("x"), nil).ok()
	older.submit(nil, put("x")).waits()
	younger := c.start("younger")
	c.pass(2 * time.Second) // so it is not short
	younger.submit(nil, put("x")).waits()
	same(t, holder.submit(files("x")).commits().ConflictAborts, 4)
}

func TestAShortCommitWaitsForAFifthAttemptThatIsNotLong(t *testing.T) {
	c := newCluster(t, Options{})
	holder := c.start("holder")
	c.pass(5 * time.Second)
	for range 4 {
		holder.began(holder.loseInSteps(files("x"), nil))
	}
	holder.reserve(files("x"), nil).ok()
	c.start("short").submit(nil, put("x")).waits()
	same(t, holder.submit(files("x")).commits().ConflictAborts, 4)
}

func TestARetryWaitsForTheHoldersThatItWouldClashWith(t *testing.T) {
	for name, footprint := range map[string][2][]keys.Key{
		"it writes what the holder read":       {nil, files("read")},
		"it reads what the holder will write":  {files("written"), nil},
		"it writes what the holder will write": {files("written"), files("written")},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, Options{})
			second, apart := c.start("second"), c.start("apart")
			holder := c.byAge("holder", "read", "written")
			waiting := second.loseInSteps(footprint[0], footprint[1]).waits()
			apart.loseInSteps(files("read"), files("other")).ok()
			holder.submit(files("read"), put("written")).commits()
			waiting.ok()
		})
	}
}

func TestAWriterDoesNotWaitToStartForAKeyThatIsNeverFree(t *testing.T) {
	c := newCluster(t, Options{})
	writer := c.start("writer")
	reader := c.byAge("reader", "library")
	waiting := writer.loseInSteps(nil, files("library")).waits()
	for i := 0; waiting.Response == nil; i++ {
		if i == 1000 {
			t.Fatal("the writer starves")
		}
		next := c.start(fmt.Sprint("reader-", i))
		next.began(next.loseInSteps(files("library"), nil)).reserve(files("library"), nil).ok()
		reader.submit(files("library")).commits()
		reader = next
	}
	waiting.ok()
}

func TestARunThatRepairsParksNobodyWhileItIdles(t *testing.T) {
	c := newCluster(t, Options{})
	var reads []keys.Key
	for i := range 300 {
		reads = append(reads, keys.File(fmt.Sprint("f", i)))
	}
	idle := c.start("idle")
	for round := range 3 {
		idle.began(idle.loseAndRepair("f0", reads, files("f0")))
		same(t, idle.start.ProtectAfterMs, 0)
		c.start(fmt.Sprint("read-", round)).submit(nil, put("f7")).commits()
		parked := c.start(fmt.Sprint("written-", round)).submit(nil, put("f0")).waits()
		c.pass(750 * time.Millisecond)
		parked.commits()
	}
}

func TestAPausePutsOffOnlyTheWaitersThatItConcerns(t *testing.T) {
	c := newCluster(t, Options{})
	searcher := c.start("searcher")
	holder, other := c.start("holder").holding(files("d/searcher"), nil), c.start("other").holding(files("e/x", "d/y"), nil)
	outside, inside := c.start("outside").submit(nil, put("e/x")).waits(), c.start("inside").submit(nil, put("d/y")).waits()
	parked := searcher.searched(searcher.fork, 50).waits()
	holder.submit(nil, put("d/holder")).commits()
	again := parked.is(pb.Response_SEARCH_AGAIN)
	same(t, again.Pause, true)

	other.submit(nil).commits()
	outside.commits()
	importer := c.start("importer")
	importer.chunk(0, create("f/imported")).ok()
	head := importer.submitAll(&pb.Submit{Commit: &pb.Commit{Chunks: 1}}).commits().Version
	inside.waits()
	same(t, searcher.searched(again.Head, 100).commits().Version, head+1)
	inside.commits()
}

func TestFifthAttemptsDoNotOverlapForEver(t *testing.T) {
	c := newCluster(t, Options{})
	fifth := func(id string) (*agent, *answer) {
		a := c.start(id)
		for range 3 {
			a.began(a.loseInSteps(files("x"), nil))
		}
		return a, a.loseInSteps(files("x"), nil)
	}
	first, started := fifth("first")
	first.began(started).reserve(files("x"), nil).ok()
	parked := c.start("writer").submit(nil, put("x")).waits()
	_, second := fifth("second")
	second.waits()
	first.submit(files("x")).commits()
	parked.commits()
	second.ok()
}

// afterAborts starts a run that loses some times, and then holds one file by age.
func (c *cluster) afterAborts(id string, aborts int, held string, writes ...string) *agent {
	c.Helper()
	a := c.start(id)
	for range aborts {
		a.began(a.loseInSteps(files(held), files(writes...)))
	}
	a.reserve(files(held), nil).ok()
	return a
}

func TestNobodyWaitsForAHolderThatHasBeenOverridden(t *testing.T) {
	c := newCluster(t, Options{})
	older := c.start("older")
	c.byAge("holder", "x").reserve(files("y"), nil).ok()
	younger := c.start("younger")
	c.pass(10 * time.Second)
	parked := younger.submit(nil, put("y")).waits()
	older.submit(nil, put("x")).commits()
	parked.commits()
}

func TestOfTwoFifthAttemptsTheOlderWins(t *testing.T) {
	for _, olderWrites := range []bool{false, true} {
		c := newCluster(t, Options{})
		older := c.afterAborts("older", 4, "x")
		younger := c.afterAborts("younger", 4, "x")
		if olderWrites {
			older.submit(files("x"), put("x")).commits()
		} else {
			younger.submit(files("x"), put("x")).waits()
		}
	}
}

func TestFromItsThirdAbortARunWaitsForOlderWritersBeforeItReads(t *testing.T) {
	for aborts, waits := range map[int]bool{2: false, 3: true} {
		c := newCluster(t, Options{})
		c.afterAborts("writer", 1, "x", "coming")
		read := c.afterAborts("reader", aborts, "y").reserve(files("coming"), nil)
		if waits {
			read.waits()
		} else {
			read.ok()
		}
	}
}

func TestTheHoldsOfAFifthAttemptThatRepairsDoNotLapse(t *testing.T) {
	c := newCluster(t, Options{})
	holder := c.start("holder")
	for range 4 {
		holder.began(holder.loseAndRepair("x", files("x"), files("x")))
	}
	holder.reserve(files("x"), files("x")).ok()
	parked := c.start("writer").submit(nil, put("x")).waits()
	c.pass(3 * time.Second)
	parked.is(pb.Response_WAITING)
	holder.submit(files("x"), put("x")).commits()
}

func TestAFifthAttemptAfterARefreshHoldsItsReadsOnlyIfItsRepairsTookLong(t *testing.T) {
	for repair, holdsReads := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		c := newCluster(t, Options{})
		holder := c.start("holder")
		c.pass(10 * time.Second)
		for range 4 {
			c.pass(repair)
			retry := &pb.Retry{Conflicts: []*api.Conflict{{Path: "x"}}, Repair: true, InRefresh: true}
			retry.Footprint = &pb.Footprint{Reads: files("x", "read"), Writes: files("x"), Lost: files("x")}
			holder.began(holder.call(&pb.Request{Call: &pb.Request_Retry{Retry: retry}}))
		}
		same(t, holder.start.Reserving, holdsReads)
		holder.reserve(nil, files("x")).ok()
		writer := c.start("writer")
		c.pass(2 * time.Second) // so it is not short
		parked := writer.submit(nil, put("x")).waits()
		c.pass(3 * time.Second)
		parked.is(pb.Response_WAITING)
		holder.submit(files("x"), put("x")).commits()
	}
}

func TestARunThatReadMuchJoinsABatchOnlyIfItReadAtOnceAndLostToASmallCommit(t *testing.T) {
	for _, test := range []struct {
		rivalReads      []keys.Key
		stepwise, byAge bool
	}{
		{rivalReads: nil},
		{rivalReads: nil, stepwise: true, byAge: true},
		{rivalReads: manyFiles("f"), byAge: true},
	} {
		for _, othersRead := range [][]keys.Key{nil, manyFiles("elsewhere")} {
			c := newCluster(t, Options{})
			for i := range 20 {
				c.start(fmt.Sprint("other", i)).submit(othersRead).commits()
			}
			loser := c.start("loser")
			version := c.start("rival").submit(test.rivalReads, put("f0")).commits().Version
			retry := &pb.Retry{Conflicts: []*api.Conflict{{Path: "f0", Version: version}}}
			retry.Footprint = &pb.Footprint{Reads: manyFiles("f"), Stepwise: test.stepwise}
			start := loser.call(&pb.Request{Call: &pb.Request_Retry{Retry: retry}}).ok().Start
			same(t, start.Reserving, true)
			same(t, start.ByAge, test.byAge)
		}
	}
}

func TestARunThatLostToAWideCommitJoinsABatch(t *testing.T) {
	c := newCluster(t, Options{})
	loser := c.start("loser")
	var rewrites []*pb.Mutation
	for i := range manyFiles("f") {
		rewrites = append(rewrites, put(fmt.Sprint("f", i)))
	}
	version := c.start("wide").submit(manyFiles("f"), rewrites...).commits().Version
	retry := &pb.Retry{Conflicts: []*api.Conflict{{Path: "f0", Version: version}}, Footprint: &pb.Footprint{Reads: manyFiles("f")}}
	start := loser.call(&pb.Request{Call: &pb.Request_Retry{Retry: retry}}).ok().Start
	same(t, start.Reserving, true)
	same(t, start.ByAge, false)
}

func TestManyShortCallsForKeysUseNoneOfATimeLimit(t *testing.T) {
	c := newCluster(t, Options{})
	a := c.byAge("a", "f")
	for i := range 300 {
		c.pass(time.Second)
		a.reserve(files(fmt.Sprint("new", i)), nil).ok()
	}
	c.pass(limits.DefaultTimeout)
	a.check().ok()
	c.pass(holderSlack + 2*time.Second)
	same(t, c.reason("a"), api.ReasonTimeLimit)
}
