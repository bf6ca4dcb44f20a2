package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/branchyard/branchyard/internal/base/disk/disktest"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func must[T any](value T, err error) T {
	ok(err)
	return value
}

func ok(err error) {
	if err != nil {
		panic(err)
	}
}

// A disk is a replica on a file system that can lose power.
type disk struct {
	*replica.Replica
	fs  *vfs.MemFS
	log *storetest.Log

	ignoresHorizon bool
}

func openOn(fs vfs.FS) *replica.Replica {
	r := must(replica.Open(fs, "/store", replica.Options{Shards: storetest.Shards, MemoryBytes: 2 << 20, SegmentBytes: 16 << 10}))
	for shard := range uint32(storetest.Shards) {
		ok(r.Hold(shard))
	}
	return r
}

func newDisk(t *testing.T, log *storetest.Log) *disk {
	d := &disk{fs: vfs.NewCrashableMem(), log: log}
	d.Replica = openOn(d.fs)
	t.Cleanup(func() { ok(d.Close()) })
	return d
}

func (d *disk) losePower(random *rand.Rand) {
	d.fs = d.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(2) * 50, RNG: random})
	ok(d.Close())
	d.Replica = openOn(d.fs)
}

// feed returns the rest of the log for some shards.
func (d *disk) feed(shards ...uint32) *replica.Feed {
	request := &pb.FeedRequest{FromIndex: uint64(len(d.log.Entries)) + 1, Shards: shards}
	for _, shard := range shards {
		request.FromIndex = min(request.FromIndex, d.Progress()[shard].AppliedIndex+1)
	}
	set, reply := must(logfeed.NewSet(storetest.Shards, shards)), &pb.FeedReply{ThroughIndex: uint64(len(d.log.Entries))}
	for index := request.FromIndex; index <= reply.ThroughIndex; index++ {
		batch := d.log.Entries[index-1].Batch
		if d.ignoresHorizon {
			batch = batch.CloneVT()
			batch.Horizon = 0
		}
		reply.Entries = append(reply.Entries, &pb.FeedEntry{Index: index, Batch: must(set.Cut(must(batch.MarshalVT())))})
	}
	return must(replica.NewFeed(request, reply))
}

func (d *disk) apply(shards ...uint32) {
	if len(shards) == 0 {
		shards = []uint32{0, 1, 2, 3}
	}
	if missing := must(d.Apply(d.feed(shards...))); len(missing) > 0 {
		panic(fmt.Sprint("pieces that were staged are missing: ", missing))
	}
}

func finish(step func() (bool, error)) {
	for !must(step()) {
		continue
	}
}

func (d *disk) tidy() {
	for shard := range uint32(storetest.Shards) {
		finish(must(d.NewCollection(shard)).Step)
	}
	ok(d.Checkpoint())
	finish(d.NewScrub(true).Step)
}

func (d *disk) rebuildFrom(peer *disk, shard uint32) {
	rebuild := d.NewRebuild(shard)
	finish(func() (bool, error) {
		page := must(peer.Copy(rebuild.Request()))
		ok(d.Restore(must(peer.Fetch(&pb.Pieces{Pieces: must(rebuild.Missing(page))})).Pieces))
		return rebuild.Add(page)
	})
}

// audit returns all that the replica holds from the horizon on.
func (d *disk) audit() (rows []*pb.AuditRow) {
	for shard := range uint32(storetest.Shards) {
		for request := (&pb.AuditRequest{Shard: shard, Base: d.log.Horizon, Version: d.log.Head()}); request != nil; {
			reply := must(d.Audit(request))
			if rows, request.Page = append(rows, reply.Rows...), reply.NextPage; len(request.Page) == 0 {
				request = nil
			}
		}
	}
	return rows
}

func (d *disk) checkFiles(t *testing.T, version uint64) {
	t.Helper()
	paths := slices.Concat(storetest.Paths, storetest.ImportPaths)
	for i, encoded := range must(d.Lookup(&pb.LookupRequest{Version: version, Names: paths, Content: true})).Entries {
		entry := &pb.Entry{}
		if ok(entry.UnmarshalVT(encoded)); entry.Kind == pb.Entry_FILE && !entry.HasContent {
			entry.Content = must(d.Read(&pb.ReadRequest{Path: paths[i], Version: entry.Version, Length: 1 << 20})).Data
		}
		if want, exists := d.log.Versions[version].Files[paths[i]]; exists != (entry.Kind == pb.Entry_FILE) || !bytes.Equal(entry.Content, want) {
			t.Fatalf("%q is wrong at version %d", paths[i], version)
		}
	}
}

func (d *disk) bodyBytes() (total int64) {
	for _, name := range must(d.fs.List("/store/bodies")) {
		total += must(d.fs.Stat("/store/bodies/" + name)).Size()
	}
	return total
}

// One replica applies each entry at once. The other applies shards apart and in bunches,
// loses power, collects garbage and copies shards from the first. They must end up holding the same.
func TestAnyScheduleGivesTheSameRows(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			log, random := storetest.NewLog(seed), rand.New(rand.NewPCG(seed, 1))
			steady, troubled := newDisk(t, log), newDisk(t, log)
			for range 200 {
				if random.IntN(40) == 0 {
					log.Horizon = max(log.Horizon, log.Head()*3/4)
				}
				pieces := log.Add().Pieces()
				ok(errors.Join(steady.Stage(pieces), troubled.Stage(pieces)))
				steady.apply()
				steady.checkFiles(t, log.Head())
				switch shard := random.Uint32N(storetest.Shards); random.IntN(12) {
				case 0:
					durable := troubled.Progress()
					troubled.losePower(random)
					for i, now := range troubled.Progress() {
						if now.AppliedIndex < durable[i].DurableIndex {
							t.Fatalf("shard %d went back to %d from the durable index %d", i, now.AppliedIndex, durable[i].DurableIndex)
						}
					}
				case 1, 2:
					ok(troubled.Sync())
				case 3:
					troubled.tidy()
				case 4:
					steady.tidy()
					troubled.rebuildFrom(steady, shard)
				case 5:
					troubled.apply()
					troubled.checkFiles(t, log.Horizon+random.Uint64N(log.Head()-log.Horizon+1))
				case 8:
					for must(troubled.Warm()) && must(steady.Warm()) {
						continue
					}
				case 6, 7:
					troubled.apply(shard)
				}
			}
			troubled.apply()
			if !slices.EqualFunc(steady.audit(), troubled.audit(), (*pb.AuditRow).EqualVT) || troubled.Condition().Findings > 0 {
				t.Fatal("the replicas differ")
			}
		})
	}
}

// The pages of one rebuild come from two peers in turn, which go on applying and collect at different times.
func TestARebuildTakesEachPageFromAnyPeer(t *testing.T) {
	for seed := range uint64(8) {
		log, random := storetest.NewLog(seed), rand.New(rand.NewPCG(seed, 2))
		peers, empty := []*disk{newDisk(t, log), newDisk(t, log)}, newDisk(t, log)
		grow := func() {
			pieces := log.Add().Pieces()
			for _, d := range append(peers, empty) {
				ok(d.Stage(pieces))
			}
			peers[0].apply()
			peers[1].apply()
		}
		for range 60 {
			grow()
		}
		for shard := range uint32(storetest.Shards) {
			rebuild, start := empty.NewRebuild(shard), log.Head()
			for done := false; !done; grow() {
				peer := peers[random.IntN(2)]
				if random.IntN(3) == 0 {
					log.Horizon = min(start, log.Horizon+random.Uint64N(20))
					peer.tidy()
				}
				page := must(peer.Copy(rebuild.Request()))
				if keep := 1 + random.IntN(len(page.Keys)+80); keep < len(page.Keys) {
					page.Keys, page.Values, page.Pieces, page.NextPage = page.Keys[:keep], page.Values[:keep], nil, page.Keys[keep]
				}
				ok(empty.Restore(must(peer.Fetch(&pb.Pieces{Pieces: must(rebuild.Missing(page))})).Pieces))
				done = must(rebuild.Add(page))
			}
		}
		empty.apply()
		if !slices.EqualFunc(peers[0].audit(), empty.audit(), (*pb.AuditRow).EqualVT) || len(empty.Damaged()) > 0 {
			t.Fatalf("seed %d: the replicas differ", seed)
		}
	}
}

// This rests on Pebble writing a new manifest at every start, which it does not promise.
func TestWhatARestartCallsDurableSurvivesPowerLoss(t *testing.T) {
	fs, log := disktest.New(), storetest.NewLog(1)
	ok(openOn(fs).Close())
	d := &disk{Replica: openOn(fs), log: log}
	ok(d.Stage(log.Add().Pieces()))
	d.apply()
	// The process dies between writing the manifest and hearing that it is synced.
	fs.FailSyncs("MANIFEST", nil)
	ok(errors.Join(d.Sync(), d.Close()))
	fs.FailSyncs("", nil)
	restarted := openOn(fs)
	survivor := openOn(fs.AfterPowerLoss())
	if told, kept := restarted.Progress()[0].DurableIndex, survivor.Progress()[0].AppliedIndex; told != 1 || kept != 1 {
		t.Errorf("a restart called index %d durable, and a power loss left %d", told, kept)
	}
	ok(errors.Join(restarted.Close(), survivor.Close()))
}

func TestReplicaStopsBeforeAMissingBody(t *testing.T) {
	log := storetest.NewLog(1)
	d := newDisk(t, log)
	log.AddFile("a", []byte("inline"))
	staged := log.AddFile("z", make([]byte, 3<<19)).Pieces()
	ok(d.Stage(log.Entries[0].Pieces()))
	feed := d.feed(0, 1, 2, 3)
	if missing := must(d.Apply(feed)); len(missing) != len(staged) {
		t.Fatalf("%d pieces are missing, not %d", len(missing), len(staged))
	}
	d.checkFiles(t, 1)
	if _, err := d.Lookup(&pb.LookupRequest{Version: 2, Names: []string{"a"}}); !errors.Is(err, replica.ErrBehind) {
		t.Fatalf("a read past the position ended with %v", err)
	}
	ok(d.Stage(staged))
	if missing := must(d.Apply(feed)); len(missing) > 0 || d.Progress()[0].AppliedVersion != 2 {
		t.Fatalf("the replica is at %v and lacks %v", d.Progress(), missing)
	}
}

func TestALookupOfNoNamesWaitsToTellOfChangesUpToItsVersion(t *testing.T) {
	log := storetest.NewLog(1)
	d := newDisk(t, log)
	log.AddFile("a", []byte("inline"))
	ok(d.Stage(log.Entries[0].Pieces()))
	request := &pb.LookupRequest{Version: 1, ChangesAfter: make([]uint64, storetest.Shards)}
	if _, err := d.Lookup(request); !errors.Is(err, replica.ErrBehind) {
		t.Fatalf("ahead of the replica, it ended with %v", err)
	}
	must(d.Apply(d.feed(0, 1, 2, 3)))
	if changes := must(d.Lookup(request)).Changes; changes.Through[0] != 1 {
		t.Fatalf("it tells of %v", changes)
	}
}

func TestSpaceComesBack(t *testing.T) {
	log := storetest.NewLog(2)
	d := newDisk(t, log)
	for range 100 {
		ok(d.Stage(log.AddFile("a", make([]byte, 10_000)).Pieces()))
		ok(d.Stage([]*pb.Piece{{Serial: log.Head(), Ordinal: 1 << 30, Data: make([]byte, 20_000)}}))
	}
	settle := func() int64 {
		d.apply()
		ok(errors.Join(d.Sync(), d.Sync()))
		d.tidy()
		return d.bodyBytes()
	}
	if size := settle(); size < 1_000_000 || size > 1_200_000 {
		t.Fatalf("100 versions of 10,000 bytes take %d once unused bodies are gone", size)
	}
	d.checkFiles(t, 1)
	log.Horizon = log.Head()
	ok(d.Stage(log.AddFile("z", nil).Pieces()))
	if size := settle(); size > 100_000 {
		t.Fatalf("one version of 10,000 bytes takes %d", size)
	}
	d.losePower(rand.New(rand.NewPCG(0, 0)))
	if d.checkFiles(t, log.Horizon); d.Condition().Suspect {
		t.Fatal("segments that were deleted on purpose count as missing")
	}
}

func TestScrubFindsDamageThatNobodyReads(t *testing.T) {
	log := storetest.NewLog(3)
	d, peer := newDisk(t, log), newDisk(t, log)
	pieces := log.AddFile("a", bytes.Repeat([]byte("x"), 1000)).Pieces()
	for _, each := range []*disk{d, peer} {
		ok(each.Stage(pieces))
		each.apply()
	}
	must(d.fs.UnsafeGetFileDataBuffer("/store/bodies/0000000001.segment"))[500]++
	finish(d.NewScrub(true).Step)
	damaged := d.Damaged()
	if _, err := d.Read(&pb.ReadRequest{Path: "a", Version: 1, Length: 1}); len(damaged) != 1 || !errors.Is(err, replica.ErrDamagedBody) {
		t.Fatalf("the scrub found %v, and a read ended with %v", damaged, err)
	}
	ok(d.Restore(must(peer.Fetch(&pb.Pieces{Pieces: damaged})).Pieces))
	if d.checkFiles(t, 1); len(d.Damaged()) > 0 {
		t.Fatal("the piece is still listed as damaged")
	}
}

func TestScrubFindsDamagedRows(t *testing.T) {
	log := storetest.NewLog(4)
	d := newDisk(t, log)
	for range 50 {
		ok(d.Stage(log.Add().Pieces()))
	}
	d.apply()
	ok(errors.Join(d.Sync(), d.Close()))
	for _, name := range must(d.fs.List("/store/rows")) {
		if strings.HasSuffix(name, ".sst") {
			data := must(d.fs.UnsafeGetFileDataBuffer("/store/rows/" + name))
			data[len(data)/3]++
		}
	}
	r, err := replica.Open(d.fs, "/store", replica.Options{Shards: storetest.Shards})
	if d.Replica = r; errors.Is(err, replica.ErrDamagedRows) {
		d.Replica = openOn(vfs.NewMem())
		return
	}
	for scrub, done := d.NewScrub(true), false; !done && err == nil; {
		done, err = scrub.Step()
	}
	if err == nil || !d.Broken() {
		t.Fatalf("the scrub ended with %v", err)
	}
}

func TestFailedSyncIsNotAcknowledged(t *testing.T) {
	var failing atomic.Bool
	log := storetest.NewLog(5)
	d := &disk{fs: vfs.NewCrashableMem(), log: log}
	d.Replica = openOn(errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})))
	defer func() { ok(d.Close()) }()
	pieces := log.AddFile("a", make([]byte, 1000)).Pieces()
	failing.Store(true)
	if err := d.Stage(pieces); err == nil || len(must(d.Apply(d.feed(0, 1, 2, 3)))) != len(pieces) {
		t.Fatal("pieces count as staged though their sync failed")
	}
	failing.Store(false)
	ok(d.Stage(pieces))
	d.losePower(rand.New(rand.NewPCG(0, 0)))
	d.apply()
	d.checkFiles(t, 1)
}

func TestCheckpointsServeTheSameContent(t *testing.T) {
	log := storetest.NewLog(6)
	d := newDisk(t, log)
	ok(errors.Join(d.Stage(log.AddFile("hot", make([]byte, 100_000)).Pieces()), d.Stage(log.AddEdits("hot", 700).Pieces())))
	d.apply()
	ok(errors.Join(d.Checkpoint(), d.Sync()))
	d.losePower(rand.New(rand.NewPCG(0, 0)))
	for _, version := range []uint64{701, 300, 257, 256, 513, 2, 600} {
		d.checkFiles(t, version)
	}
	log.Horizon = 600
	ok(d.Stage(log.AddEdits("hot", 1).Pieces()))
	d.apply()
	d.tidy()
	ok(d.Sync())
	d.losePower(rand.New(rand.NewPCG(0, 0)))
	d.checkFiles(t, 600)
}

// Taking on a shard is not synced, so after power loss the store may not know of it until it hears from a leader.
func TestStagedPiecesOutliveAForgottenShard(t *testing.T) {
	log := storetest.NewLog(7)
	d := newDisk(t, log)
	pieces := log.AddFile("a", make([]byte, 1000)).Pieces()
	ok(d.Stage(pieces))
	d.fs = d.fs.CrashClone(vfs.CrashCloneCfg{})
	ok(d.Close())
	d.Replica = must(replica.Open(d.fs, "/store", replica.Options{Shards: storetest.Shards}))
	ok(errors.Join(d.Sync(), d.Sync(), d.Sync()))
	d.losePower(rand.New(rand.NewPCG(0, 0)))
	d.apply()
	d.checkFiles(t, 1)
}

func TestDropForgetsStagedPieces(t *testing.T) {
	d := newDisk(t, nil)
	pieces := []*pb.Piece{{Serial: 1, Data: []byte("indexed")}, {Serial: 2, Data: []byte("in memory")}}
	ok(errors.Join(d.Stage(pieces[:1]), d.Sync(), d.Sync(), d.Stage(pieces[1:]), d.Drop(0), d.Sync(), d.Sync()))
	if left := must(d.Fetch(&pb.Pieces{Pieces: pieces})).Pieces; len(left) > 0 {
		t.Fatalf("the store still has %v", left)
	}
}
