package worker

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/pb"
)

type unwatched struct{}

func (unwatched) Idle() {}
func (unwatched) Busy() {}

// crowd asks for slots, and returns where each leave function arrives once it is granted.
func crowd(ctx context.Context, s *slots, tenant string, count int, urgent bool) chan func() {
	granted := make(chan func(), count)
	for range count {
		go func() {
			if leave, err := s.enter(ctx, tenant, urgent, unwatched{}); err == nil {
				granted <- leave
			}
		}()
	}
	synctest.Wait()
	return granted
}

func TestAFloodLeavesOthersTheirShare(t *testing.T) {
	for fifo, want := range map[bool]int{false: 8, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			s := newSlots("sandboxes", 8, fifo)
			s.setWeight("quiet", 3)
			flood := crowd(t.Context(), s, "flood", 100, false)
			quiet := crowd(t.Context(), s, "quiet", 10, false)
			if len(flood) != 8 || len(quiet) != want {
				t.Fatalf("fifo %v: the flood runs %d and the other tenant %d, want 8 and %d", fifo, len(flood), len(quiet), want)
			}
			if urgent := crowd(t.Context(), s, "flood", 1, true); len(urgent) != 1 {
				t.Fatal("an attempt that holds reservations had to wait")
			}
		})
	}
}

func TestATenantDrawsLevelWithAFloodThatCameFirstOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlots("sandboxes", 12, false)
		flood, steady := crowd(t.Context(), s, "flood", 100, false), crowd(t.Context(), s, "steady", 100, false)
		if late := crowd(t.Context(), s, "late", 4, false); len(flood) != 12 || len(steady) != 12 || len(late) != 4 {
			t.Fatalf("the tenants run %d, %d and %d, want 12, 12 and 4", len(flood), len(steady), len(late))
		}
		for _, granted := range []chan func(){flood, steady} {
			for range 12 {
				(<-granted)()
				synctest.Wait()
			}
		}
		if len(flood) != 4 || len(steady) != 4 {
			t.Fatalf("in the second wave they run %d and %d, want 4 each", len(flood), len(steady))
		}
	})
}

func TestHeadroomDrainsAndCancelledWaitersLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlots("sandboxes", 4, false)
		ctx, cancel := context.WithCancel(t.Context())
		flood, quiet := crowd(ctx, s, "flood", 20, false), crowd(ctx, s, "quiet", 2, false)
		for range 2 {
			(<-flood)()
		}
		synctest.Wait()
		if running, waiting := s.counts(); running != 4 || waiting != 16 {
			t.Fatalf("%d run and %d wait, want 4 and 16", running, waiting)
		}
		cancel()
		synctest.Wait()
		for _, granted := range []chan func(){flood, flood, quiet, quiet} {
			(<-granted)()
		}
		if running, waiting := s.counts(); running+waiting+len(s.active)+s.weight != 0 {
			t.Fatalf("%d run, %d wait and %d tenants are left", running, waiting, len(s.active))
		}
	})
}

func TestAHeldQueueStartsOnlyUrgentAttemptsUntilItIsLetGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlots("sandboxes", 2, false)
		flood := crowd(t.Context(), s, "flood", 10, false)
		s.hold(true)
		(<-flood)()
		(<-flood)()
		late, urgent := crowd(t.Context(), s, "flood", 1, false), crowd(t.Context(), s, "flood", 1, true)
		if len(flood) != 0 || len(late) != 0 || len(urgent) != 1 || s.backlog("flood") < briefAttempt {
			t.Fatalf("%d waiting attempts started, %d new and %d urgent, with a backlog of %v", len(flood), len(late), len(urgent), s.backlog("flood"))
		}
		s.hold(false)
		if synctest.Wait(); len(flood) != 1 {
			t.Fatalf("%d started in the one free slot", len(flood))
		}
	})
}

func TestOnlyAFullQueueIsRefused(t *testing.T) {
	s := newSlots("sandboxes", 4, false)
	var last *ticket
	for range minPending {
		var refusal *pb.Refusal
		if last, refusal = s.admit("flood", 0); refusal != nil {
			t.Fatal(refusal)
		}
	}
	if _, refusal := s.admit("flood", 0); refusal.GetQuota() != "sandboxes" || refusal.RetryAfterMs == 0 {
		t.Fatalf("a full queue gave %v", refusal)
	}
	if _, refusal := s.admit("quiet", 0); refusal != nil {
		t.Fatal(refusal)
	}
	last.close()
	if _, refusal := s.admit("flood", 0); refusal != nil {
		t.Fatal(refusal)
	}
}

func TestFewAcceptedRunsWaitForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlots("sandboxes", 4, false)
		crowd(t.Context(), s, "flood", 4+minQueue-1, false)
		if _, refusal := s.admit("flood", 0); refusal != nil {
			t.Fatal(refusal)
		}
		crowd(t.Context(), s, "flood", 1, false)
		if _, refusal := s.admit("flood", 0); refusal == nil {
			t.Fatal("a full queue took another run")
		}
	})
}

// Two tenants of one weight share this worker, and one of them has another worker to itself.
func TestTheBalancerFavoursATenantThatIsShortAcrossTheCluster(t *testing.T) {
	var balance balancer
	wide, narrow := &pb.TenantUse{Tenant: "wide"}, &pb.TenantUse{Tenant: "narrow"}
	share := 0.5 // narrow's, of this worker
	for range 10 {
		narrow.CpuUs += uint64(1e6 * share)
		wide.CpuUs += uint64(1e6*(1-share) + 0.5e6)
		balance.step([]*pb.TenantUse{wide, narrow}, map[string]*api.Tenant{})
		if c := balance.corrections; len(c) > 0 {
			share = c["narrow"] / (c["narrow"] + c["wide"])
		}
	}
	if fair := 0.75; share < 0.8*fair || share > fair {
		t.Fatalf("it gets %.2f of this worker, and its share of the cluster is %.2f", share, fair)
	}
}

// Rounded shares of what a third tenant leaves are 3 slots and 1, and a slow shard makes runs hold theirs for longer.
// On the worker with two slots, both shares are rounded up to one.
func TestTenantsWithQueuesStartByWeightWhateverSlotsTheyHold(t *testing.T) {
	for _, c := range []struct {
		capacity, others int
		othersWeight     uint32
		steady, flood    time.Duration
	}{
		{12, 3, 4, time.Second, time.Second}, {12, 8, 4, time.Second, time.Second},
		{12, 3, 4, time.Second, 1600 * time.Millisecond}, {12, 3, 4, 1600 * time.Millisecond, time.Second},
		{2, 1, 8, time.Second, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSlots("sandboxes", c.capacity, false)
			s.setWeight("main", c.othersWeight)
			s.setWeight("steady", 2)
			crowd(t.Context(), s, "main", c.others, false)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var steady, flood atomic.Int32
			var group sync.WaitGroup
			run := func(tenant string, length time.Duration, started *atomic.Int32) {
				for ctx.Err() == nil {
					if leave, err := s.enter(ctx, tenant, false, unwatched{}); err == nil {
						time.Sleep(length + time.Duration(started.Add(1)%7)*time.Millisecond)
						leave()
					}
				}
			}
			for range 30 {
				group.Go(func() { run("steady", c.steady, &steady) })
				group.Go(func() { run("flood", c.flood, &flood) })
				time.Sleep(time.Millisecond)
			}
			group.Wait()
			if ratio := float64(steady.Load()) / float64(flood.Load()); ratio < 1.85 || ratio > 2.15 {
				t.Errorf("%+v: tenants of weights 2 and 1 started %d and %d runs", c, steady.Load(), flood.Load())
			}
		})
	}
}

// The two have their shares, beside a tenant that wants little. Then a fault makes the flood miss one report,
// and an outage leaves only a trickle of its use.
func TestTheBalancerKeepsTheRatioOfTenantsThatHaveTheirShares(t *testing.T) {
	var balance balancer
	light, steady, flood := &pb.TenantUse{Tenant: "light"}, &pb.TenantUse{Tenant: "steady"}, &pb.TenantUse{Tenant: "flood"}
	for step := range 20 {
		switch {
		case step > 12:
			steady.CpuUs, flood.CpuUs = steady.CpuUs+1e3, flood.CpuUs+3e4
		case step != 10:
			flood.CpuUs += 7e5
			fallthrough
		default:
			light.CpuUs, steady.CpuUs = light.CpuUs+1e5, steady.CpuUs+21e5
		}
		balance.step([]*pb.TenantUse{light, steady, flood}, map[string]*api.Tenant{"light": {Weight: 9}, "steady": {Weight: 3}})
		if ratio := balance.corrections["flood"] / balance.corrections["steady"]; step > 0 && (ratio < 0.9 || ratio > 1.1) {
			t.Fatalf("in step %d the corrections are %v", step, balance.corrections)
		}
	}
}

func TestOnlyATenantThatWasIdleInABusyClusterHasAHeadStart(t *testing.T) {
	for othersUse, want := range map[uint64]float64{1e6: headStart, 1e4: 1} {
		var balance balancer
		other, newcomer := &pb.TenantUse{Tenant: "other"}, &pb.TenantUse{Tenant: "newcomer"}
		pass := func(steps int, othersUse, newcomersUse uint64) float64 {
			for range steps {
				other.CpuUs, newcomer.CpuUs = other.CpuUs+othersUse, newcomer.CpuUs+newcomersUse
				balance.step([]*pb.TenantUse{other, newcomer}, map[string]*api.Tenant{})
			}
			return balance.correction("newcomer") / balance.correction("other")
		}
		pass(30, 5e5, 5e5)
		if ratio := pass(15, othersUse, 0); math.Abs(ratio-want) > 0.01 {
			t.Errorf("beside a use of %d, an idle tenant came to %.2f times the weight", othersUse, ratio)
		}
		if ratio := pass(10, 5e5, 5e5); ratio > 1.05 {
			t.Errorf("ten seconds later it had %.2f times the weight", ratio)
		}
	}
}
