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

func TestAnAgeKeepsItsVersionsAndFreesTheRest(t *testing.T) {
	abridged := 0
	for i := range max(2, *seeds/30) {
		result, err := Run(Options{Seed: (*firstSeed+i)*storyCycle + storyCycle - 4, RetainOne: true, ByAge: true})
		if abridged += result.Events[Abridged]; err != nil {
			t.Error(i, err)
		}
	}
	if abridged == 0 {
		t.Error("no receipt was abridged")
	}
}
