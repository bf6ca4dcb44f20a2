package cache

import (
	"math/rand/v2"
	"testing"
)

// The model learns of evictions only from the callback, so it also checks that none goes unreported.
func TestTableAgreesWithAMap(t *testing.T) {
	type item struct {
		hash   uint64
		weight uint32
		step   int
	}
	for seed := range uint64(20) {
		random, model, capacity := rand.New(rand.NewPCG(seed, 0)), map[uint64]item{}, 20+100*int64(seed)
		table := NewTable(capacity, random.Uint64(), func(gone item) { delete(model, gone.hash) })
		for step := range 5000 {
			switch hash := random.Uint64N(500); random.IntN(8) {
			case 0:
				table.Delete(hash)
				delete(model, hash)
			case 1, 2, 3:
				put := item{hash, 1 + random.Uint32N(20), step}
				table.Put(hash, put, put.weight)
				model[hash] = put
			default:
				if got, found := table.Get(hash); got != model[hash] || found != (got.weight != 0) {
					t.Fatalf("seed %d, step %d: got %v, want %v", seed, step, got, model[hash])
				}
			}
			if table.weight > capacity || table.count != len(model) {
				t.Fatalf("seed %d, step %d: %d items weigh %d, and the model has %d", seed, step, table.count, table.weight, len(model))
			}
		}
	}
}

func TestTableKeepsWhatIsUsed(t *testing.T) {
	const popular = 100
	table, misses := NewTable[int](1000, 1, nil), 0
	for i := range uint64(100_000) {
		table.Put(popular+i, 0, 1)
		if _, found := table.Get(i % popular); !found {
			misses++
			table.Put(i%popular, 0, 1)
		}
	}
	if misses > 2*popular {
		t.Errorf("items in use were missing %d times", misses)
	}
}
