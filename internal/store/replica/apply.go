package replica

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Feed is a stretch of the log, ready to apply.
type Feed struct {
	shards        []uint32
	from, through uint64
	entries       []feedEntry
}

type feedEntry struct {
	index uint64
	batch *pb.Batch
}

// NewFeed decodes a sequencer's reply. The feed points into it, so whatever outlives a batch must be a copy.
func NewFeed(request *pb.FeedRequest, reply *pb.FeedReply) (*Feed, error) {
	feed := &Feed{shards: request.Shards, from: request.FromIndex, through: reply.ThroughIndex}
	for _, entry := range reply.Entries {
		batch := &pb.Batch{}
		if err := batch.UnmarshalVTUnsafe(entry.Batch); err != nil {
			return nil, fmt.Errorf("decode log entry %d: %w", entry.Index, err)
		}
		feed.entries = append(feed.entries, feedEntry{entry.Index, batch})
	}
	return feed, nil
}

// Apply rolls the feed's shards forward, skipping what each has applied already. If pieces are missing
// it stops before them and returns them: Stage those, and call it again with the same feed.
func (r *Replica) Apply(feed *Feed) (missing []*pb.Piece, err error) {
	for more := true; more && len(missing) == 0 && err == nil; {
		more, missing, err = r.applyStep(feed)
	}
	return missing, err
}

// stepRecords is about how many records are applied under one hold of the lock. The shards that serve then wait
// only a few milliseconds for one that is catching up.
const stepRecords = 512

func (r *Replica) applyStep(feed *Feed) (more bool, missing []*pb.Piece, err error) {
	if err := r.settlePast(overdue * r.deferLimit); err != nil {
		return false, nil, err
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	if err := r.checkFollows(feed); err != nil {
		return false, nil, err
	}
	r.skipFailed(feed)
	return r.newApplier(feed).run(feed)
}

// An applier turns some entries of the log into one batch of rows, and Replica.listed.
type applier struct {
	*Replica
	batch *pebble.Batch
	// For each shard number: its position as the entries move it, and the shard if the entry in hand is new to it.
	moved   []*position
	targets []*shard
	// cached holds what the batch sets, and evicted the names of which only the rows can tell what they stand for.
	cached, evicted []sighting
	written         map[name]current // the first indexedNames of cached
	indexedNames    int
	// unknownAt has, for each shard number, the version of the batch's last import that may have changed any name.
	unknownAt []uint64
	located   []location // of the pieces that the entry in hand has yet to use, in that order
	used      []pieceID
	edited    []editedFile
	ended     map[string]bool // the runs whose receipts the batch sets

	importedDirs []shardDir // that gain names

	key []byte
	row change
}

func (r *Replica) newApplier(feed *Feed) *applier {
	count, expected := len(r.shards), 0
	for _, entry := range feed.entries {
		if expected += 2 * len(entry.batch.Records); expected >= 2*stepRecords {
			break
		}
	}
	a := &applier{
		Replica: r, moved: make([]*position, count), targets: make([]*shard, count), row: change{Entry: &pb.Entry{}},
		cached: make([]sighting, 0, expected), used: make([]pieceID, 0, expected), unknownAt: make([]uint64, count),
		ended: map[string]bool{},
	}
	for number := range r.listed {
		r.listed[number].reset()
		r.changing[number].reset()
	}
	for _, number := range feed.shards {
		s := r.shards[number]
		if at := s.at.Load(); at != nil && at.index+1 >= feed.from && at.index < feed.through {
			a.moved[number] = new(*at)
		}
	}
	return a
}

// run applies entries until the feed ends, pieces are missing, a step is full, or it has filed a chunk. Later entries
// may publish that chunk and read its rows, so they must wait for the next batch.
func (a *applier) run(feed *Feed) (more bool, missing []*pb.Piece, err error) {
	if cmp.Or(a.moved...) == nil {
		return false, nil, nil
	}
	a.batch = a.db.NewBatch()
	for records := 0; len(feed.entries) > 0 && !more; {
		entry := feed.entries[0]
		if missing, err = a.locatePieces(feed.entries[:1]); len(missing) > 0 {
			missing, err = a.locatePieces(feed.entries)
			break
		}
		if err == nil {
			more, err = a.applyEntry(entry)
		}
		if err != nil {
			break
		}
		feed.entries, records = feed.entries[1:], records+len(entry.batch.Records)
		more = more || records >= stepRecords && len(feed.entries) > 0
	}
	if err != nil {
		// The entries taken so far are lost with the batch, so the feed must not be used again.
		feed.shards = nil
		_ = a.batch.Close()
		return false, nil, err
	}
	reached := feed.through
	if len(feed.entries) > 0 {
		reached = feed.entries[0].index - 1
	}
	feed.from = reached + 1
	if err := a.commitRows(); err != nil {
		return false, nil, err
	}
	for number, at := range a.moved {
		if at != nil {
			at.index = max(at.index, reached)
			a.shards[number].deferred.take(&a.listed[number])
		}
	}
	a.show()
	a.staged.remove(a.used)
	for _, file := range a.edited {
		a.merged.noteEdit(file)
	}
	return more, missing, nil
}

// commitRows leaves the saved positions alone, unless there are sizes of segments to record. Those go before any row that points into them.
func (a *applier) commitRows() error {
	if a.segments.haveResized() {
		return a.commit(a.batch)
	}
	defer a.batch.Close()
	a.dirty = true
	return a.batch.Commit(pebble.NoSync)
}

func (a *applier) aim(index uint64) {
	for number, s := range a.shards {
		a.targets[number] = nil
		if at := a.moved[number]; at != nil && at.index < index {
			a.targets[number] = s
		}
	}
}

// locatePieces finds the pieces that entries commit to their target shards, and returns those that are not here.
func (a *applier) locatePieces(entries []feedEntry) (missing []*pb.Piece, err error) {
	a.located = a.located[:0]
	locate := func(id pieceID) {
		at, found, failure := a.locate(id)
		if err = cmp.Or(err, failure); found {
			a.located = append(a.located, at)
		} else {
			missing = append(missing, id.piece(nil))
		}
	}
	for _, entry := range entries {
		a.aim(entry.index)
		for _, record := range entry.batch.Records {
			mutations, end := record.GetChunk().GetMutations(), record.GetEnd()
			if end != nil {
				mutations = end.Commit.GetMutations()
			}
			for _, m := range mutations {
				if s := a.targets[keys.ShardOf(m, len(a.shards))]; s != nil && m.Op == pb.Mutation_PUT_FILE {
					piecesOf(s.number, m.Body, locate)
				}
			}
			if s := a.receiptShard(end); s != nil {
				piecesOf(s.number, end.Output, locate)
				piecesOf(s.number, end.KeptChanges, locate)
			}
		}
	}
	return missing, err
}

func (a *applier) receiptShard(end *pb.End) *shard {
	if end.GetReceipt() == nil {
		return nil
	}
	return a.targets[keys.ShardOfName(end.Receipt.Id, len(a.shards))]
}

func (a *applier) applyEntry(entry feedEntry) (chunked bool, err error) {
	a.aim(entry.index)
	for _, record := range entry.batch.Records {
		if end := record.GetEnd(); end != nil {
			err = a.applyEnd(end)
		} else if chunk := record.GetChunk(); chunk != nil {
			chunked, err = true, a.applyChunk(chunk)
		}
		if err != nil {
			return false, fmt.Errorf("apply log entry %d: %w", entry.index, err)
		}
	}
	for number, s := range a.targets {
		if at := a.moved[number]; s != nil {
			at.index, at.stamp, at.version = entry.index, entry.batch.Stamp, max(at.version, entry.batch.Head)
			at.noteTerm(a.batch, s.number)
			at.horizon, at.oldestLive = max(at.horizon, entry.batch.Horizon), max(at.oldestLive, entry.batch.OldestLiveSerial)
		}
	}
	a.pending.dropEnded(entry.batch.OldestLiveSerial)
	return chunked, nil
}

func (a *applier) applyEnd(end *pb.End) error {
	commit := end.Commit
	if commit.GetChunks() > 0 {
		for _, s := range a.targets {
			if s != nil {
				a.publishImport(s, end)
			}
		}
	}
	if err := a.applyMutations(commit.GetMutations(), commit.GetVersion(), 0); err != nil {
		return err
	}
	if s := a.receiptShard(end); s != nil {
		a.usePieces(s, end.Output)
		a.usePieces(s, end.KeptChanges)
		second, err := a.isSecond(s, end)
		if err != nil {
			return err
		}
		end.Commit, end.Second = nil, second
		a.listed[s.number].addMessage(receiptKey(s.number, end.Receipt.Id), end)
		s.receipts.add(end.Receipt.Id)
		end.Commit, end.Second = commit, false
	}
	if s := a.targets[keys.ShardOfVersion(end.Head, len(a.shards))]; s != nil {
		uncommitted := byte(0)
		if commit == nil {
			uncommitted = 1
		}
		dropInline(end.Output)
		dropInline(end.KeptChanges)
		setMessage(a.batch, appendNumber(append(historyKey(s.number, end.Head), uncommitted), end.Serial), end)
	}
	return nil
}

func dropInline(body *pb.Body) {
	if body != nil {
		body.Inline = nil
	}
}

func (a *applier) applyChunk(chunk *pb.Chunk) error {
	for _, s := range a.targets {
		if s != nil {
			a.pending.beginChunk(importKey{chunk.Serial, s.number}, chunk.Number)
		}
	}
	if err := a.applyMutations(chunk.Mutations, chunk.Head+1, chunk.Serial); err != nil {
		return err
	}
	if s := a.targets[logfeed.ShardOfChunks(chunk.Serial, len(a.shards))]; s != nil {
		setMessage(a.batch, chunkKey(s.number, chunk.Serial, chunk.Number), chunk)
	}
	return nil
}

func (a *applier) usePieces(s *shard, body *pb.Body) {
	piecesOf(s.number, body, func(id pieceID) {
		a.key = id.appendKey(a.key[:0], tablePieces)
		a.located[0].appendTo(a.listed[s.number].add(a.key, locationSize)[:0])
		a.used, a.located = append(a.used, id), a.located[1:]
	})
}

// show updates the caches and the positions, all at once.
func (a *applier) show() {
	a.caching.Lock()
	defer a.caching.Unlock()
	for _, written := range a.cached {
		written.shard.currents.table.Touch(written.hash)
	}
	for _, written := range a.cached {
		if len(written.found.delta()) > 0 {
			before, _ := written.shard.currents.table.Get(written.hash)
			written.found.inherit(before)
		}
		written.shard.currents.remember(written.hash, written.found)
	}
	a.unlisted = append(a.unlisted, a.importedDirs...)
	for _, gone := range a.evicted {
		gone.shard.currents.evict(gone.hash, a.moved[gone.shard.number].version)
	}
	for number, at := range a.moved {
		if s := a.shards[number]; at != nil {
			if a.unknownAt[number] > 0 {
				s.forget(at.version)
			} else {
				s.changed.extend(s.at.Load().version, at.version, a.changing[number])
			}
			s.at.Store(at)
		}
	}
}
