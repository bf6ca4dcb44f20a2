package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Commits pile up behind a long run by a few a second. Aborting it would only park as many again behind its next attempt.
func TestAPileThatGrowsSlowlyAbortsNoHolder(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "long"})
	var reads []keys.Key
	for i := range 300 {
		reads = append(reads, keys.File(fmt.Sprint("f", i)))
	}
	holder := c.startAs("long", "holder")
	holder.began(holder.retry("f0", reads, nil))
	for i := range 600 {
		c.start(fmt.Sprint("meanwhile", i)).submit(nil).commits()
		for j := range 2 {
			c.startAs("long", fmt.Sprint("own", i, "-", j)).submit(nil).commits()
		}
		if i%10 == 0 {
			c.start(fmt.Sprint("parked", i)).submit(nil, put(fmt.Sprint("f", i/10)))
		}
		c.pass(100 * time.Millisecond)
	}
	holder.submit(reads).commits()
}

// BenchmarkWaiters times a second of the leader's, while runs of 130 reads wait to start and their workers keep asking.
func BenchmarkWaiters(b *testing.B) {
	for _, waiters := range []int{1000, 10_000, 100_000} {
		b.Run(fmt.Sprint(waiters), func(b *testing.B) {
			c := newCluster(b, Options{})
			c.setTenant(&api.Tenant{Name: api.DefaultTenant, MaxLiveRuns: 1 << 20})
			c.start("holder").holding(nil, files("hot"))
			for i := range waiters {
				footprint := &pb.Footprint{Writes: files("hot")}
				for j := range 130 {
					footprint.Reads = append(footprint.Reads, keys.File(fmt.Sprint(i%100, "/", j)))
				}
				a := c.start(fmt.Sprint("r", i))
				var ask func(*pb.Response)
				ask = func(*pb.Response) {
					retry := &pb.Request_Retry{Retry: &pb.Retry{Footprint: footprint}}
					c.leader.Handle(c.now, &pb.Request{Tenant: a.tenant, Attempt: a.attempt, Call: retry}, ask)
				}
				ask(nil)
			}
			c.pass(3 * time.Second)
			b.ResetTimer()
			for range 10 * b.N {
				c.pass(timerPeriod)
			}
			b.StopTimer()
		})
	}
}

// BenchmarkRelease times each of many parked commits as their holder ends.
func BenchmarkRelease(b *testing.B) {
	for _, parked := range []int{1000, 10_000, 100_000} {
		b.Run(fmt.Sprint(parked), func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				c := newCluster(b, Options{})
				c.setTenant(&api.Tenant{Name: api.DefaultTenant, MaxLiveRuns: 1 << 20})
				holder := c.start("holder").holding([]keys.Key{keys.Tree("")}, nil)
				var last *answer
				for i := range parked {
					last = c.start(fmt.Sprint("r", i)).submit(nil, put(fmt.Sprint("f", i))).waits()
				}
				b.StartTimer()
				holder.submit(nil).commits()
				last.commits()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*parked), "ns/commit")
		})
	}
}
