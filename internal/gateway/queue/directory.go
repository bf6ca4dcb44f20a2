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

// A Directory says which open campaign has a run id. Every gateway has one, for all tenants, so that a request
// with an id that is not queued need ask nobody. It holds hashes, in about 30 bytes a run.
type Directory struct {
	runtime tasks.Runtime
	storage Storage
	seed    maphash.Seed

	syncing lock                      // guards this group, and is held to change the rest
	synced  atomic.Uint64             // the first version that it lacks
	readAt  atomic.Pointer[time.Time] // when the last whole read began
	index   atomic.Uint64             // the log's, then
	token   string                    // the root's, then
	serial  uint32                    // of the last listing
	byPlace map[Place]*listing

	mutex    sync.RWMutex
	listings map[uint32]*listing
	byHash   map[uint64]uint32 // to serials, which the collector need not follow
	// others has the rest of the serials, for an id that a later campaign has repeated. Any of them may retry it.
	others map[uint64][]uint32
	// These add up the listings' bytes.
	bytes    int64
	byTenant map[string]int64
}

// A listing is what a Directory has of one campaign.
type listing struct {
	Place
	created int64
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
	open := map[Place]*pb.CampaignHeader{}
	for _, header := range headers {
		open[placeOf(header)] = header
	}
	for place, l := range d.byPlace {
		if open[place] == nil {
			d.drop(l)
		}
	}
	for _, header := range headers {
		if err := d.update(ctx, header); err != nil {
			return err
		}
	}
	return nil
}

// SyncOne brings one campaign up to the head. Unlike a listing, that asks only a few shards.
func (d *Directory) SyncOne(ctx context.Context, place Place) error {
	if err := d.syncing.acquire(ctx); err != nil {
		return err
	}
	defer d.syncing.release()
	entries, err := getNewest(ctx, d.storage, place.Tenant, place.openKey())
	if err != nil || entries[0].Kind == pb.Entry_MISSING {
		return err
	}
	var header pb.CampaignHeader
	if err := decode(entries[0], &header); err != nil {
		return err
	}
	return d.update(ctx, &header)
}

// update reads the batches that a header counts, and that the directory lacks.
func (d *Directory) update(ctx context.Context, header *pb.CampaignHeader) error {
	place := placeOf(header)
	l := d.byPlace[place]
	if l != nil && l.created != header.Status.CreatedUnixNs {
		d.drop(l)
	}
	if l = d.byPlace[place]; l == nil {
		d.serial++
		l = &listing{Place: place, created: header.Status.CreatedUnixNs, serial: d.serial}
		d.byPlace[place] = l
	}
	add := func(entries []*pb.Entry) error { return d.add(l, entries[0]) }
	return readBatches(ctx, d.storage, place, l.batches, int(header.Batches), []string{indexPart}, add)
}

func (d *Directory) add(l *listing, stored *pb.Entry) error {
	var index pb.QueueIndex
	if err := decode(stored, &index); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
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

func (d *Directory) drop(l *listing) {
	delete(d.byPlace, l.Place)
	for hashes := range slices.Chunk(l.hashes, 1024) { // lookups go on in between
		d.mutex.Lock()
		for _, hash := range hashes {
			d.forget(hash, l.serial)
		}
		d.mutex.Unlock()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.count(l, -l.bytes)
	if delete(d.listings, l.serial); len(d.listings) == 0 {
		d.byHash, d.others = map[uint64]uint32{}, map[uint64][]uint32{} // a map never shrinks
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
