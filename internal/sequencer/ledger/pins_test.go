package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAPinOutlivesItsGatewayAndItsLeader(t *testing.T) {
	for name, lose := range map[string]func(*cluster){
		"restart":  func(c *cluster) { c.boot("g", roleGateway, 22) },
		"loss":     func(c *cluster) { c.stop("g") },
		"election": func(c *cluster) { c.stop("g"); c.failOver() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, Options{})
			other := c.boot("other", roleGateway, 20)
			c.boot("g", roleGateway, 21).PinnedVersion = new(uint64(2))
			for i := range 9 {
				c.start(fmt.Sprint(i)).submit(nil).commits()
			}
			c.pass(time.Second)
			c.configure(&pb.Configure{KeepVersions: new(uint64(1))}).ok()
			c.pass(2 * time.Second)
			lose(c)
			c.pass(pinGrace / 2)
			same(t, c.follower.marks.Horizon, 2)
			other.PinnedVersion = new(uint64(4))
			c.pass(pinGrace)
			same(t, c.follower.marks.Horizon, 4)
			other.PinnedVersion = nil
			c.pass(2 * time.Second)
			same(t, c.follower.marks.Horizon, 8)
		})
	}
}

func TestElectionsGiveAPinNoNewGrace(t *testing.T) {
	c := newCluster(t, Options{})
	first, second := c.boot("first", roleGateway, 20), c.boot("second", roleGateway, 21)
	first.PinnedVersion, second.PinnedVersion = new(uint64(2)), new(uint64(4))
	c.commitSome(9)
	c.configure(&pb.Configure{KeepVersions: new(uint64(1))}).ok()
	c.pass(2 * time.Second)
	c.stop("first")
	for round, horizon := range []uint64{2, 2, 4, 4, 8} {
		c.pass(pinGrace * 2 / 5)
		same(t, c.follower.marks.Horizon, horizon)
		if round == 1 {
			c.stop("second")
		}
		c.failOver()
	}
}

func TestNobodyPinsAVersionForEver(t *testing.T) {
	p := newPins(&pb.Marks{})
	for day, want := range []uint64{5, 5, 100, 200} {
		now := time.Duration(day) * limits.MaxTimeout
		p.hear(uint64(1+day), new(uint64(5)), now)
		same(t, *p.oldest(uint64(day)*100, now), want)
	}
}

func (c *cluster) commitSome(count int) {
	for range count {
		c.start(fmt.Sprint("v", c.follower.head)).submit(nil).commits()
	}
	c.pass(3 * time.Second)
}

func TestARunHandsAPinnedForkToItsKeptChanges(t *testing.T) {
	c := newCluster(t, Options{})
	c.configure(&pb.Configure{KeepVersions: new(uint64(3))}).ok()
	c.commitSome(5)
	a := c.start("a")
	same(t, a.amend(&pb.Amend{PinnedVersion: new(uint64(1))}).ok().Horizon, 2) // too late for that one
	c.commitSome(9)
	kept := &pb.Body{Size: 1, Inline: []byte("k"), Sha256: make([]byte, 32)}
	finish := &pb.Finish{Receipt: &api.Receipt{Outcome: api.Aborted, Fork: 2}, KeptChanges: kept}
	a.call(&pb.Request{Call: &pb.Request_Finish{Finish: finish}}).is(pb.Response_ENDED)
	c.commitSome(3)
	same(t, c.follower.marks.Horizon, 2)
	c.commitSome(1)
	same(t, c.follower.marks.Horizon, 15)
}

func TestNothingIsCollectedUnderARunWhoseWorkerHasNotHeardOfRetain(t *testing.T) {
	for _, hears := range []bool{true, false} {
		c := newCluster(t, Options{})
		c.commitSome(5)
		c.start("reader")
		c.configure(&pb.Configure{KeepVersions: new(uint64(1))}).ok()
		passDeaf := func(duration time.Duration) {
			const beat = 250 * time.Millisecond
			for range duration / beat {
				c.beatOf("w").ConfigEpoch = 0
				c.pass(beat)
			}
		}
		passDeaf(runLease / 2)
		same(t, c.follower.marks.Horizon, 0)
		if hears {
			c.pass(2 * sweepPeriod)
		} else {
			passDeaf(runLease)
		}
		same(t, c.follower.marks.Horizon, 4)
	}
}

func TestBackupsHoldWhatIsRetainedAndNotEachOthersPins(t *testing.T) {
	c := newCluster(t, Options{})
	begin := func() uint64 {
		return c.send(&pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{Pin: true}}}).ok().Horizon
	}
	same(t, begin(), 0)
	c.configure(&pb.Configure{KeepVersions: new(uint64(3))}).ok()
	c.commitSome(9)
	c.pass(pinGrace / 2)
	same(t, c.follower.marks.Horizon, 0)
	same(t, begin(), 6)
	c.commitSome(9)
	c.pass(pinGrace / 2)
	same(t, c.follower.marks.Horizon, 6)
}

func TestAQueuesHoldOutlastsEveryGatewayAndLeader(t *testing.T) {
	c := newCluster(t, Options{})
	hold := func(tenant string, version *uint64) {
		holds := []*pb.QueueHold{{Tenant: tenant, Version: version}}
		c.start(fmt.Sprint("v", c.follower.head)).submitAll(&pb.Submit{Commit: &pb.Commit{QueueHolds: holds}}).commits()
	}
	c.commitSome(5)
	hold("red", new(uint64(2)))
	hold("blue", new(uint64(4)))
	c.configure(&pb.Configure{KeepVersions: new(uint64(1))}).ok()
	c.failOver()
	c.pass(2 * pinGrace)
	same(t, c.follower.marks.Horizon, 2)
	hold("red", nil)
	c.commitSome(1)
	same(t, c.follower.marks.Horizon, 4)
	hold("blue", nil)
	c.pass(2 * pinGrace)
	same(t, c.follower.marks.Horizon, c.follower.head-1)
}

func TestNoQueueHoldsAVersionForEver(t *testing.T) {
	p := newPins(&pb.Marks{})
	for day, want := range []uint64{5, 10, 110, 210} {
		p.oldest(uint64(day)*100+10, time.Duration(day)*limits.MaxTimeout)
		same(t, p.retainFrom(5), want)
	}
}
