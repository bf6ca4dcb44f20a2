package replica_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const sharedSize = 70_000

func randomBody(seed byte) []byte {
	body := make([]byte, sharedSize)
	must(rand.NewChaCha8([32]byte{seed}).Read(body))
	return body
}

func TestEqualBodiesTakeTheSpaceOfOne(t *testing.T) {
	log := storetest.NewLog(1)
	d := newDisk(t, log)
	for round := range 3 {
		for _, path := range storetest.Paths {
			ok(d.Stage(log.AddFile(path, randomBody(1)).Pieces()))
		}
		d.apply()
		if d.checkFiles(t, log.Head()); d.bodyBytes() > sharedSize*11/10 {
			t.Fatalf("in round %d they take %d bytes", round, d.bodyBytes())
		}
		log.Horizon = log.Head()
		d.restart()
		d.tidy()
	}
}

func TestDamageToSharedBytesIsMendedForEveryOwner(t *testing.T) {
	log := storetest.NewLog(1)
	d, peer := newDisk(t, log), newDisk(t, log)
	add := func(path string) {
		pieces := log.AddFile(path, randomBody(1)).Pieces()
		ok(errors.Join(d.Stage(pieces), peer.Stage(pieces)))
		d.apply()
		peer.apply()
	}
	add(storetest.Paths[0])
	add(storetest.Paths[1])
	must(d.fs.UnsafeGetFileDataBuffer("/store/bodies/0000000001.segment"))[500]++
	add(storetest.Paths[2])
	if finish(d.NewScrub(true).Step); len(d.Damaged()) != 2 {
		t.Fatalf("the scrub found %v, want the two that were written before the damage", d.Damaged())
	}
	ok(d.Restore(must(peer.Fetch(&pb.Pieces{Pieces: d.Damaged()})).Pieces))
	d.checkFiles(t, log.Head())
}

// A few bodies come and go under many names, between the steps of scrubs and power losses.
func TestNoScrubTakesBytesThatALinkNeeds(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			log, random := storetest.NewLog(seed), rand.New(rand.NewPCG(seed, 3))
			d := newDisk(t, log)
			scrub := d.NewScrub(false)
			for range 300 {
				switch random.IntN(12) {
				case 0, 1, 2:
					log.Horizon = log.Head()
					ok(d.Stage(log.AddFile(storetest.Paths[random.IntN(2)], randomBody(byte(random.IntN(6)))).Pieces()))
				case 3, 4:
					d.apply()
					d.checkFiles(t, log.Head())
					for shard := range uint32(storetest.Shards) {
						finish(must(d.NewCollection(shard)).Step)
					}
				case 5, 6:
					ok(errors.Join(d.Sync(), d.Sync()))
				case 7:
					if random.IntN(4) == 0 {
						d.losePower(random)
						scrub = d.NewScrub(true)
					}
				default:
					for range random.IntN(12) {
						if must(scrub.Step()) {
							scrub = d.NewScrub(random.IntN(2) == 0)
						}
					}
				}
			}
			d.apply()
			if d.checkFiles(t, log.Head()); d.Condition().Findings > 0 {
				t.Fatalf("the store found damage: %+v", d.Condition())
			}
		})
	}
}

func TestAQuietStoreGivesBackItsLastSegment(t *testing.T) {
	log := storetest.NewLog(1)
	d := newDisk(t, log)
	ok(d.Stage(log.AddFile("a", make([]byte, 1000)).Pieces()))
	ok(d.Stage([]*pb.Piece{{Serial: log.Head(), Ordinal: 1 << 30, Data: make([]byte, 10_000)}}))
	d.apply()
	ok(errors.Join(d.Sync(), d.Sync()))
	if d.tidy(); d.bodyBytes() > 2000 {
		t.Fatalf("1,000 bytes take %d", d.bodyBytes())
	}
	d.losePower(rand.New(rand.NewPCG(0, 0)))
	if d.checkFiles(t, 1); d.Condition().Suspect {
		t.Fatal("the segment counts as missing")
	}
}

func TestAStagedLinkKeepsItsTargetAcrossARestart(t *testing.T) {
	log := storetest.NewLog(1)
	d := newDisk(t, log)
	ok(d.Stage([]*pb.Piece{{Serial: 1, Ordinal: 1 << 30, Data: randomBody(1)}}))
	ok(d.Stage(log.AddFile("z", make([]byte, 1000)).Pieces()))
	d.apply()
	ok(errors.Join(d.Sync(), d.Sync()))
	ok(d.Stage(log.AddFile("a", randomBody(1)).Pieces()))
	d.losePower(rand.New(rand.NewPCG(0, 0)))
	d.tidy()
	d.apply()
	d.checkFiles(t, log.Head())
}

// A store that copies a shard gets each of its distinct bodies once, whichever shard has the bytes here.
func TestAShardsSizeIsThatOfItsCopy(t *testing.T) {
	log := storetest.NewLog(1)
	d, shards := newDisk(t, log), map[uint32]bool{}
	for i := range 24 {
		pieces := log.AddFile(fmt.Sprintf("d%d/file", i), randomBody(1)).Pieces()
		ok(d.Stage(pieces))
		shards[pieces[0].Shard] = true
	}
	d.apply()
	scrub := d.NewScrub(false)
	finish(scrub.Step)
	sizes := scrub.Use().Shards
	for shard := range shards {
		if size := sizes[shard]; size < sharedSize || size >= 2*sharedSize {
			t.Errorf("shard %d of %d has %d bytes, want about %d", shard, len(shards), size, sharedSize)
		}
	}
}
