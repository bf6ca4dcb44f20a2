package replica_test

import (
	"math/rand/v2"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
)

func TestDataKeepsTheLastReleasesFormatUntilItIsUpgraded(t *testing.T) {
	log, random := storetest.NewLog(1), rand.New(rand.NewPCG(1, 1))
	d := newDisk(t, log)
	for _, step := range []struct {
		upgrade bool
		want    uint32
	}{{false, 2}, {true, 3}, {false, 3}} {
		if step.upgrade {
			ok(d.Upgrade())
		}
		for range 20 {
			ok(d.Stage(log.Add().Pieces()))
		}
		d.apply()
		ok(d.Sync())
		if d.losePower(random); d.SavedFormat() != step.want {
			t.Fatalf("the format is %d, not %d", d.SavedFormat(), step.want)
		}
		for version := range log.Head() + 1 {
			d.checkFiles(t, version)
		}
	}
}
