package sim

import (
	"fmt"
	"testing"
)

func TestNothingInUseIsCollected(t *testing.T) {
	for i := range max(1, *seeds/15) {
		seed := (*firstSeed+i)*storyCycle + storyCycle - 4 // which has no story
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := Run(Options{Seed: seed, RetainOne: true}); err != nil {
				t.Error(err)
			}
		})
	}
}
