package replica_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func newUpgraded(t *testing.T, log *storetest.Log) *disk {
	d := newDisk(t, log)
	ok(errors.Join(d.Upgrade(), d.Sync()))
	return d
}

// A freeing is a witness that frees nothing, and replicas that collect, lose power and copy from each other at random.
type freeing struct {
	*testing.T
	log      *storetest.Log
	random   *rand.Rand
	witness  *disk
	replicas []*disk
	kept     uint64 // about how many more versions lie above the horizon
}

const hotFile = "hot"

func (f *freeing) grow() {
	var entry storetest.Entry
	switch _, exists := f.log.Versions[f.log.Head()].Files[hotFile]; {
	case f.random.IntN(60) == 0 || !exists:
		entry = f.log.AddFile(hotFile, bytes.Repeat([]byte{byte(f.log.Head())}, []int{0, 500, 70_000}[f.random.IntN(3)]))
	case f.random.IntN(4) == 0:
		entry = f.log.AddEdits(hotFile, 1+f.random.IntN(25))
	default:
		entry = f.log.Add()
	}
	for _, d := range append(f.replicas, f.witness) {
		ok(d.Stage(entry.Pieces()))
	}
	if f.witness.apply(); f.random.IntN(8) == 0 {
		f.log.Horizon = max(f.log.Horizon, f.log.Head()-min(f.log.Head(), f.kept/2+f.random.Uint64N(30+f.kept)))
	}
}

func (d *disk) collectShard(shard uint32) { finish(must(d.NewCollection(shard)).Step) }

// copyInto takes short pages from both other replicas, while all three collect. It may give up at any page.
func (f *freeing) copyInto(i int, shard uint32) {
	d, rebuild := f.replicas[i], f.replicas[i].NewRebuild(shard)
	for done := false; !done && f.random.IntN(40) > 0; {
		if f.random.IntN(3) == 0 {
			f.replicas[f.random.IntN(3)].collectShard(shard)
		}
		peer := f.replicas[(i+1+f.random.IntN(2))%3]
		if f.random.IntN(4) > 0 {
			peer.apply(shard)
		}
		page := must(peer.Copy(rebuild.Request()))
		names, _ := slices.BinarySearchFunc(page.Keys, []byte{0, byte(shard), 'n'}, bytes.Compare)
		if keep := names + 1 + f.random.IntN(25); keep < len(page.Keys) && page.Keys[keep][2] == 'n' {
			page.Keys, page.Values, page.Pieces, page.NextPage = page.Keys[:keep], page.Values[:keep], nil, page.Keys[keep]
		}
		ok(d.Restore(must(peer.Fetch(&pb.Pieces{Pieces: must(rebuild.Missing(page))})).Pieces))
		done, _ = rebuild.Add(page) // a peer that is behind is refused
	}
}

// describe returns all that can be read of a shard at a version, or "" if the replica does not serve that.
func (d *disk) describe(shard uint32, version uint64) string {
	if at := must(d.State(&pb.StateRequest{Shard: shard})); version < at.Horizon || version > at.Version {
		return ""
	}
	w, text := d.log.Versions[version], &bytes.Buffer{}
	fmt.Fprintln(text, must(d.List(&pb.ListRequest{Shard: shard, Version: version, Space: pb.Space_CONTEXT, Content: true})).Entries)
	dirs := map[string]bool{}
	for _, path := range slices.Concat(storetest.Paths, storetest.ImportPaths) {
		dirs[keys.Parent(path)] = true
	}
	for _, dir := range slices.Sorted(maps.Keys(dirs)) {
		if keys.ShardOfPath(keys.Child(dir, "x"), storetest.Shards) != int(shard) {
			continue
		}
		for _, entry := range must(d.List(&pb.ListRequest{Shard: shard, Version: version, Prefix: dir})).Entries {
			if fmt.Fprintln(text, entry); entry.Kind == pb.Entry_FILE {
				text.Write(must(d.Read(&pb.ReadRequest{Path: keys.Child(dir, entry.Name), Version: entry.Version, Length: 1 << 20})).Data)
			}
		}
		var folder filetime.Folder
		for _, entry := range must(d.List(&pb.ListRequest{Shard: shard, Version: version, Prefix: dir, Removed: true})).Entries {
			folder.Add(entry)
		}
		if dir == "" || w.Directories()[dir] {
			stamp, subfolder := folder.Stamp()
			fmt.Fprintln(text, "dated", stamp, subfolder)
		}
	}
	return text.String()
}

func (f *freeing) compare(d *disk, shard uint32) {
	f.Helper()
	at := must(d.State(&pb.StateRequest{Shard: shard}))
	oldest := max(at.Horizon, at.WholeFrom)
	for _, version := range []uint64{oldest, oldest + f.random.Uint64N(at.Version-oldest+1), at.Version} {
		if got, want := d.describe(shard, version), f.witness.describe(shard, version); got != want {
			f.Fatalf("shard %d at version %d, with the horizon at %d, reads\n%.3000q\nand not\n%.3000q", shard, version, at.Horizon, got, want)
		}
	}
}

var freeingSeeds = flag.Uint64("freeing-seeds", 2, "how many seeds TestNoReadCanTellWhatWasFreed tries")

func TestNoReadCanTellWhatWasFreed(t *testing.T) {
	for seed := range *freeingSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			log := storetest.NewLog(seed)
			f := &freeing{T: t, log: log, random: rand.New(rand.NewPCG(seed, 3)), witness: newDisk(t, log)}
			f.witness.ignoresHorizon = true
			f.replicas = []*disk{newUpgraded(t, log), newUpgraded(t, log), newUpgraded(t, log)}
			for step := range 240 {
				f.grow()
				i, shard := f.random.IntN(3), f.random.Uint32N(storetest.Shards)
				if f.random.IntN(2) == 0 {
					shard = uint32(keys.ShardOfPath(hotFile, storetest.Shards))
				}
				d, away := f.replicas[i], i == step/40%3
				switch choice := f.random.IntN(8); {
				case choice < 2 && (!away || step%40 > 25):
					f.copyInto(i, shard)
				case choice == 2:
					ok(errors.Join(d.Checkpoint(), d.FlushMemtable()))
					d.losePower(f.random)
				case !away:
					d.apply(shard)
					d.collectShard(shard)
				}
				f.compare(d, shard)
			}
			for _, d := range f.replicas {
				d.apply()
				if d.tidy(); !slices.EqualFunc(f.witness.audit(), d.audit(), (*pb.AuditRow).EqualVT) || d.Condition().Findings > 0 {
					t.Fatal("the replicas differ")
				}
			}
		})
	}
}

// passHorizon moves the horizon past all that the log has, and collects.
func (d *disk) passHorizon() {
	ok(d.Stage(d.log.AddFile("last", nil).Pieces()))
	d.log.Horizon = d.log.Head()
	ok(d.Stage(d.log.AddFile("last", nil).Pieces()))
	d.apply()
	d.tidy()
	d.tidy()
}

func (d *disk) nameRows() (count int) {
	for shard := range uint32(storetest.Shards) {
		for request := (&pb.CopyRequest{Shard: shard}); request != nil; {
			page := must(d.Copy(request))
			count += len(slices.DeleteFunc(page.Keys, func(key []byte) bool { return key[2] != 'n' }))
			if request.Page = page.NextPage; len(page.NextPage) == 0 {
				request = nil
			}
		}
	}
	return count
}

func TestDeletedNamesAndMergedEditsGoOnceUpgraded(t *testing.T) {
	log := storetest.NewLog(1)
	d := newDisk(t, log)
	ok(d.Stage(log.AddFile("spool/stays", nil).Pieces()))
	for i := range 1500 {
		path := fmt.Sprint([]string{"spool/", "job-"}[i%2], i, "/file"[:5*(i%2)])
		ok(errors.Join(d.Stage(log.AddFile(path, nil).Pieces()), d.Stage(log.AddDeletion(path).Pieces())))
	}
	ok(errors.Join(d.Stage(log.AddFile(hotFile, make([]byte, 150_000)).Pieces()), d.Stage(log.AddEdits(hotFile, 300).Pieces())))
	if d.passHorizon(); d.nameRows() < 2500 {
		t.Fatalf("only %d rows of names are left, though a node of the last release may copy them", d.nameRows())
	}
	ok(d.Upgrade())
	if d.passHorizon(); d.nameRows() > 14 {
		t.Fatalf("%d rows of names are left", d.nameRows())
	}
	shard := uint32(keys.ShardOfPath("spool/x", storetest.Shards))
	names := must(d.List(&pb.ListRequest{Shard: shard, Version: log.Head(), Prefix: "spool", Removed: true})).Entries
	if len(names) != 3 || !names[0].StandsForRemoved || names[1].Name != "1498" || names[0].Version != names[1].Version {
		t.Errorf("the directory has had %v", names)
	}
	ok(d.Sync())
	d.losePower(rand.New(rand.NewPCG(0, 0)))
	got := must(d.Read(&pb.ReadRequest{Path: hotFile, Version: log.Head() - 4, Length: 1 << 20})).Data
	if !bytes.Equal(got, log.Versions[log.Head()].Files[hotFile]) {
		t.Error("the folded file is wrong")
	}
}

func TestARemovalIsStoodForAfterItsNameIsBack(t *testing.T) {
	log := storetest.NewLog(1)
	d := newUpgraded(t, log)
	for _, path := range []string{"gen/a", "gen/b", "gen/c"} {
		ok(d.Stage(log.AddFile(path, nil).Pieces()))
	}
	ok(errors.Join(d.Stage(log.AddDeletion("gen/b").Pieces()), d.Stage(log.AddDeletion("gen/c").Pieces())))
	removedAt := log.Head()
	d.passHorizon()
	ok(d.Stage(log.AddFile("gen/c", nil).Pieces()))
	d.passHorizon()
	list := func() []*pb.Entry {
		shard := uint32(keys.ShardOfPath("gen/a", storetest.Shards))
		return must(d.List(&pb.ListRequest{Shard: shard, Version: log.Head(), Prefix: "gen", Removed: true, Content: true})).Entries
	}
	if names := list(); len(names) != 3 || !names[0].StandsForRemoved || names[0].Version != removedAt {
		t.Errorf("the directory has had %v", names)
	}
	ok(errors.Join(d.Stage(log.AddDeletion("gen/a").Pieces()), d.Stage(log.AddDeletion("gen/c").Pieces())))
	if d.passHorizon(); len(list()) > 0 {
		t.Errorf("a directory that is gone has left %v", list())
	}
}

func TestAnAbridgedReceiptStillAnswers(t *testing.T) {
	log := storetest.NewLog(1)
	d := newUpgraded(t, log)
	receipts := []*api.Receipt{
		{Outcome: api.Committed, Tenant: "a", Summary: "sh -c 'long command'", Message: "text", Fork: 1, Attempts: 3, ConflictAborts: 2, Merged: []string{"x"}},
		{Outcome: api.Aborted, Tenant: "b", Summary: "revert x", Reason: api.ReasonDryRun, ExitCode: 7, DryRun: new(true), ChangesKept: true, Operators: true},
	}
	for i, receipt := range receipts {
		entry := log.AddFile("a", nil)
		end := entry.Batch.Records[0].GetEnd()
		if receipt.Id, end.Receipt = end.Receipt.Id, receipt; i == 0 {
			receipt.Version = end.Head
		}
		ok(d.Stage(entry.Pieces()))
	}
	d.passHorizon()
	peer := &disk{Replica: openOn(vfs.NewMem()), log: log}
	defer peer.Close()
	for shard := range uint32(storetest.Shards) {
		peer.rebuildFrom(d, shard)
	}
	for _, want := range receipts {
		if want.Abridged, want.Message, want.Merged = true, "", nil; want.Outcome == api.Committed {
			want.Summary = "…"
		}
		for _, r := range []*replica.Replica{d.Replica, peer.Replica} {
			end := must(r.Receipt(&pb.ReceiptRequest{Run: want.Id})).End
			if want.Detail = end.Receipt.Detail; !want.EqualVT(end.Receipt) || !end.Collected || want.Detail == "" {
				t.Errorf("the end of %v is %v", want, end)
			}
		}
	}
	if last := must(d.Receipt(&pb.ReceiptRequest{Run: "run-3"})).End; last.Head != log.Horizon || last.Receipt.Abridged {
		t.Errorf("the end at the horizon is %v", last)
	}
}

func TestOnlyTheReceiptOfAnAutomaticApplysOwnSnapshotGoes(t *testing.T) {
	log := storetest.NewLog(1)
	d := newUpgraded(t, log)
	stays := map[*api.Receipt]bool{
		{Id: "snap--1", Bookkeeping: true}: false, {Id: "snap-family-1", Bookkeeping: true}: true, {Id: "snap--2"}: true, {Id: "queue", Bookkeeping: true}: true,
	}
	for receipt := range stays {
		entry := log.AddFile("a", nil)
		receipt.Outcome, entry.Batch.Records[0].GetEnd().Receipt = api.Aborted, receipt
		ok(d.Stage(entry.Pieces()))
	}
	d.passHorizon()
	d.tidy()
	for receipt, want := range stays {
		if end := must(d.Receipt(&pb.ReceiptRequest{Run: receipt.Id})).End; (end != nil) != want {
			t.Errorf("the end of %s is %v", receipt.Id, end)
		}
	}
}

func TestLargeMergedFilesAreWatched(t *testing.T) {
	log := storetest.NewLog(1)
	d := newDisk(t, log)
	ok(errors.Join(d.Stage(log.AddFile(hotFile, make([]byte, 1<<20+100)).Pieces()), d.Stage(log.AddEdits(hotFile, 1).Pieces())))
	d.apply()
	want := map[string]uint64{hotFile: uint64(len(log.Versions[2].Files[hotFile]))}
	for _, when := range []string{"an edit", "a restart"} {
		if got := must(d.LargeMerged()); !maps.Equal(got, want) {
			t.Errorf("after %s they are %v", when, got)
		}
		ok(d.Sync())
		for d.losePower(rand.New(rand.NewPCG(0, 0))); must(d.Warm()); {
			continue
		}
	}
	ok(d.Stage(log.AddFile(hotFile, nil).Pieces()))
	if d.apply(); len(must(d.LargeMerged())) > 0 {
		t.Error("a file that was replaced is still watched")
	}
}

// A peer that has freed nothing sends a deletion. A collection comes before the page with the row that it hides.
func TestARebuildBringsBackNoForgottenName(t *testing.T) {
	log := storetest.NewLog(1)
	d, peer := newUpgraded(t, log), newDisk(t, log)
	peer.ignoresHorizon = true
	ok(errors.Join(d.Stage(log.AddFile("gone/a", nil).Pieces()), d.Stage(log.AddDeletion("gone/a").Pieces())))
	d.passHorizon()
	log.AddFile("z", nil)
	for _, entry := range log.Entries {
		ok(peer.Stage(entry.Pieces()))
	}
	peer.apply()
	shard := uint32(keys.ShardOfPath("gone/a", storetest.Shards))
	rebuild := d.NewRebuild(shard)
	page := must(peer.Copy(rebuild.Request()))
	older := 1 + slices.IndexFunc(page.Keys, func(key []byte) bool { return bytes.Contains(key, []byte("gone\x00a")) })
	page.Keys, page.Values, page.Pieces, page.NextPage = page.Keys[:older], page.Values[:older], nil, page.Keys[older]
	must(rebuild.Add(page))
	d.collectShard(shard)
	if !must(rebuild.Add(must(peer.Copy(rebuild.Request())))) {
		t.Fatal("the rebuild has not ended")
	}
	if got := must(d.List(&pb.ListRequest{Shard: shard, Version: log.Head(), Prefix: "gone"})).Entries; len(got) > 0 {
		t.Errorf("the directory has %v", got)
	}
}

// The pass takes several steps over the name's older rows.
func TestADeletionOutlastsWhatItHides(t *testing.T) {
	log := storetest.NewLog(1)
	d := newUpgraded(t, log)
	for _, entry := range []storetest.Entry{log.AddFile("a", nil), log.AddEdits("a", 2500), log.AddFile("0", nil), log.AddDeletion("a"), log.AddDeletion("0")} {
		ok(d.Stage(entry.Pieces()))
	}
	log.Horizon = log.Head()
	ok(d.Stage(log.AddFile("z", nil).Pieces()))
	d.apply()
	shard := uint32(keys.ShardOfPath("a", storetest.Shards))
	for collection, done := must(d.NewCollection(shard)), false; !done; {
		done = must(collection.Step())
		if got := must(d.List(&pb.ListRequest{Shard: shard, Version: log.Head(), Content: true})).Entries; len(got) != 1 {
			t.Fatalf("the directory has %v", got)
		}
	}
}

func TestACopyStepsBackToAFoldThatIsMadeMeanwhile(t *testing.T) {
	log := storetest.NewLog(1)
	d, peer := newDisk(t, log), newUpgraded(t, log)
	ok(errors.Join(peer.Stage(log.AddFile(hotFile, []byte("base")).Pieces()), peer.Stage(log.AddEdits(hotFile, 40).Pieces())))
	log.Horizon = log.Head()
	ok(peer.Stage(log.AddEdits(hotFile, 1).Pieces()))
	peer.apply()
	shard := uint32(keys.ShardOfPath(hotFile, storetest.Shards))
	rebuild := d.NewRebuild(shard)
	page := must(peer.Copy(rebuild.Request()))
	cut := 10 + slices.IndexFunc(page.Keys, func(key []byte) bool { return key[2] == 'n' })
	page.Keys, page.Values, page.Pieces, page.NextPage = page.Keys[:cut], page.Values[:cut], nil, page.Keys[cut]
	must(rebuild.Add(page))
	peer.collectShard(shard)
	must(rebuild.Add(must(peer.Copy(rebuild.Request()))))
	got := must(d.Read(&pb.ReadRequest{Path: hotFile, Version: log.Head(), Length: 1 << 20})).Data
	if !bytes.Equal(got, log.Versions[log.Head()].Files[hotFile]) {
		t.Errorf("the copy has %q", got)
	}
}

func TestARebuildBuriesWhatWasDeletedMeanwhile(t *testing.T) {
	log := storetest.NewLog(1)
	away, peer := newUpgraded(t, log), newUpgraded(t, log)
	pieces := log.AddFile("gone/a", make([]byte, 1000)).Pieces()
	ok(errors.Join(away.Stage(pieces), peer.Stage(pieces)))
	away.apply()
	ok(peer.Stage(log.AddDeletion("gone/a").Pieces()))
	peer.passHorizon()
	for shard := range uint32(storetest.Shards) {
		away.rebuildFrom(peer, shard)
	}
	ok(away.FlushMemtable())
	away.losePower(rand.New(rand.NewPCG(0, 0)))
	shard := uint32(keys.ShardOfPath("gone/a", storetest.Shards))
	if got := must(away.List(&pb.ListRequest{Shard: shard, Version: log.Head(), Prefix: "gone"})).Entries; len(got) > 0 {
		t.Errorf("the directory has %v", got)
	}
}
