package replica

import "context"

// A deleted row takes its space, and slows a scan, until the rows around it are written again. Pebble does that by itself
// only as new rows come.

const (
	// A shard is compacted once one part in worthCompacting of it may have been deleted, if room is short or little is going on.
	worthCompacting = 16
	// Otherwise it waits until as much has been deleted as it holds. A horizon that moves by quietVersions in a pass is little.
	quietVersions = 256
	// Less than leastDeleted is not worth it. In a store of more than mostCompacted, what Pebble leaves is a small part.
	leastDeleted, mostCompacted = 64 << 10, 4 << 30
	// anyAmount stands for deletions that were not counted.
	anyAmount = 1 << 62
)

func (r *Replica) sizeOnDisk(number uint32) (uint64, error) {
	return r.db.EstimateDiskUsage(tableKey(number, 0), tableKey(number, 0xff))
}

// Compact gives back the space of a shard's deleted rows, for a disk that lacks room. The store need not hold the shard any more.
func (r *Replica) Compact(ctx context.Context, number uint32) error {
	size, err := r.sizeOnDisk(number)
	if err != nil || size == 0 || r.shards[number].deleted.Load() <= size/worthCompacting {
		return err
	}
	return r.compactShards(ctx, r.shards[number:number+1])
}

func (r *Replica) compactShards(ctx context.Context, neighbours []*shard) error {
	deleted := make([]uint64, len(neighbours))
	for i, s := range neighbours {
		deleted[i] = s.deleted.Load()
	}
	err := r.db.Compact(ctx, tableKey(neighbours[0].number, 0), tableKey(neighbours[len(neighbours)-1].number, 0xff), false)
	for i := 0; i < len(neighbours) && err == nil; i++ {
		neighbours[i].deleted.CompareAndSwap(deleted[i], 0)
	}
	return err
}

// CompactAfter follows a pass over each shard, on a disk that has room. Shards share files, so it takes all of them or none.
// Directories that have lost many names are compacted in any case.
func (r *Replica) CompactAfter(ctx context.Context, passes []*Collection) error {
	var deleted, held, part uint64 = 0, 0, worthCompacting
	for _, c := range passes {
		size, err := r.sizeOnDisk(c.shard.number)
		if err != nil {
			return err
		}
		if deleted, held = deleted+c.shard.deleted.Load()%anyAmount, held+size; c.at.horizon > c.expired+quietVersions {
			part = 1
		}
	}
	if deleted > max(held/part, leastDeleted) && held <= mostCompacted {
		return r.compactShards(ctx, r.shards)
	}
	for _, c := range passes {
		for _, prefix := range c.removals.crowded {
			if err := r.db.Compact(ctx, prefix, successor(prefix), false); err != nil {
				return err
			}
		}
	}
	return nil
}
