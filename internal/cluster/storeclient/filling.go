package storeclient

import (
	"sync"
	"time"
)

// A filling is what one call to Stage has done to the stores' disks, by their names. It outlasts the transfers, which start
// again when a store restarts or a shard moves. Stores that fill up may pass their shards around for ever.
type filling struct {
	// taken is about the most bytes that one transfer has stored.
	taken map[string]uint64
	// fullAt is the first ErrOverfills since any store took more than it ever had, or this one blamed another commit.
	fullAt map[string]time.Time
	whole  *Parts // or nil
}

func (f *filling) noteTaken(store string, bytes uint64) {
	if bytes <= f.taken[store] {
		return
	} else if f.taken == nil {
		f.taken = map[string]uint64{}
	}
	f.whole.add(store, bytes-f.taken[store])
	f.taken[store], f.fullAt = bytes, nil
}

// earlier returns StageRequest.EarlierBytes, for a parcel that has so many before it in this call.
func (f *filling) earlier(store string, before uint64) uint64 {
	return max(before, f.taken[store], f.whole.takenBy(store))
}

func (f *filling) noteFull(store string, now time.Time) {
	if f.fullAt == nil {
		f.fullAt = map[string]time.Time{}
	}
	if _, known := f.fullAt[store]; !known {
		f.fullAt[store] = now
	}
}

// Parts adds up what each store has taken of a commit that is staged in several calls. The zero value is ready to use.
type Parts struct {
	mutex sync.Mutex
	taken map[string]uint64
}

func (p *Parts) add(store string, bytes uint64) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.taken == nil {
		p.taken = map[string]uint64{}
	}
	p.taken[store] += bytes
}

func (p *Parts) takenBy(store string) uint64 {
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.taken[store]
}
