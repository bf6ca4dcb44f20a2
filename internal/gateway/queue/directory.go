package queue

import (
	"cmp"
	"context"
	"hash/maphash"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// AnnounceWait is how long an addition waits for a gateway that does not confirm it. So a Directory that began to read
// the queue no longer ago than this has every run whose caller has been answered.
const AnnounceWait = 2 * time.Second

// readsAtOnce bounds the campaigns that a whole read fetches together.
const readsAtOnce = 64

// A Directory says which open campaign has a run id. Every gateway has one, for all tenants, so that a request
// with an id that is not queued need ask nobody. It holds hashes, in about 30 bytes a run.
//
// New runs wait for it, and it has most to read when the stores are slowest. So no campaign's read waits for another's.
// What they find is put in order by the versions at which they saw the header.
type Directory struct {
	runtime tasks.Runtime
	storage Storage
	seed    maphash.Seed

	syncing lock                      // is held for a whole read, and guards token
	synced  atomic.Uint64             // the first version that it lacks
	readAt  atomic.Pointer[time.Time] // when the last whole read began
	index   atomic.Uint64             // the log's, then
	token   string                    // the root's, then

	mutex    sync.RWMutex
	serial   uint32 // of the last listing
	byPlace  map[Place]*listing
	listings map[uint32]*listing
	byHash   map[uint64]uint32 // to serials, which the collector need not follow
	// others has the rest of the serials, for an id that a later campaign has repeated. Any of them may retry it.
	others map[uint64][]uint32
	// These add up the listings' bytes.
	bytes    int64
	byTenant map[string]int64
	// listedAt is the latest version at which all the headers were seen.
	listedAt uint64
}

// A listing is what a Directory has of one campaign.
type listing struct {
	Place
	created int64
	seenAt  uint64 // the latest version at which it was seen to be open
	serial  uint32
	batches int
	hashes  []uint64
	bytes   int64 // that a scheduler needs for it
}

func newDirectory(runtime tasks.Runtime, storage Storage) *Directory {
	return &Directory{
		runtime: runtime, storage: storage, seed: maphash.MakeSeed(), syncing: newLock(runtime, 1), byPlace: map[Place]*listing{},
		listings: map[uint32]*listing{}, byHash: map[uint64]uint32{}, others: map[uint64][]uint32{},
		byTenant: map[string]int64{},
	}
}

// Lookup returns an open campaign that has a run with an id, or of which it names a retry. The run may have ended.
// If two tenants have queued the id, it prefers the one that is named.
func (d *Directory) Lookup(tenant, id string) (Place, bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if len(d.byHash) == 0 {
		return Place{}, false
	}
	var foreign *listing
	for _, name := range [...]string{id, schedule.FirstID(id)} {
		for l := range d.listingsWith(maphash.String(d.seed, name)) {
			if l.Tenant == tenant {
				return l.Place, true
			}
			foreign = cmp.Or(foreign, l)
		}
	}
	if foreign == nil {
		return Place{}, false
	}
	return foreign.Place, true
}

// campaignsWith names all of a tenant's that Lookup could return.
func (d *Directory) campaignsWith(tenant, id string) (names []string) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, name := range slices.Compact([]string{id, schedule.FirstID(id)}) {
		for l := range d.listingsWith(maphash.String(d.seed, name)) {
			if l.Tenant == tenant {
				names = append(names, l.Campaign)
			}
		}
	}
	return names
}

// listingsWith yields those that have a hash, newest first. The caller holds the mutex.
func (d *Directory) listingsWith(hash uint64) iter.Seq[*listing] {
	return func(yield func(*listing) bool) {
		serial, found := d.byHash[hash]
		if !found || !yield(d.listings[serial]) {
			return
		}
		for _, other := range slices.Backward(d.others[hash]) {
			if !yield(d.listings[other]) {
				return
			}
		}
	}
}

// Tenants returns those that have open campaigns, sorted.
func (d *Directory) Tenants() (tenants []string) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, l := range d.listings {
		tenants = append(tenants, l.Tenant)
	}
	slices.Sort(tenants)
	return slices.Compact(tenants)
}

// WasRead reports whether any Sync has succeeded.
func (d *Directory) WasRead() bool { return d.synced.Load() > 0 }

// IsRecent reports whether the last of them began to read within AnnounceWait. It needs WasRead.
func (d *Directory) IsRecent() bool { return d.runtime.Since(*d.readAt.Load()) < AnnounceWait }

// ReadIndex returns where the log was when the last of them began.
func (d *Directory) ReadIndex() uint64 { return d.index.Load() }

// Sync brings the directory up to a version, and to within AnnounceWait of the call. If no queue has changed, that takes one read.
func (d *Directory) Sync(ctx context.Context, version uint64) error {
	recently := d.runtime.Now().Add(-AnnounceWait)
	isCurrent := func() bool { return d.synced.Load() > version && d.readAt.Load().After(recently) }
	if isCurrent() {
		return nil
	}
	if err := d.syncing.acquire(ctx); err != nil {
		return err
	}
	defer d.syncing.release()
	if isCurrent() {
		return nil
	}
	began := d.runtime.Now()
	head, index, err := d.storage.Head(ctx) // which serves those who wait their turn too
	if err != nil {
		return err
	}
	root, err := d.storage.Get(ctx, api.DefaultTenant, head, rootKey)
	if err != nil {
		return err
	}
	if token := string(root[0].Content); token != d.token {
		if err := d.read(ctx, head); err != nil {
			return err
		}
		d.token = token
	}
	d.readAt.Store(&began)
	d.index.Store(index)
	d.synced.Store(head + 1)
	return nil
}

func (d *Directory) read(ctx context.Context, version uint64) error {
	headers, err := listHeaders(ctx, d.storage, api.DefaultTenant, version, openPrefix)
	if err != nil {
		return err
	}
	var closed []*listing
	listings := make([]*listing, len(headers))
	d.mutex.Lock()
	d.listedAt = version
	for i, header := range headers {
		listings[i] = d.see(header, version, &closed)
	}
	for place, l := range d.byPlace {
		if l.seenAt < version {
			delete(d.byPlace, place)
			closed = append(closed, l)
		}
	}
	d.mutex.Unlock()
	d.drop(closed)
	var taken atomic.Int64
	return d.runtime.Each(min(len(headers), readsAtOnce), func(int) error {
		for i := taken.Add(1) - 1; i < int64(len(headers)); i = taken.Add(1) - 1 {
			if err := d.fill(ctx, listings[i], int(headers[i].Batches)); err != nil {
				return err
			}
		}
		return nil
	})
}

// SyncOne brings one campaign up to the head. Unlike a listing, that asks only a few shards.
func (d *Directory) SyncOne(ctx context.Context, place Place) error {
	head, _, err := d.storage.Head(ctx)
	if err != nil {
		return err
	}
	entries, err := d.storage.Get(ctx, place.Tenant, head, place.openKey())
	if err != nil || entries[0].Kind == pb.Entry_MISSING {
		return err
	}
	var header pb.CampaignHeader
	if err := decode(entries[0], &header); err != nil {
		return err
	}
	var closed []*listing
	d.mutex.Lock()
	l := d.see(&header, head, &closed)
	d.mutex.Unlock()
	d.drop(closed)
	return d.fill(ctx, l, int(header.Batches))
}

// see returns the listing of a campaign that was open at a version, or nil if it is known to have closed since.
// If that replaces another of its name, it adds that one to closed. The caller holds the mutex.
func (d *Directory) see(header *pb.CampaignHeader, version uint64, closed *[]*listing) *listing {
	place := placeOf(header)
	switch l := d.byPlace[place]; {
	case l != nil && l.created == header.Status.CreatedUnixNs:
		l.seenAt = max(l.seenAt, version)
		return l
	case version < d.listedAt, l != nil && version < l.seenAt:
		return nil
	case l != nil:
		*closed = append(*closed, l)
	}
	d.serial++
	d.byPlace[place] = &listing{Place: place, created: header.Status.CreatedUnixNs, seenAt: version, serial: d.serial}
	return d.byPlace[place]
}

// fill reads those of a campaign's first batches that its listing lacks. That may be nil.
func (d *Directory) fill(ctx context.Context, l *listing, batches int) error {
	if l == nil {
		return nil
	}
	d.mutex.RLock()
	next := l.batches
	d.mutex.RUnlock()
	return readBatches(ctx, d.storage, l.Place, next, batches, []string{indexPart}, func(entries []*pb.Entry) error {
		next++
		return d.add(l, next-1, entries[0])
	})
}

// add does nothing if another read has added the batch, or found the campaign closed.
func (d *Directory) add(l *listing, batch int, stored *pb.Entry) error {
	var index pb.QueueIndex
	err := decode(stored, &index)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.byPlace[l.Place] != l || batch < l.batches {
		return nil
	} else if err != nil {
		return err
	}
	for _, id := range index.Ids {
		hash := maphash.String(d.seed, id)
		if earlier, repeated := d.byHash[hash]; repeated {
			d.others[hash] = append(d.others[hash], earlier)
		}
		l.hashes, d.byHash[hash] = append(l.hashes, hash), l.serial
	}
	if d.count(l, schedule.BytesOf(&index)); l.batches == 0 {
		d.count(l, schedule.CampaignBytes)
	}
	d.listings[l.serial] = l
	l.batches++
	return nil
}

// count needs the mutex.
func (d *Directory) count(l *listing, bytes int64) {
	l.bytes, d.bytes = l.bytes+bytes, d.bytes+bytes
	if d.byTenant[l.Tenant] += bytes; d.byTenant[l.Tenant] == 0 {
		delete(d.byTenant, l.Tenant)
	}
}

// listedBytes returns the memory that a tenant's open campaigns need, and all tenants'.
func (d *Directory) listedBytes(tenant string) (own, all int64) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.byTenant[tenant], d.bytes
}

// drop takes listings that byPlace no longer has.
func (d *Directory) drop(closed []*listing) {
	for _, l := range closed {
		for hashes := range slices.Chunk(l.hashes, 1024) { // lookups go on in between
			d.mutex.Lock()
			for _, hash := range hashes {
				d.forget(hash, l.serial)
			}
			d.mutex.Unlock()
		}
		d.mutex.Lock()
		d.count(l, -l.bytes)
		if delete(d.listings, l.serial); len(d.listings) == 0 {
			d.byHash, d.others = map[uint64]uint32{}, map[uint64][]uint32{} // a map never shrinks
		}
		d.mutex.Unlock()
	}
}

// forget takes a listing from those that have a hash. The caller holds the mutex.
func (d *Directory) forget(hash uint64, serial uint32) {
	others := slices.DeleteFunc(d.others[hash], func(other uint32) bool { return other == serial })
	if d.byHash[hash] == serial {
		delete(d.byHash, hash)
		if last := len(others) - 1; last >= 0 {
			d.byHash[hash], others = others[last], others[:last]
		}
	}
	if len(others) == 0 {
		delete(d.others, hash)
	} else {
		d.others[hash] = others
	}
}

// Stored returns the campaigns of a tenant, or of all, as they were last saved.
func (d *Directory) Stored(
	ctx context.Context,
	charged, tenant string,
	version uint64,
) (list []*api.Campaign, err error) {
	if tenant != "" {
		tenant += "/"
	}
	for _, prefix := range []string{openPrefix, donePrefix} {
		headers, err := listHeaders(ctx, d.storage, charged, version, prefix+tenant)
		if err != nil {
			return nil, err
		}
		for _, header := range headers {
			if !isSingles(header.Status.Name) {
				list = append(list, header.Status)
			}
		}
	}
	return list, nil
}
