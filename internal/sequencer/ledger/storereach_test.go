package ledger

import (
	"math"
	"testing"
	"time"
)

func TestShardsStayOnStoresThatOthersReach(t *testing.T) {
	c := withStores(t, 3)
	first, second := c.boot("first", roleWorker, 31), c.boot("second", roleWorker, 32)
	first.UnreachedEpoch, second.UnreachedEpoch = 1, 1
	c.boot("s4", roleStore, 14)
	c.follow(5 * time.Second)
	same(t, c.layout(), "map[s1:12 s2:12 s3:12] 4")
	first.UnreachedEpoch, second.UnreachedEpoch = math.MaxUint64, math.MaxUint64
	for _, step := range []struct {
		first, second []string
		want          string
	}{
		{[]string{"s4"}, []string{"s4"}, "s4* map[s1:12 s2:12 s3:12] 0"},
		{nil, nil, " map[s1:9 s2:9 s3:9 s4:9] 0"},
		{[]string{"s4"}, nil, " map[s1:9 s2:9 s3:9 s4:9] 0"},
		{[]string{"s4"}, []string{"s4"}, "s4* map[s1:12 s2:12 s3:12] 0"},
	} {
		first.UnreachedStores, second.UnreachedStores = step.first, step.second
		c.follow(time.Minute)
		same(t, c.stalled()+" "+c.layout(), step.want)
	}
}

func TestGatewaysDoNotOutvoteTheWorkersOnAStore(t *testing.T) {
	c := withStores(t, 3)
	worker, first, second := c.boot("worker", roleWorker, 31), c.boot("first", roleGateway, 32), c.boot("second", roleGateway, 33)
	worker.UnreachedEpoch, first.UnreachedEpoch, second.UnreachedEpoch = math.MaxUint64, math.MaxUint64, math.MaxUint64
	worker.UnreachedStores = []string{"s4"}
	c.boot("s4", roleStore, 14)
	c.follow(time.Minute)
	same(t, c.layout(), "map[s1:12 s2:12 s3:12] 4")
	worker.UnreachedStores = nil
	c.follow(time.Minute)
	same(t, c.layout(), "map[s1:9 s2:9 s3:9 s4:9] 0")
}
