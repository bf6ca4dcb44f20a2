package fairqueue

import (
	"context"
	"errors"
	"math"
	"runtime"
	"strconv"
	"testing"

	"pgregory.net/rapid"
)

func push(t testing.TB, q *Queue[int], tenant string, count int, cost uint64) {
	t.Helper()
	for i := range count {
		if err := q.Push(tenant, cost, i); err != nil {
			t.Fatal(err)
		}
	}
}

func served(q *Queue[int], count int) map[string]int {
	counts := map[string]int{}
	for range count {
		tenant, _, _ := q.Pop()
		counts[tenant]++
	}
	return counts
}

// Two tenants that both wait differ, in service over weight, by at most the largest item of each.
func TestBusyTenantsStayWithinOneItemOfEachOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const largest, items = 50, 200
		q, weights := NewQueue[uint64](Options{}), rapid.SliceOfN(rapid.Uint32Range(1, 8), 2, 5).Draw(t, "weights")
		for tenant, weight := range weights {
			q.SetWeight(strconv.Itoa(tenant), weight)
			for _, cost := range rapid.SliceOfN(rapid.Uint64Range(1, largest), items, items).Draw(t, "costs") {
				_ = q.Push(strconv.Itoa(tenant), cost, cost)
			}
		}
		service := make([]float64, len(weights))
		for range items {
			name, cost, _ := q.Pop()
			tenant, _ := strconv.Atoi(name)
			service[tenant] += float64(cost) / float64(weights[tenant])
			for other := range weights {
				if gap := math.Abs(service[tenant] - service[other]); gap > largest/float64(min(weights[tenant], weights[other]))+1e-6 {
					t.Fatalf("tenants %d and %d are %v apart", tenant, other, gap)
				}
			}
		}
	})
}

func TestAFloodThatCameFirstWinsOnlyUnderFIFO(t *testing.T) {
	for fifo, want := range map[bool]int{false: 75, true: 0} {
		q := NewQueue[int](Options{FIFO: fifo})
		q.SetWeight("quiet", 3)
		push(t, q, "noisy", 1000, 3)
		push(t, q, "quiet", 100, 3)
		if got := served(q, 100)["quiet"]; got != want {
			t.Errorf("FIFO %v: the quiet tenant got %d of 100 turns, want %d", fifo, got, want)
		}
	}
}

func TestIdlingEarnsNoCredit(t *testing.T) {
	q := NewQueue[int](Options{})
	push(t, q, "idle", 1, 1)
	push(t, q, "busy", 2000, 1)
	served(q, 1000)
	push(t, q, "idle", 100, 1)
	if got := served(q, 100)["idle"]; got > 51 {
		t.Errorf("after idling, a tenant got %d of 100 turns", got)
	}
}

func TestLateChargesCount(t *testing.T) {
	q := NewQueue[int](Options{})
	push(t, q, "costly", 100, 1)
	push(t, q, "cheap", 100, 1)
	q.Charge("costly", 40)
	if got := served(q, 40)["cheap"]; got != 40 {
		t.Errorf("the cheap tenant got %d of the first 40 turns", got)
	}
}

func TestTheClusterGoesFirstAndIsNeverRefused(t *testing.T) {
	q := NewQueue[int](Options{PerTenant: 2})
	push(t, q, "tenant", 2, 1)
	if err := q.Push("tenant", 1, 0); !errors.Is(err, ErrFull) {
		t.Errorf("a third item got %v", err)
	}
	push(t, q, Cluster, 3, 1000)
	if got := served(q, 3)[Cluster]; got != 3 {
		t.Errorf("the cluster got %d of the first 3 turns", got)
	}
}

func TestRemoveKeepsTheOrderOfTheRest(t *testing.T) {
	q := NewQueue[int](Options{})
	push(t, q, "tenant", 4, 1)
	q.Remove("tenant", func(item int) bool { return item == 2 })
	for _, want := range []int{0, 1, 3} {
		if _, got, _ := q.Pop(); got != want {
			t.Errorf("got %d, want %d", got, want)
		}
	}
	if _, _, ok := q.Pop(); ok {
		t.Error("the queue is not empty")
	}
}

func (g *Gate) waiters() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.queue.Len()
}

// takeFree takes a slot without waiting for one.
func takeFree(t *testing.T, g *Gate, tenant string) {
	t.Helper()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if g.Acquire(ended, tenant, 1) != nil {
		t.Fatal("no slot is free")
	}
}

func awaitWaiters(g *Gate, count int) {
	for g.waiters() != count {
		runtime.Gosched()
	}
}

func TestGateHandsSlotsOverFairly(t *testing.T) {
	g, order := NewGate(1, Options{}), make(chan string)
	takeFree(t, g, "noisy")
	for i, tenant := range []string{"noisy", "noisy", "quiet"} {
		go func() {
			if g.Acquire(t.Context(), tenant, 1) == nil {
				order <- tenant
			}
		}()
		awaitWaiters(g, i+1)
	}
	for _, want := range []string{"quiet", "noisy", "noisy"} {
		g.Release()
		if got := <-order; got != want {
			t.Errorf("%s went, want %s", got, want)
		}
	}
}

func TestGivingUpLosesNoSlot(t *testing.T) {
	g := NewGate(1, Options{})
	for range 1000 {
		takeFree(t, g, "holder")
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- g.Acquire(ctx, "waiter", 1) }()
		awaitWaiters(g, 1)
		cancel()
		g.Release()
		if <-result == nil {
			g.Release()
		}
	}
}

func BenchmarkUncontendedGate(b *testing.B) {
	g := NewGate(1, Options{})
	b.ReportAllocs()
	for b.Loop() {
		_ = g.Acquire(b.Context(), "tenant", 1)
		g.Release()
	}
}
