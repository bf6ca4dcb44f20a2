package replica_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// newPeer gives short pages, and the current state first whatever its history.
func newPeer(t *testing.T, log *storetest.Log) *disk {
	d := &disk{fs: vfs.NewCrashableMem(), log: log}
	d.Replica = must(replica.Open(d.fs, "/store", replica.Options{Shards: storetest.Shards, MemoryBytes: 2 << 20, CopyBytes: 1500, LongHistory: 1}))
	t.Cleanup(func() { ok(d.Close()) })
	for shard := range uint32(storetest.Shards) {
		ok(d.Hold(shard))
	}
	ok(d.Upgrade())
	return d
}

// checkPartial wants a shard to claim nothing that needs its older history.
func (d *disk) checkPartial(t *testing.T, shard uint32) {
	t.Helper()
	at := must(d.State(&pb.StateRequest{Shard: shard}))
	ok(d.Sync())
	_, copying := d.Copy(&pb.CopyRequest{Shard: shard})
	_, collecting := d.NewCollection(shard)
	refusals := []error{copying, collecting}
	if at.Horizon < at.WholeFrom {
		_, err := d.List(&pb.ListRequest{Shard: shard, Version: at.WholeFrom - 1})
		refusals = append(refusals, err)
	}
	if keys.ShardOfPath("hot", storetest.Shards) == int(shard) {
		_, err := d.Versions(&pb.VersionsRequest{Path: "hot", Version: at.Version})
		refusals = append(refusals, err)
	}
	if durable := d.Progress()[shard].DurableIndex; durable > 0 || slices.ContainsFunc(refusals, func(err error) bool { return !errors.Is(err, replica.ErrPartial) }) {
		t.Fatalf("a partial shard is durable to %d, and answers %v", durable, refusals)
	}
}

// checkKeptFiles reads the files of the oldest kept version, which may have been written long before it.
func (d *disk) checkKeptFiles(t *testing.T, whole *disk) {
	t.Helper()
	for i, encoded := range must(whole.Lookup(&pb.LookupRequest{Version: d.log.Horizon, Names: storetest.Paths})).Entries {
		file := &pb.Entry{}
		if ok(file.UnmarshalVT(encoded)); file.Kind != pb.Entry_FILE {
			continue
		}
		if _, err := d.Read(&pb.ReadRequest{Path: storetest.Paths[i], Version: file.Version, Length: 1}); err != nil && !errors.Is(err, replica.ErrPartial) {
			t.Errorf("%q, which version %d has, gives %v", storetest.Paths[i], d.log.Horizon, err)
		}
	}
}

func TestAnEmptyReplicaServesTheCurrentStateBeforeItHasTheHistory(t *testing.T) {
	for seed := range uint64(3) {
		log, random := storetest.NewLog(seed), rand.New(rand.NewPCG(seed, 4))
		peers, d := []*disk{newPeer(t, log), newPeer(t, log)}, newDisk(t, log)
		ok(d.Upgrade())
		staging, ceiling := peers, uint64(0) // of the horizon
		grow := func() {
			if random.IntN(10) == 0 {
				log.Horizon = min(ceiling, log.Horizon+random.Uint64N(60))
			}
			pieces := log.Add().Pieces()
			if _, exists := log.Versions[log.Head()].Files["hot"]; exists && random.IntN(12) == 0 { // enough for a fold
				pieces = append(pieces, log.AddEdits("hot", 20).Pieces()...)
			}
			for _, to := range staging {
				ok(to.Stage(pieces))
			}
			peers[0].apply()
			if peers[1].apply(); random.IntN(15) == 0 {
				peers[random.IntN(2)].tidy()
			}
		}
		for range 100 {
			grow()
			ceiling = log.Head() * (seed % 3) / 3
		}
		staging = append(slices.Clone(peers), d)
		for shard := range uint32(storetest.Shards) {
			for first, done := d.NewRebuild(shard), false; !done; {
				peer := peers[random.IntN(2)]
				page := must(peer.Copy(first.Request()))
				ok(d.Restore(must(peer.Fetch(&pb.Pieces{Pieces: must(first.Missing(page))})).Pieces))
				if done = must(first.Add(page)); random.IntN(5) == 0 {
					grow()
				}
			}
			d.checkPartial(t, shard)
		}
		d.apply()
		d.checkKeptFiles(t, peers[0])
		if seed%3 == 0 && d.bodyBytes() > peers[0].bodyBytes()*3/4 {
			t.Errorf("seed %d: the first pass took %d bytes of %d", seed, d.bodyBytes(), peers[0].bodyBytes())
		}
		d.losePower(random)
		for shard := range uint32(storetest.Shards) {
			for second := d.NewBackfill(shard); !second.Outdated(); {
				if random.IntN(4) == 0 {
					ceiling = max(ceiling, log.Head()*(seed%3)/2)
					grow()
					d.apply()
					d.checkFiles(t, log.Head())
					d.checkPartial(t, shard)
				}
				peer := peers[random.IntN(2)]
				page := must(peer.Copy(second.Request()))
				ok(d.Restore(must(peer.Fetch(&pb.Pieces{Pieces: must(second.Missing(page))})).Pieces))
				must(second.Add(page))
			}
		}
		d.apply()
		for range 2 {
			if !slices.EqualFunc(peers[0].audit(), d.audit(), (*pb.AuditRow).EqualVT) || len(d.Damaged()) > 0 {
				t.Fatalf("seed %d: the replicas differ", seed)
			}
			d.tidy()
		}
		if ok(d.Sync()); d.Progress()[0].DurableIndex != uint64(len(log.Entries)) {
			t.Errorf("seed %d: a whole shard reports %v", seed, d.Progress()[0])
		}
	}
}
