package archive

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/gateway/archivefeed"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var seeds = flag.Uint64("seeds", 4, "how many histories to archive")

const historyID = "0123456789abcdef"

// memory is a bucket.
type memory struct {
	mutex   sync.Mutex
	objects map[string][]byte
}

func (m *memory) String() string { return "memory:" }

func (m *memory) Put(_ context.Context, name string, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.objects[name] = data
	return nil
}

func (m *memory) Delete(_ context.Context, name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.objects, name)
	return nil
}

func (m *memory) Get(_ context.Context, name string) ([]byte, error) {
	if data, found := m.clone().objects[name]; found {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (m *memory) List(_ context.Context, folder string) (names []string, _ error) {
	for name := range m.clone().objects {
		if rest, inside := strings.CutPrefix(name, folder); inside {
			names = append(names, strings.SplitAfter(rest, "/")[0])
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), nil
}

func (m *memory) clone() *memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &memory{objects: maps.Clone(m.objects)}
}

// mortal is the bucket of an archiver that dies at one of its writes, before or after that takes effect.
type mortal struct {
	*memory
	mutex sync.Mutex
	left  int // halves of a write
	die   context.CancelFunc
}

func (m *mortal) write(do func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.left > 0 {
		_ = do()
	}
	if m.left -= 2; m.left < 0 {
		m.die()
		return context.Canceled
	}
	return nil
}

func (m *mortal) Put(ctx context.Context, name string, data []byte) error {
	return m.write(func() error { return m.memory.Put(ctx, name, data) })
}

func (m *mortal) Delete(ctx context.Context, name string) error {
	return m.write(func() error { return m.memory.Delete(ctx, name) })
}

// A world is real stores with a random history, and stands in for their gateway and leader.
type world struct {
	*storetest.Cluster
	t      *testing.T
	bucket *memory

	mutex     sync.Mutex
	random    *rand.Rand
	ends      []loggedEnd
	inBatch   map[uint64]bool
	confirmed *uint64
	// withdrawals counts the notes of a loss.
	withdrawals int
	// freed is where `retain` has gone past the archive's hold.
	freed uint64
	// still keeps commits from landing during the archivers' calls.
	still bool
}

type loggedEnd struct {
	*pb.End
	mark
}

func newWorld(t *testing.T, seed uint64) *world {
	return &world{
		Cluster: storetest.NewCluster(t, seed), t: t, bucket: &memory{objects: map[string][]byte{}},
		random: rand.New(rand.NewPCG(seed, 1)), inBatch: map[uint64]bool{},
	}
}

func (w *world) pick(n int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.random.IntN(n)
}

// grow adds entries. The commits of some share a check.
func (w *world) grow(entries int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for range entries {
		entry, shared := w.Log.Add(), w.random.IntN(2) == 0
		for _, record := range entry.Batch.Records {
			if end := record.GetEnd(); end != nil {
				if shared && end.Commit != nil {
					end.Receipt.CheckedVersion, w.inBatch[end.Head] = entry.Batch.Head, end.Head < entry.Batch.Head
				}
				w.ends = append(w.ends, loggedEnd{end, mark{end.Head, uint64(len(w.Log.Entries))}})
			}
		}
		w.Publish(entry)
	}
}

func (w *world) growMeanwhile() {
	if !w.still {
		w.grow(w.pick(2))
	}
}

func (w *world) head() *pb.ArchivePosition {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	config := &pb.Config{Shards: make([]*pb.Shard, storetest.Shards)}
	return &pb.ArchivePosition{Version: w.Log.Head(), Index: uint64(len(w.Log.Entries)), Ledger: &pb.LedgerSnapshot{
		Head: w.Log.Head(), NextSerial: 1 << 20, Config: config, Marks: &pb.Marks{Horizon: w.Log.Horizon},
	}}
}

// answer breaks off one try in four, as a gateway that is killed does.
func (w *world) answer(sink client.ArchiveSink, needs uint64, read func(*archivefeed.Feed) error) error {
	broken := errors.New("the gateway was killed")
	for {
		sink.Begin()
		left := w.pick(40)
		if left >= 10 {
			left = -1
		}
		feed := &archivefeed.Feed{Stores: w.Client, Versions: uint64(1 + w.pick(12)), Bytes: 1 << 20, Send: func(record *pb.ArchiveRecord) error {
			if left--; left == -1 {
				return broken
			}
			return sink.Add(must(record.MarshalVT()))
		}}
		w.mutex.Lock()
		err, freed := storeapi.ErrCollected, w.freed
		if w.mutex.Unlock(); needs >= freed {
			err = read(feed)
		}
		if err = feed.Answer(err); errors.Is(err, archivefeed.ErrDiverged) {
			return fmt.Errorf("%w: %w", client.ErrInvalid, err)
		} else if !errors.Is(err, broken) {
			return err
		}
	}
}

func (w *world) NoteArchive(ctx context.Context, note *api.ArchiveNote, sink client.ArchiveSink) error {
	if w.mutex.Lock(); note.Confirmed != nil && (w.confirmed == nil || *w.confirmed < *note.Confirmed) {
		w.confirmed = note.Confirmed
	}
	if note.Lost {
		w.withdrawals++
	}
	w.mutex.Unlock()
	head := w.head()
	return w.answer(sink, head.Version, func(f *archivefeed.Feed) error { return f.Position(ctx, head) })
}

func (w *world) ReadArchiveLog(ctx context.Context, request *api.ArchiveLogRequest, sink client.ArchiveSink) error {
	head := w.head()
	w.growMeanwhile() // so the stores give runs from past its index
	return w.answer(sink, request.After, func(f *archivefeed.Feed) error { return f.Log(ctx, request, head) })
}

func (w *world) ReadArchivePage(ctx context.Context, request *api.ArchivePageRequest, sink client.ArchiveSink) error {
	w.growMeanwhile()
	return w.answer(sink, request.Version, func(f *archivefeed.Feed) error { return f.Page(ctx, request) })
}

func (w *world) HoldVersion(context.Context, uint64) {}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// archive runs an archiver until it has made so many halves of a write, or has confirmed a version.
func (w *world) archive(history string, halves int, enough uint64) error {
	ctx, die := context.WithCancel(w.Context)
	defer die()
	a := NewArchiver(w, history, &mortal{memory: w.bucket, left: halves, die: die}, func(event Event) {
		if event.Kind == "confirmed" && event.Version >= enough {
			die()
		} else if event.Kind == "lost" {
			w.t.Errorf("a false alarm: %s", event.Detail)
		}
	})
	a.Period, a.Linger, a.BaseBytes, a.PartBytes = time.Millisecond, 0, 0, 1<<(10+w.pick(10))
	if err := a.Run(ctx); ctx.Err() == nil || w.Context.Err() != nil {
		return err
	}
	return nil
}

func (w *world) catchUp() {
	w.t.Helper()
	if err := w.archive(historyID, 1<<30, w.head().Version); err != nil {
		w.t.Fatal(err)
	}
}

// check restores a plan, and wants exactly the prefix: every row that the stores have, and no receipt from after it.
func (w *world) check(plan *Plan) {
	w.t.Helper()
	files := vfs.NewMem()
	state, err := plan.Restore(w.Context, files, "restored")
	if err != nil {
		w.t.Fatalf("version %d: %v", plan.Version, err)
	} else if state.Head() != plan.Version+1 || w.inBatch[plan.Version] {
		w.t.Fatalf("the plan is for version %d, and the ledger at %d; inside a batch: %v", plan.Version, state.Head(), w.inBatch[plan.Version])
	}
	r := must(replica.Open(files, "restored", replica.Options{Shards: storetest.Shards, MemoryBytes: 16 << 20}))
	defer r.Close()
	for _, path := range slices.Concat(storetest.Paths, storetest.ImportPaths) {
		want, exists := w.Log.Versions[plan.Version].Files[path]
		if got := readFile(r, path, plan.Version+1); exists != (got != nil) || !bytes.Equal(got.GetData(), want) {
			w.t.Fatalf("%q differs at version %d", path, plan.Version)
		}
	}
	source := w.Peers.To(w.Config().Nodes[0].Address)
	for shard := uint32(0); shard < storetest.Shards && plan.Version >= w.Log.Horizon; shard++ { // or the stores may have freed it
		request := &pb.AuditRequest{Shard: shard, Base: w.Log.Horizon, Version: plan.Version}
		want := audit(request, func(request *pb.AuditRequest) (reply *pb.AuditReply, err error) {
			for reply == nil && w.Context.Err() == nil && storeapi.Final(err) == nil { // the store may be behind
				reply, err = storeapi.Audit.Call(w.Context, source, request)
			}
			return reply, err
		})
		if got := audit(request, r.Audit); !got.EqualVT(want) {
			w.t.Fatalf("shard %d at version %d has\n%v\nand the stores\n%v", shard, plan.Version, got, want)
		}
	}
	for _, end := range w.ends {
		got := must(r.Receipt(&pb.ReceiptRequest{Run: end.Receipt.Id})).End
		switch owed := end.Head <= plan.Version && !markOf(plan.last).before(end.mark); {
		case end.Head > plan.Version && got != nil:
			w.t.Fatalf("version %d has the receipt of a run that ended at %d", plan.Version, end.Head)
		case owed && !got.GetReceipt().EqualVT(end.Receipt):
			w.t.Fatalf("version %d has %v for the receipt %v", plan.Version, got, end.Receipt)
		}
	}
}

// readFile returns nil if there is none.
func readFile(r *replica.Replica, path string, version uint64) *pb.ReadReply {
	entry := &pb.Entry{}
	if err := entry.UnmarshalVT(must(r.Lookup(&pb.LookupRequest{Version: version, Names: []string{path}})).Entries[0]); err != nil || entry.Kind != pb.Entry_FILE {
		return nil
	}
	whole := &pb.ReadReply{}
	for uint64(len(whole.Data)) < entry.Size {
		request := &pb.ReadRequest{Path: path, Version: entry.Version, Offset: uint64(len(whole.Data)), Length: storeapi.PageSize}
		whole.Data = append(whole.Data, must(r.Read(request)).Data...)
	}
	return whole
}

func audit(request *pb.AuditRequest, ask func(*pb.AuditRequest) (*pb.AuditReply, error)) *pb.AuditReply {
	all := &pb.AuditReply{}
	for request = request.CloneVT(); ; {
		reply := must(ask(request))
		if all.Rows, request.Page = append(all.Rows, reply.Rows...), reply.NextPage; len(request.Page) == 0 {
			return all
		}
	}
}

// checkConfirmed wants a restore to have all that the cluster was told of.
func (w *world) checkConfirmed() {
	w.t.Helper()
	if w.confirmed == nil {
		return
	}
	plan, err := NewPlan(w.Context, w.bucket, "", nil)
	if err != nil || plan.Version < *w.confirmed {
		w.t.Fatalf("version %d was confirmed, and a restore gets %+v: %v", *w.confirmed, plan, err)
	}
	w.check(plan)
}

// checkHarmed removes or damages one object. A restore must do without it, or name it and a version that it then gives.
func (w *world) checkHarmed() (refused bool) {
	w.t.Helper()
	harmed := w.bucket.clone()
	names := slices.Sorted(maps.Keys(harmed.objects))
	name, other := names[len(names)-1-w.pick(1+w.pick(len(names)))], names[w.pick(len(names))]
	switch data := bytes.Clone(harmed.objects[name]); w.pick(4) {
	case 0:
		delete(harmed.objects, name)
	case 1:
		harmed.objects[name] = data[:w.pick(len(data))]
	case 2:
		harmed.objects[name] = harmed.objects[other]
	default:
		data[w.pick(len(data))] ^= 1 << w.pick(8)
		harmed.objects[name] = data
	}
	plan, err := NewPlan(w.Context, harmed, "", nil)
	if incomplete, refused := errors.AsType[*IncompleteError](err); refused {
		// Of a segment that is gone, only the stretch that no other one covers is known.
		if _, stays := harmed.objects[name]; !isDamage(err) || stays && !strings.Contains(err.Error(), name) {
			w.t.Fatalf("%s was harmed, and the restore says: %v", name, err)
		} else if incomplete.Newest != nil {
			w.check(must(NewPlan(w.Context, harmed, "", incomplete.Newest)))
		}
		return true
	} else if err != nil || plan.Version < *w.confirmed {
		w.t.Fatalf("%s was harmed, version %d was confirmed, and a restore gets %+v: %v", name, *w.confirmed, plan, err)
	}
	w.check(plan)
	return false
}

func TestARestoreIsExactlyAPrefixWithAllThatWasConfirmed(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			for range 8 {
				w.grow(w.pick(8))
				if w.pick(8) == 0 {
					w.freed = w.Log.Head()
				} else if w.pick(4) == 0 && w.confirmed != nil {
					w.Log.Horizon = max(w.Log.Horizon, *w.confirmed/4)
				}
				var archivers sync.WaitGroup
				for range 1 + w.pick(2) {
					archivers.Go(func() {
						if err := w.archive(historyID, w.pick(60), 1<<60); err != nil {
							t.Error(err)
						}
					})
				}
				archivers.Wait()
				w.checkConfirmed()
			}
			w.catchUp()
			w.checkConfirmed()
			for range 6 {
				w.checkHarmed()
				w.checkAt(uint64(w.pick(int(*w.confirmed))))
			}
		})
	}
}

// checkAt lets only a version be refused that lies in a batch, before the first base or where `retain` overtook the archive.
func (w *world) checkAt(version uint64) {
	w.t.Helper()
	bases := must(newShelf(w.bucket, historyID).listBases(w.Context))
	switch plan, err := NewPlan(w.Context, w.bucket, "", &version); {
	case err == nil && plan.Version == version:
		w.check(plan)
	case err != nil && w.inBatch[version] && strings.Contains(err.Error(), "inside a batch"):
		lower, upper := version, version
		for w.inBatch[lower] {
			lower--
		}
		for w.inBatch[upper] {
			upper++
		}
		if want := fmt.Sprintf("--at %d or --at %d", lower, upper); !strings.HasSuffix(err.Error(), want) {
			w.t.Fatalf("%v: want %s", err, want)
		}
	case err == nil || w.freed == 0 && version >= bases[0].to.version:
		w.t.Fatalf("version %d: %+v, %v", version, plan, err)
	}
}

func TestEachMissingObjectIsNamed(t *testing.T) {
	w := newWorld(t, 1)
	w.grow(20)
	w.catchUp()
	whole, named := must(NewPlan(w.Context, w.bucket, "", nil)), 0
	for name := range w.bucket.objects {
		harmed := w.bucket.clone()
		delete(harmed.objects, name)
		plan, err := NewPlan(w.Context, harmed, "", nil)
		if err == nil && plan.Version < whole.Version || err != nil && !strings.Contains(err.Error(), name+" is missing") {
			t.Errorf("without %s: %+v, %v", name, plan, err)
		} else if err != nil {
			named++
		}
	}
	if named < storetest.Shards+2 {
		t.Errorf("only %d objects were needed", named)
	}
}

func TestAnArchiverMendsADamagedArchive(t *testing.T) {
	w := newWorld(t, 2)
	for range 4 {
		w.grow(10)
		w.catchUp()
		plan := must(NewPlan(w.Context, w.bucket, "", nil))
		if needed := plan.base.baseName(); len(plan.segments) == 0 || w.pick(3) == 0 {
			w.bucket.objects[plan.path(needed)] = nil
		} else {
			delete(w.bucket.objects, plan.path(plan.segments[w.pick(len(plan.segments))].segmentName()))
		}
		w.grow(3)
		w.catchUp()
		w.checkConfirmed()
	}
}

func TestABaseEndsThoughNoArchiverLivesToWriteHalfOfIt(t *testing.T) {
	w := newWorld(t, 5)
	w.grow(20)
	w.still = true
	for lives := 0; w.confirmed == nil; lives++ {
		if err := w.archive(historyID, 2*storetest.Shards, 0); err != nil || lives == 1000 {
			t.Fatalf("after %d lives: %v", lives, err)
		}
		w.grow(1)
	}
	w.checkConfirmed()
}

func TestAnotherClusterAddsNothing(t *testing.T) {
	w := newWorld(t, 3)
	w.grow(5)
	w.catchUp()
	before := w.bucket.clone()
	for _, entries := range []int{0, 60} {
		other := newWorld(t, 4)
		other.bucket = w.bucket
		other.grow(entries)
		// One whose disks were all emptied has the same id.
		for history, want := range map[string]string{"fedcba9876543210": "holds the history " + historyID, historyID: "does not have the archive's last commit"} {
			if err := other.archive(history, 1<<30, 0); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s after %d entries: %v", history, entries, err)
			}
		}
	}
	if !maps.EqualFunc(before.objects, w.bucket.objects, bytes.Equal) {
		t.Error("the archive has changed")
	}
}
