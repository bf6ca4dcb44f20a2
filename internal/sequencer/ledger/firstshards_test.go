package ledger

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func TestFirstShardsAreEvenAndSeldomTogether(t *testing.T) {
	var stores []string
	for len(stores) < 40 {
		stores = append(stores, fmt.Sprint(len(stores)))
		for _, count := range []int{1, 12, len(stores), 4 * len(stores)} {
			load, sets := map[string]int{}, map[string]int{}
			for _, shard := range firstShards(count, stores) {
				replicas := slices.Compact(slices.Sorted(slices.Values(shard.Replicas)))
				if len(replicas) != min(replicaCount, len(stores)) {
					t.Fatalf("of %d stores, a shard is on %v", len(stores), shard.Replicas)
				}
				for _, name := range replicas {
					load[name]++
				}
				sets[fmt.Sprint(replicas)]++
			}
			if most := slices.Max(slices.Collect(maps.Values(load))); most > (replicaCount*count+len(stores)-1)/len(stores) {
				t.Errorf("one of %d stores has %d of %d shards", len(stores), most, count)
			}
			if most := slices.Max(slices.Collect(maps.Values(sets))); len(stores) >= 12 && most > 3 {
				t.Errorf("three of %d stores have the only copies of %d of %d shards", len(stores), most, count)
			}
		}
	}
}
