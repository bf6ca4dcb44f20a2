package storeclient

import "time"

// A filling is what one call to Stage has done to the stores' disks, by their names. It outlasts the transfers, which start
// again when a store restarts or a shard moves. Stores that fill up may pass their shards around for ever.
type filling struct {
	// taken is about the most bytes that one transfer has stored.
	taken map[string]uint64
	// fullAt is the first ErrOverfills since any store took more than it ever had.
	fullAt map[string]time.Time
}

func (f *filling) noteTaken(store string, bytes uint64) {
	if bytes <= f.taken[store] {
		return
	} else if f.taken == nil {
		f.taken = map[string]uint64{}
	}
	f.taken[store], f.fullAt = bytes, nil
}

func (f *filling) noteFull(store string, now time.Time) {
	if f.fullAt == nil {
		f.fullAt = map[string]time.Time{}
	}
	if _, known := f.fullAt[store]; !known {
		f.fullAt[store] = now
	}
}
