package reservation

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkWakingInTurn makes many waiters ready at once. Each wakes one more when it is taken.
func BenchmarkWakingInTurn(b *testing.B) {
	for _, count := range []int{100, 10_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			table, owners := NewTable(), []*Owner{}
			for _, serial := range rand.Perm(2 * count) {
				owners = append(owners, &Owner{Serial: uint64(serial), wait: &wait{}})
			}
			for b.Loop() {
				for _, o := range owners[:count] {
					table.wake(o)
				}
				for next := count; table.Ready() != nil; next++ {
					if next < len(owners) {
						table.wake(owners[next])
					}
				}
			}
		})
	}
}
