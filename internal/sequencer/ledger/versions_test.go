package ledger

import (
	"maps"
	"math"
	"math/rand/v2"
	"testing"
)

func TestACopyOfATableIsUnchangedAndItsBucketsAreRebuiltGradually(t *testing.T) {
	const keys = 400_000
	table, want, random, version := &versionTable{}, map[uint64]uint64{}, rand.New(rand.NewPCG(1, 2)), uint64(0)
	write := func(count int) {
		for range count {
			key := random.Uint64N(keys)
			version++
			table.set(key, version)
			want[key] = version
		}
	}
	write(keys)
	for _, writes := range []int{5000, 5000, 100_000} {
		frozen, then := table.frozen(), maps.Clone(want)
		write(writes)
		rebuilt := 0
		for _, b := range table.buckets {
			if !b.shared {
				rebuilt++
			}
		}
		if few := rebuilt < len(table.buckets)/4; few != (writes == 5000) {
			t.Errorf("%d writes rebuilt %d buckets", writes, rebuilt)
		}
		for key := range uint64(keys) {
			if got := table.changedAfter(key, 0); got != want[key] {
				t.Fatalf("key %d changed at %d, not %d", key, got, want[key])
			}
		}
		copied := map[uint64]uint64{}
		for _, s := range frozen.sorted() {
			copied[s.key] = s.version
		}
		same(t, maps.Equal(copied, then), true)
	}
}

// A run that ends is at the greatest position until its batch is sealed.
func TestAForgottenPositionDoesNotUncoverAnEarlierOne(t *testing.T) {
	const count = 50_000
	table := &versionTable{}
	for key := range uint64(count) {
		table.set(key, 1)
	}
	table.frozen()
	for key := range uint64(count / 50) {
		table.set(key, math.MaxUint64)
		table.set(key, 2)
	}
	table.forgotten = 2
	same(t, len(table.sorted()), 0)
}
