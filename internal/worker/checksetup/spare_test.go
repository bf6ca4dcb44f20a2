package checksetup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestACheckFindsItsCopyMadeAndUntouched(t *testing.T) {
	f := newFixture(t)
	copies := func() []string {
		f.must(f.keeper.Caches.Maintain(time.Now()))
		found, _ := filepath.Glob(f.keeper.Caches.Checks + "/*")
		return found
	}
	for round := range 5 {
		step := f.step("red", "make", "a")
		step.Limit, step.Run = 0, func(_ []string, cache string) (time.Duration, error) {
			f.runs.Add(1)
			return 0, os.WriteFile(cache+"/large", make([]byte, leastSpareBytes), 0o600)
		}
		before := copies()
		result, err := f.keeper.Prepare(t.Context(), step)
		if err != nil {
			t.Fatal(err)
		}
		if info, err := os.Stat(result.Cache + "/large"); err != nil || info.Size() != leastSpareBytes || f.runs.Load() != 1 {
			t.Fatalf("after %d steps, check %d found %v, %v", f.runs.Load(), round, info, err)
		}
		if wasMade := slices.Contains(before, result.Cache); wasMade != (round >= 2) {
			t.Errorf("that the copy for check %d was made ahead is %v", round, wasMade)
		}
		f.must(os.Truncate(result.Cache+"/large", 1))
		result.Release(0)
		step.Checkout.Branch().Close()
		if s := f.keeper.kept["red"][0].spare; s != nil {
			<-s.done
		}
	}
	f.keeper.FitIn(0)
	for deadline := time.Now().Add(time.Minute); len(copies()) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the dropped result has left", copies())
		}
	}
}

func TestNoSpareTakesMoreThanItsPartOfTheRoom(t *testing.T) {
	const limit = 2 * leastSpareBytes * roomPerSpare
	f := newFixture(t)
	for range 2 {
		step := f.step("red", "make", "a")
		step.Limit, step.Run = limit, func(_ []string, cache string) (time.Duration, error) {
			return 0, errors.Join(os.WriteFile(cache+"/holes", make([]byte, leastSpareBytes), 0o600), os.Truncate(cache+"/holes", limit/4))
		}
		result, err := f.keeper.Prepare(t.Context(), step)
		f.must(err)
		result.Release(0)
	}
	if spare := f.keeper.kept["red"][0].takeSpare(t.Context()); spare != "" {
		t.Error("it has made", spare)
	}
}
