package ledger

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// searched submits a commit whose search of the directory "d" has been followed to a version.
func (a *agent) searched(version uint64, pauseMs uint32) *answer {
	return a.submitAll(&pb.Submit{
		Commit:   &pb.Commit{Mutations: []*pb.Mutation{put("d/" + a.attempt.Run)}, Searches: []*pb.Search{{}}},
		Searched: &pb.Searched{Version: version, Scope: []keys.Key{keys.Tree("d")}, PauseMs: pauseMs},
	})
}

// inPause starts a run, changes its scope, and returns once it has a pause at the head.
func inPause(t *testing.T) (c *cluster, searcher *agent, head uint64) {
	c = newCluster(t, Options{})
	searcher = c.start("searcher")
	c.start("first").submit(nil, put("d/first")).commits()
	same(t, searcher.searched(searcher.fork, 0).is(pb.Response_SEARCH_AGAIN).Pause, false)
	again := searcher.searched(searcher.fork, 50).is(pb.Response_SEARCH_AGAIN)
	same(t, again.Pause, true)
	return c, searcher, again.Head
}

func TestAPauseHoldsOnlyItsScopeAndOnlyUntilItsOwnerReturns(t *testing.T) {
	c, searcher, head := inPause(t)
	held := c.start("inside").submit(nil, put("d/inside")).waits()
	c.start("outside").submit(nil, put("e/outside")).commits()
	version := searcher.searched(head, 100).commits().Version
	same(t, held.commits().Version, version+1)
	same(t, len(c.ends["searcher"].Commit.Searches), 1)
}

func TestASearchIsNotCurrentOnceItsPauseHasBeenCutShort(t *testing.T) {
	for name, cut := range map[string]func(*cluster){
		"it runs out":      func(c *cluster) { c.pass(50 * time.Millisecond) },
		"the leader fails": (*cluster).failOver,
	} {
		t.Run(name, func(t *testing.T) {
			c, searcher, head := inPause(t)
			cut(c)
			c.start("inside").submit(nil, put("d/inside")).commits()
			searcher.searched(head, 0).is(pb.Response_SEARCH_AGAIN)
		})
	}
}

func TestPausesComeOneAtATimeWithRestsBetween(t *testing.T) {
	c, _, head := inPause(t)
	older, younger := c.start("older"), c.start("younger")
	second, first := younger.searched(head-1, 50).waits(), older.searched(head-1, 50).waits()
	held := c.start("inside").submit(nil, put("d/inside")).waits()
	c.pass(50 * time.Millisecond)
	held.commits()
	c.pass(49 * restAfterMiss * time.Millisecond)
	first.waits()
	c.start("resting").submit(nil, put("d/resting")).commits()
	c.pass(restAfterMiss * time.Millisecond)
	same(t, first.is(pb.Response_SEARCH_AGAIN).Pause, true)
	same(t, second.is(pb.Response_SEARCH_AGAIN).Pause, false) // it has waited long, and must follow further first
}
