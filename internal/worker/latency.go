package worker

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const latencySlots = 30

// recentLatencies is a histogram of each tenant's commit latency, over a window that moves in slots.
type recentLatencies struct {
	mutex sync.Mutex
	slots [latencySlots]struct {
		number int64
		counts map[latencyBucket]uint64
	}
}

type latencyBucket struct {
	tenant string
	us     uint64
}

func latencySlot(now time.Time) int64 {
	return now.UnixNano() / int64(workerapi.LatencyWindow/latencySlots)
}

func (r *recentLatencies) add(now time.Time, tenant string, us uint64) {
	step := uint64(1) << max(0, bits.Len64(us)-5) // 16 buckets for each doubling
	r.mutex.Lock()
	defer r.mutex.Unlock()
	number := latencySlot(now)
	slot := &r.slots[number%latencySlots]
	if slot.number != number {
		slot.number, slot.counts = number, map[latencyBucket]uint64{}
	}
	slot.counts[latencyBucket{tenant, us - us%step + step/2}]++
}

func (r *recentLatencies) of(now time.Time, tenant string) map[uint64]uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts := map[uint64]uint64{}
	for _, slot := range r.slots {
		if age := latencySlot(now) - slot.number; age < 0 || age >= latencySlots {
			continue
		}
		for bucket, count := range slot.counts {
			if tenant == "" || tenant == bucket.tenant {
				counts[bucket.us] += count
			}
		}
	}
	return counts
}

func (w *worker) latencies(_ context.Context, request *pb.GetLatencies) (*pb.Latencies, error) {
	return &pb.Latencies{Counts: w.metrics.recent.of(time.Now(), request.Tenant)}, nil
}
