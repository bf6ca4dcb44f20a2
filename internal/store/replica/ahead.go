package replica

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Reading ahead
//
// A shard may be unable to apply a run's chunks, for lack of room or of their bodies, and so never reach the record that
// makes them garbage. But the log is decided already. If it ends the run with no commit, no read will ever see those
// chunks, so they are skipped, and what the run has stored is collected. None of this is saved: a replica that
// restarts and misses the bodies reads ahead again.

// mostFailedRuns bounds the memory that reading ahead takes.
const mostFailedRuns = 1 << 18

// failedRuns has runs that end with no commit, by serial, each with the ordinals of its output and kept changes, rising.
type failedRuns map[uint64][]uint32

// ahead is what one unbroken stretch of the log has told. Replica.writing guards it.
type ahead struct {
	from, through uint64
	stamp         uint64          // of its last batch
	terms         map[uint64]bool // by their starts
	failed        failedRuns
}

// NextAhead returns the index from which to read ahead for a shard that cannot apply some entry, if more is wanted.
func (r *Replica) NextAhead(entry uint64) (index uint64, wanted bool) {
	r.writing.Lock()
	defer r.writing.Unlock()
	if a := &r.ahead; a.from <= entry && entry <= a.through {
		return a.through + 1, len(a.failed) < mostFailedRuns
	}
	return entry, true
}

// ReadAhead notes the runs that fail in a feed, which must be of every shard in the cluster.
func (r *Replica) ReadAhead(feed *Feed) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	a := &r.ahead
	if err := r.checkFollows(feed); err != nil {
		return err
	} else if a.failed == nil || feed.from != a.through+1 {
		*a = ahead{from: feed.from, terms: map[uint64]bool{}, failed: failedRuns{}}
	}
	for _, entry := range feed.entries {
		if previous := entry.batch.PreviousStamp; previous != 0 && a.stamp != 0 && previous != a.stamp {
			*a = ahead{}
			return ErrDiverged
		}
		a.stamp, a.terms[termStart(entry.index, entry.batch.Stamp)] = entry.batch.Stamp, true
		for _, record := range entry.batch.Records {
			a.failed.note(record)
		}
	}
	a.through = feed.through
	return nil
}

func (f failedRuns) note(record *pb.Record) {
	if restarted := record.GetRestarted(); restarted != nil {
		f[restarted.Serial] = nil
	} else if end := record.GetEnd(); end != nil && end.Commit == nil {
		var kept []uint32
		for _, body := range []*pb.Body{end.Output, end.KeptChanges} {
			if body.GetSerial() != 0 {
				kept = append(kept, body.Ordinal)
			}
		}
		slices.Sort(kept)
		f[end.Serial] = kept
	}
}

// garbageUntil returns the key of the first staged piece that may be wanted, from this one on.
func (f failedRuns) garbageUntil(id pieceID) []byte {
	kept, failed := f[id.serial]
	switch next, wanted := slices.BinarySearch(kept, id.ordinal); {
	case !failed || wanted:
		return id.key(tableStaged)
	case next < len(kept):
		return pieceID{id.serial, id.shard, kept[next], 0}.key(tableStaged)
	}
	return serialKey(id.shard, tableStaged, id.serial+1)
}

// skipFailed takes failed runs' chunks out of a feed. It forgets those runs once every shard has passed them,
// or if they were of another log, which may give their serials to others.
func (r *Replica) skipFailed(feed *Feed) {
	a := &r.ahead
	if a.failed == nil {
		return
	}
	behind := func(shard *pb.ShardProgress) bool { return shard.AppliedIndex < a.through }
	foreign := func(e feedEntry) bool {
		return a.from <= e.index && e.index <= a.through && !a.terms[termStart(e.index, e.batch.Stamp)]
	}
	if !slices.ContainsFunc(r.Progress(), behind) || slices.ContainsFunc(feed.entries, foreign) {
		*a = ahead{}
	}
	for _, entry := range feed.entries {
		entry.batch.Records = slices.DeleteFunc(entry.batch.Records, func(record *pb.Record) bool {
			_, failed := a.failed[record.GetChunk().GetSerial()]
			return failed && record.GetChunk() != nil
		})
	}
}
