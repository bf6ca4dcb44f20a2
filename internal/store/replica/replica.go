package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Files are no smaller or larger than these amounts of Options.SpareBytes make them.
const leastSpare, mostSpare = 1 << 20, 256 << 20

var (
	// ErrBehind means that the replica has not reached the version or index yet.
	ErrBehind = errors.New("this replica is behind")
	// ErrNotHeld means that the shard is not on this store.
	ErrNotHeld = errors.New("this store does not hold the shard")
	// ErrDamagedBody means that a piece is missing or fails its checksum. It is then listed by Damaged.
	ErrDamagedBody = errors.New("this replica's copy of a body is damaged")
	// ErrDamagedRows means that the folder must be set aside and the shards rebuilt.
	ErrDamagedRows = errors.New("the store's rows are damaged")
)

// A BehindError is an ErrBehind that names the shard.
type BehindError struct{ Shard uint32 }

func (BehindError) Error() string { return ErrBehind.Error() }
func (BehindError) Unwrap() error { return ErrBehind }

// Options configures a replica. A zero size means its default.
type Options struct {
	// Shards is the number of shards in the cluster.
	Shards int
	// MachineBytes is the memory that the process may use, by which the caches and write buffers are sized.
	MachineBytes int64
	// MemoryBytes, if set, is about how much they may hold together on a small machine.
	MemoryBytes int64
	// SpareBytes is the room that a full disk has left. Freeing space takes some, so on a small disk files are made to fit it.
	SpareBytes int64
	// SegmentBytes is the size at which a segment is closed.
	SegmentBytes uint32
	// CopyBytes is about the size of a page that a peer copies.
	CopyBytes int
	// LongHistory is how many versions a shard may keep and still be copied in one pass.
	LongHistory uint64
	// Seed keeps the layout of the caches from those who choose names.
	Seed uint64
	// Incarnation is the replica's first. It must be random, and new each time.
	Incarnation uint64
	// Log may be nil.
	Log *slog.Logger
}

// A Replica is one store's data.
type Replica struct {
	db       *pebble.DB
	segments *segments
	shards   []*shard
	staged   staged
	damage   damage
	merged   merged
	listings listings
	broken   atomic.Bool // Pebble found damage

	incarnation atomic.Uint64
	format      atomic.Uint32 // the one that is saved

	copyBytes              int
	longHistory            uint64
	deferLimit             int64 // bytes, for each shard
	nameBytes, filterBytes int64 // for all the shards that the store holds
	filterWords            int64 // guarded by writing: the most for each shard

	caching   sync.Mutex     // the mutex of every shard's currents; no other is taken under it
	appending sync.Mutex     // held from writing pieces until staged knows of them; never with writing, which commits must not wait for
	writing   sync.Mutex     // held by whoever writes rows
	indexed   location       // guarded by writing: as in StoreState
	dirty     bool           // guarded by writing: there is something for Sync to do
	changing  []changeList   // guarded by writing: for each shard, the paths that the batch in hand changes
	listed    []rowList      // guarded by writing: for each shard, the rows that the batch in hand will defer
	unlisted  []shardDir     // guarded by caching: those whose rosters Warm should load
	pending   pendingImports // guarded by writing
	ahead     ahead          // guarded by writing
}

// A position is a ShardState, in one tenure. A tenure lasts from taking a shard on until dropping it.
type position struct {
	index, version, horizon, oldestLive, collected, stamp, tenure uint64

	wholeFrom uint64 // zero unless the shard is partial

	terms []*pb.StampedTerm // never changed in place
}

// sameTenure reports whether the shard has been held ever since an earlier position. Whatever reads or writes its
// rows in more than one step must ask, since those of a shard that came back are not the ones that it began with.
func (p *position) sameTenure(earlier *position) bool {
	return p != nil && earlier != nil && p.tenure == earlier.tenure
}

func (p position) state(shard uint32) *pb.ShardState {
	return &pb.ShardState{
		Shard: shard, Index: p.index, Version: p.version, Horizon: p.horizon, OldestLiveSerial: p.oldestLive, Collected: p.collected,
		Stamp: p.stamp, Terms: p.terms, WholeFrom: p.wholeFrom,
	}
}

func positionOf(s *pb.ShardState) position {
	return position{
		index: s.Index, version: s.Version, horizon: s.Horizon, oldestLive: s.OldestLiveSerial, collected: s.Collected,
		stamp: s.Stamp, terms: s.Terms, wholeFrom: s.WholeFrom,
	}
}

// A shard is what memory holds of one shard. Only the holder of Replica.writing changes its position.
type shard struct {
	number uint32
	// at is nil unless the store holds the shard. It changes together with currents.
	at atomic.Pointer[position]
	// settled is a position up to which Pebble has every row. It is the one that is saved.
	settled atomic.Pointer[position]
	durable atomic.Uint64
	// deleted is about how many bytes of rows have been, since the last Compact.
	deleted atomic.Uint64
	// divergedAt is a position that the next batch did not follow.
	divergedAt atomic.Pointer[position]
	drops      uint64 // guarded by Replica.writing
	nextCopied []byte // likewise: the key at which the last rebuild goes on

	deferred deferred
	receipts receipts
	currents *currents
	changed  changeLog
	cold     []byte // the key from which Warm goes on, or nil

	mutex     sync.Mutex
	published map[uint64]uint64 // tableImports; guarded by mutex
}

// Open opens or creates a replica in dir.
func Open(fs vfs.FS, dir string, options Options) (*Replica, error) {
	budget := budgetFor(options)
	memory, spare := budget.working, min(max(cmp.Or(options.SpareBytes, mostSpare), leastSpare), mostSpare)
	r := &Replica{staged: newStaged(), damage: damage{pieces: map[pieceID]location{}}, merged: newMerged(memory / 4)}
	r.copyBytes, r.longHistory = cmp.Or(options.CopyBytes, storeapi.PageSize), cmp.Or(options.LongHistory, longHistory)
	r.incarnation.Store(options.Incarnation)
	r.nameBytes, r.filterBytes = budget.names, budget.filters
	r.deferLimit, r.listed = memory/32/int64(options.Shards), make([]rowList, options.Shards)
	r.listings.recent = cache.New[listingKey, keptListing](memory / 16)
	r.pending = newPendingImports(memory)
	r.changing = make([]changeList, options.Shards)
	for number := range uint32(options.Shards) {
		r.shards = append(r.shards, &shard{number: number, published: map[uint64]uint64{}, currents: newCurrents(&r.caching, 0, options.Seed)})
		r.shards[number].deleted.Store(anyAmount)
	}
	rows, bodies := fs.PathJoin(dir, "rows"), fs.PathJoin(dir, "bodies")
	err := cmp.Or(disk.MakeDir(fs, dir), disk.MakeDir(fs, rows), disk.MakeDir(fs, bodies))
	if err != nil {
		return nil, err
	}
	if r.segments, err = openSegments(fs, bodies, cmp.Or(options.SegmentBytes, uint32(spare))); err != nil {
		return nil, err
	}
	if r.db, err = pebble.Open(rows, r.pebbleOptions(fs, budget, spare, cmp.Or(options.Log, slog.New(slog.DiscardHandler)))); err != nil {
		// The system's refusals pass. Anything else is about what the files hold, or a file that is gone.
		if errno := syscall.Errno(0); !errors.As(err, &errno) || errno == syscall.ENOENT {
			err = fmt.Errorf("%w: %w", ErrDamagedRows, err)
		}
		return nil, errors.Join(err, r.segments.close())
	}
	if err := r.load(); err != nil {
		if r.Broken() {
			err = fmt.Errorf("%w: %w", ErrDamagedRows, err)
		}
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Replica) load() error {
	state := &pb.StoreState{Format: sharedFormat, ShardCount: uint32(len(r.shards))}
	if _, err := r.getMessage(stateKey, state); err != nil {
		return err
	}
	if err := r.adoptFormat(state.Format); err != nil {
		return err
	}
	if int(state.ShardCount) != len(r.shards) {
		return fmt.Errorf("the store's data is split into %d shards, and the cluster has %d", state.ShardCount, len(r.shards))
	}
	for _, saved := range state.Shards {
		s, at := r.shards[saved.Shard], positionOf(saved)
		s.at.Store(&at)
		s.settled.Store(&at)
		s.forget(0)
		s.durable.Store(at.durableIndex())
		if err := r.loadImports(s); err != nil {
			return err
		}
	}
	r.divideMemory()
	r.indexed = location{segment: state.IndexedSegment, offset: state.IndexedOffset}
	r.staged.oldEnd, r.staged.youngEnd = r.indexed, r.indexed
	if err := r.segments.recover(r.indexed, r.staged.add); err != nil {
		return err
	}
	short, err := r.checkSizes()
	if short || state.Damaged {
		r.damage.findings++
	}
	return err
}

func (r *Replica) loadImports(s *shard) error {
	return r.scanPrefix(tableKey(s.number, tableImports), nil, func(key, value []byte) (bool, error) {
		s.publish(binary.BigEndian.Uint64(key[tablePrefix:]), binary.BigEndian.Uint64(value))
		return true, nil
	})
}

// Close releases the files. Whatever was applied since the last Sync may be lost.
func (r *Replica) Close() error { return errors.Join(r.db.Close(), r.segments.close()) }

// Broken reports whether damaged rows were found. None was served.
func (r *Replica) Broken() bool { return r.broken.Load() }

// Incarnation names the replica's promise to keep what it has staged. It changes whenever some of that may be gone,
// which voids every earlier proof once the leader has heard. Read it before Stage, and after Progress.
func (r *Replica) Incarnation() uint64 { return r.incarnation.Load() }

// Progress returns the position of each shard that the store holds.
func (r *Replica) Progress() []*pb.ShardProgress {
	var all []*pb.ShardProgress
	for _, s := range r.shards {
		if at := s.at.Load(); at != nil {
			all = append(all, &pb.ShardProgress{
				Shard: s.number, AppliedIndex: at.index, AppliedVersion: at.version, DurableIndex: s.durable.Load(),
				Stamp: at.stamp, Diverged: s.hasDiverged(at),
			})
		}
	}
	return all
}

// Hold makes the store hold a shard, from index 0 if it did not before.
func (r *Replica) Hold(number uint32) error {
	if r.shards[number].at.Load() != nil {
		return nil
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	s := r.shards[number]
	r.move(s, cmp.Or(s.at.Load(), &position{tenure: s.drops}), nil)
	r.divideMemory()
	return nil
}

// divideMemory gives each shard that the store holds an equal part. The caller holds writing.
func (r *Replica) divideMemory() {
	held := int64(max(1, len(r.Progress())))
	r.filterWords = r.filterBytes / 8 / held
	r.caching.Lock()
	defer r.caching.Unlock()
	for _, s := range r.shards {
		s.currents.table.SetCapacity(r.nameBytes / held)
	}
}

// Drop deletes a shard that has moved away. Its bodies go when their segments are next compacted.
func (r *Replica) Drop(number uint32) error {
	s := r.shards[number]
	s.deferred.settling.Lock()
	defer s.deferred.settling.Unlock()
	r.writing.Lock()
	defer r.writing.Unlock()
	at := s.at.Load()
	present := at != nil
	err := r.scan(tableKey(number, 0), tableKey(number, 0xff), func(_, _ []byte) (bool, error) {
		present = true
		return false, nil
	})
	if err != nil {
		return err
	}
	if r.staged.removeShard(number); !present {
		return nil
	}
	// Readers look at the position again when they finish, so it must go before the rows do.
	r.caching.Lock()
	s.at.Store(nil)
	s.forget(cmp.Or(at, &position{}).version + 1)
	r.caching.Unlock()
	s.drops++
	r.divideMemory()
	r.incarnation.Add(1)
	s.mutex.Lock()
	clear(s.published)
	s.mutex.Unlock()
	s.receipts.forget()
	s.deferred.discard()
	s.settled.Store(nil)
	s.durable.Store(0)
	s.deleted.Store(anyAmount)
	batch := r.db.NewBatch()
	_ = batch.DeleteRange(tableKey(number, 0), tableKey(number, 0xff), nil)
	return r.commit(batch)
}

// move shows readers a shard's new position, together with what update does to its cache. The caller holds writing.
func (r *Replica) move(s *shard, to *position, update func()) {
	r.dirty = true
	r.caching.Lock()
	defer r.caching.Unlock()
	if update != nil {
		update()
	}
	s.at.Store(to)
}

// commit writes a batch together with the shards' settled positions. The caller holds writing.
//
// A batch without an index cannot fail to take a key, which is why callers drop those errors.
func (r *Replica) commit(batch *pebble.Batch) error {
	defer batch.Close()
	state := &pb.StoreState{Format: r.format.Load(), ShardCount: uint32(len(r.shards)), IndexedSegment: r.indexed.segment, IndexedOffset: r.indexed.offset}
	for _, s := range r.shards {
		if at := s.settled.Load(); at != nil {
			state.Shards = append(state.Shards, at.state(s.number))
		}
	}
	condition := r.Condition()
	state.Damaged = condition.Suspect || condition.Listed > 0
	r.recordSizes(batch)
	setMessage(batch, stateKey, state)
	r.dirty = true
	return batch.Commit(pebble.NoSync)
}

// Sync makes everything applied so far survive power loss, and moves the durable indexes up to it.
func (r *Replica) Sync() (err error) {
	r.writing.Lock()
	if !r.dirty && r.indexed == r.staged.end() {
		r.writing.Unlock()
		return nil
	}
	indexed, err := r.indexStaged()
	r.dirty = false
	flushed := make([]*position, len(r.shards))
	for number, s := range r.shards {
		flushed[number] = s.at.Load()
	}
	r.writing.Unlock()
	if err == nil {
		err = r.flush(indexed)
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	if err != nil {
		r.dirty = true
		return err
	}
	for number, s := range r.shards {
		if s.at.Load().sameTenure(flushed[number]) {
			s.durable.Store(flushed[number].durableIndex())
		}
	}
	return nil
}

// flush syncs every row. Only once they are settled may a restart stop looking for pieces before indexed.
func (r *Replica) flush(indexed location) error {
	if err := r.settlePast(0); err != nil {
		return err
	}
	r.writing.Lock()
	dirty := r.dirty
	r.indexed = indexed
	err := r.commit(r.db.NewBatch())
	r.dirty = dirty
	r.writing.Unlock()
	if err != nil {
		return err
	}
	return r.db.Flush()
}
