package ledger

import (
	"fmt"
	"testing"
	"time"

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
			c.boot("g", roleGateway, 21).PinnedVersion = 2
			for i := range 9 {
				c.start(fmt.Sprint(i)).submit(nil).commits()
			}
			c.pass(time.Second)
			c.configure(&pb.Configure{KeepVersions: new(uint64(1))}).ok()
			c.pass(2 * time.Second)
			lose(c)
			c.pass(pinGrace / 2)
			same(t, c.follower.marks.Horizon, 2)
			other.PinnedVersion = 4
			c.pass(pinGrace)
			same(t, c.follower.marks.Horizon, 4)
			other.PinnedVersion = 0
			c.pass(2 * time.Second)
			same(t, c.follower.marks.Horizon, 8)
		})
	}
}

func TestNobodyPinsAVersionForEver(t *testing.T) {
	p := newPins(&pb.Marks{})
	for day, want := range []uint64{5, 5, 100, 200} {
		now := time.Duration(day) * limits.MaxTimeout
		p.hear(uint64(1+day), 5, now)
		same(t, p.oldest(uint64(day)*100, now), want)
	}
}
