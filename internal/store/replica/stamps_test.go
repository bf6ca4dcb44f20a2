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

// afterTerms returns a replica that has applied one commit in each of some terms. The one numbered odd is of another log.
func afterTerms(t *testing.T, terms, odd uint64) *disk {
	d := newDisk(t, storetest.NewLog(1))
	for term := uint64(1); term <= terms; term++ {
		entry := d.log.AddFile(fmt.Sprint(term), nil)
		if entry.Batch.Stamp = 1000 * term; term == odd {
			entry.Batch.Stamp += 500
		}
		ok(d.Stage(entry.Pieces()))
	}
	d.apply()
	return d
}

func TestACopyIsCheckedHoweverManyTermsWereMissed(t *testing.T) {
	peer := afterTerms(t, 1, 0)
	peer.rebuildFrom(afterTerms(t, 70, 0), 0)
	ok(peer.Sync())
	peer.losePower(rand.New(rand.NewPCG(1, 1)))
	for _, terms := range []uint64{1, 2, 37, 38, 39, 69} {
		afterTerms(t, terms, 0).rebuildFrom(peer, 0)
		rebuild := afterTerms(t, terms, terms).NewRebuild(0)
		if _, err := rebuild.Add(must(peer.Copy(rebuild.Request()))); !errors.Is(err, replica.ErrDiverged) {
			t.Errorf("a copy over %d terms, the last of another log, gave %v", terms, err)
		}
	}
}

func TestACopyTakesAllItsPagesFromOneLog(t *testing.T) {
	joiner := afterTerms(t, 1, 0)
	rebuild := joiner.NewRebuild(0)
	first := must(afterTerms(t, 3, 0).Copy(rebuild.Request()))
	first.Keys, first.Values, first.NextPage = nil, nil, first.Keys[0]
	must(rebuild.Add(first))
	for _, terms := range []uint64{3, 70} {
		if _, err := rebuild.Add(must(afterTerms(t, terms, 3).Copy(rebuild.Request()))); err == nil || joiner.HasDiverged(0) {
			t.Errorf("a page from another log of %d terms gave %v", terms, err)
		}
	}
}

func TestAShardThatHasDivergedIsNotCopied(t *testing.T) {
	d := afterTerms(t, 2, 2)
	d.log.AddFile("f", nil).Batch.PreviousStamp = 2000
	_, _ = d.Apply(d.feed(0))
	if _, err := d.Copy(afterTerms(t, 1, 0).NewRebuild(0).Request()); !errors.Is(err, replica.ErrDiverged) {
		t.Errorf("asking it for a page gave %v", err)
	}
}
