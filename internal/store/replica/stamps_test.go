package replica_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/store/replica"
)

func TestAShardAppliesOnlyTheLogThatItHasFollowed(t *testing.T) {
	log := storetest.NewLog(1)
	d := newDisk(t, log)
	log.AddFile("f", nil).Batch.Stamp = 11
	d.apply()
	ok(d.Sync())
	d.losePower(rand.New(rand.NewPCG(1, 1)))
	next := log.AddFile("g", nil).Batch
	next.PreviousStamp, next.Stamp = 21, 22
	_, err := d.Apply(d.feed(0))
	if at := d.Progress()[0]; !errors.Is(err, replica.ErrDiverged) || !at.Diverged || at.AppliedVersion != 1 {
		t.Fatalf("another log's batch gave %v, and left it at %v", err, at)
	}
	next.PreviousStamp, next.Stamp = 11, 12
	d.apply()
	if at := d.Progress()[0]; at.Diverged || at.Stamp != 12 {
		t.Errorf("its own log's batch left it at %v", at)
	}
}

func TestAShardIsCopiedOnlyFromAPeerWithItsLog(t *testing.T) {
	follow := func(stamps ...uint64) *disk {
		log := storetest.NewLog(1)
		d := newDisk(t, log)
		for _, stamp := range stamps {
			log.AddFile(fmt.Sprint(stamp), nil).Batch.Stamp = stamp
		}
		d.apply()
		return d
	}
	peer := follow(101, 202, 303, 304)
	follow(101, 202).rebuildFrom(peer, 0)
	other := follow(101, 902)
	rebuild := other.NewRebuild(0)
	if _, err := rebuild.Add(must(peer.Copy(rebuild.Request()))); !errors.Is(err, replica.ErrDiverged) || !other.HasDiverged(0) {
		t.Errorf("a copy over another log's rows gave %v", err)
	}
}
