package replica

import (
	"cmp"
	"fmt"
	"math/big"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/edit"
	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/slice"
	"github.com/branchyard/branchyard/internal/storeapi"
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
	r.writing.Lock()
	defer r.writing.Unlock()
	for more := true; more && len(missing) == 0 && err == nil; {
		a := r.newApplier(feed)
		more, missing, err = a.run(feed)
	}
	return missing, err
}

// An applier turns some entries of the log into one batch of rows.
type applier struct {
	*Replica
	batch *pebble.Batch
	moved map[*shard]*position
	// targets holds, for each shard number, the shard if the entry in hand is new to it.
	targets []*shard
	// written holds what the batch sets, for its own later mutations and then for the caches.
	written map[name]current
	order   [][]name // the keys of written, for each shard
	evicted [][]name
	// published is the version of the batch's last import, if it has one. That may have changed any cached path.
	published uint64
	located   map[pieceID]location
	used      []pieceID
	edited    []editedFile
}

func (r *Replica) newApplier(feed *Feed) *applier {
	count := len(r.shards)
	a := &applier{
		Replica: r, moved: make(map[*shard]*position, len(feed.shards)), targets: make([]*shard, count),
		written: map[name]current{}, order: make([][]name, count), evicted: make([][]name, count), located: map[pieceID]location{},
	}
	for _, number := range feed.shards {
		s := r.shards[number]
		if at := s.at.Load(); at != nil && at.index+1 >= feed.from && at.index < feed.through {
			a.moved[s] = new(*at)
		}
	}
	return a
}

// run applies entries until the feed ends, pieces are missing, or it has filed a chunk. Later entries
// may publish that chunk and read its rows, so they must wait for the next batch.
func (a *applier) run(feed *Feed) (more bool, missing []*pb.Piece, err error) {
	if len(a.moved) == 0 {
		return false, nil, nil
	}
	a.batch = a.db.NewBatch()
	for len(feed.entries) > 0 && !more {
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
		feed.entries = feed.entries[1:]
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
	for _, at := range a.moved {
		at.index = max(at.index, reached)
	}
	feed.from = reached + 1
	if err := a.commit(a.batch, a.moved, a.updateCache); err != nil {
		return false, nil, err
	}
	a.staged.remove(a.used)
	for _, file := range a.edited {
		a.merged.noteEdit(file)
	}
	return more, missing, nil
}

func (a *applier) aim(index uint64) {
	for number, s := range a.shards {
		a.targets[number] = nil
		if at := a.moved[s]; at != nil && at.index < index {
			a.targets[number] = s
		}
	}
}

// locatePieces finds the pieces that entries commit to their target shards, and returns those that are not here.
func (a *applier) locatePieces(entries []feedEntry) (missing []*pb.Piece, err error) {
	locate := func(id pieceID) {
		at, found, failure := a.locate(id)
		if err = cmp.Or(err, failure); found {
			a.located[id] = at
		} else {
			missing = append(missing, id.piece(nil))
		}
	}
	for _, entry := range entries {
		a.aim(entry.index)
		for _, record := range entry.batch.Records {
			mutations := record.GetChunk().GetMutations()
			if end := record.GetEnd(); end != nil {
				mutations = end.Commit.GetMutations()
				if s := a.receiptShard(end); s != nil {
					piecesOf(s.number, end.Output, locate)
					piecesOf(s.number, end.KeptChanges, locate)
				}
			}
			for _, m := range mutations {
				if s := a.targets[keys.ShardOf(m, len(a.shards))]; s != nil && m.Op == pb.Mutation_PUT_FILE {
					piecesOf(s.number, m.Body, locate)
				}
			}
		}
	}
	return missing, err
}

func (a *applier) receiptShard(end *pb.End) *shard {
	if end.Receipt == nil {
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
	for _, s := range a.targets {
		if at := a.moved[s]; at != nil {
			at.index, at.version = entry.index, max(at.version, entry.batch.Head)
			at.horizon, at.oldestLive = max(at.horizon, entry.batch.Horizon), max(at.oldestLive, entry.batch.OldestLiveSerial)
		}
	}
	return chunked, nil
}

func (a *applier) applyEnd(end *pb.End) error {
	commit := end.Commit
	if commit.GetChunks() > 0 {
		a.published = commit.Version
		for _, s := range a.targets {
			if s != nil {
				s.publish(end.Serial, commit.Version)
				_ = a.batch.Set(serialKey(s.number, tableImports, end.Serial), appendNumber(nil, commit.Version), nil)
			}
		}
	}
	if err := a.applyMutations(commit.GetMutations(), commit.GetVersion(), 0); err != nil {
		return err
	}
	if s := a.receiptShard(end); s != nil {
		a.usePieces(s, end.Output)
		a.usePieces(s, end.KeptChanges)
		end.Commit = nil
		setMessage(a.batch, receiptKey(s.number, end.Receipt.Id), end)
		end.Commit = commit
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
	if err := a.applyMutations(chunk.Mutations, chunk.Head+1, chunk.Serial); err != nil {
		return err
	}
	if s := a.targets[slice.ShardOfChunks(chunk.Serial, len(a.shards))]; s != nil {
		setMessage(a.batch, chunkKey(s.number, chunk.Serial, chunk.Number), chunk)
	}
	return nil
}

func (a *applier) usePieces(s *shard, body *pb.Body) {
	piecesOf(s.number, body, func(id pieceID) {
		_ = a.batch.Set(id.key(tablePieces), a.located[id].encode(), nil)
		a.used = append(a.used, id)
	})
}

// applyMutations files mutations at a version, tagged with their import's serial if they have one.
// It leaves them without inline bodies, as the history wants them.
func (a *applier) applyMutations(mutations []*pb.Mutation, version, serial uint64) error {
	for _, m := range mutations {
		inline := m.Body.GetInline()
		dropInline(m.Body)
		s := a.targets[keys.ShardOf(m, len(a.shards))]
		if s == nil {
			continue
		}
		n := name{storeapi.SpaceOf(m), m.Key}
		row, err := a.mutate(s, n, m, inline)
		if err != nil {
			return fmt.Errorf("%s of %q: %w", m.Op, m.Key, err)
		}
		directory := m.Op == pb.Mutation_ADD_DIR || m.Op == pb.Mutation_REMOVE_DIR
		setMessage(a.batch, nameKey(groupKey(s.number, n.space, n.text, directory), version, serial), row)
		if serial != 0 {
			continue
		}
		if directory || m.Op == pb.Mutation_DELETE_FILE {
			// What the path stands for now depends on both of its groups.
			a.evicted[s.number] = append(a.evicted[s.number], n)
		}
		if !directory {
			row.Entry.Version = version
			switch m.Op {
			case pb.Mutation_PUT_FILE:
				row.Entry.BaseVersion = version
			case pb.Mutation_EDIT_FILE:
				a.edited = append(a.edited, editedFile{strings.Clone(m.Key), row.Entry.CloneVT()})
			}
			c := newCurrent(n, row.Entry)
			if piece, staged := c.piece(s.number); staged {
				c.locate(a.located[piece])
			}
			a.written[n] = c
			a.order[s.number] = append(a.order[s.number], n)
		}
	}
	return nil
}

// mutate returns the row that a mutation makes, and writes any others that go with it.
func (a *applier) mutate(s *shard, n name, m *pb.Mutation, inline []byte) (*change, error) {
	switch m.Op {
	case pb.Mutation_PUT_FILE:
		a.usePieces(s, m.Body)
		return &change{Entry: &pb.Entry{
			Kind: pb.Entry_FILE, Mode: m.Mode, MtimeNs: m.MtimeNs, Size: m.Body.GetSize(), Body: m.Body,
			Content: inline, HasContent: m.Body.GetSerial() == 0,
		}}, nil
	case pb.Mutation_ADD_DIR:
		return &change{Entry: &pb.Entry{Kind: pb.Entry_DIRECTORY}}, nil
	case pb.Mutation_PUT_CONTEXT:
		return &change{Entry: &pb.Entry{Kind: pb.Entry_VALUE, Content: m.Value, Size: uint64(len(m.Value))}}, nil
	case pb.Mutation_DELETE_FILE, pb.Mutation_REMOVE_DIR, pb.Mutation_DELETE_CONTEXT:
		return &change{Entry: &pb.Entry{}}, nil
	}
	entry, err := a.previous(s, n)
	if err != nil {
		return nil, err
	}
	row := &change{Entry: entry}
	switch m.Op {
	case pb.Mutation_EDIT_FILE:
		if entry.Kind != pb.Entry_FILE || entry.Size != m.Edit.GetBaseSize() {
			return nil, fmt.Errorf("it edits a file of %d bytes, and the replica has a %s of %d", m.Edit.GetBaseSize(), entry.Kind, entry.Size)
		}
		entry.Size, entry.MtimeNs, entry.Edits, row.Edit = edit.Size(m.Edit), m.MtimeNs, entry.Edits+1, m.Edit
	case pb.Mutation_ADD_COUNTER:
		total := big.NewInt(m.Amount)
		if before, ok := new(big.Int).SetString(string(entry.Content), 10); ok {
			total.Add(total, before)
		}
		entry.Kind, entry.Content = pb.Entry_VALUE, total.Append(nil, 10)
	case pb.Mutation_SEND:
		_ = a.batch.Set(messageKey(s.number, n.text, entry.Next), m.Value, nil)
		entry.Kind, entry.Next = pb.Entry_MAILBOX, entry.Next+1
	case pb.Mutation_RECEIVE:
		entry.Kind, entry.Oldest = pb.Entry_MAILBOX, min(entry.Next, entry.Oldest+uint64(max(0, m.Amount)))
	default:
		return nil, fmt.Errorf("this program does not know that operation: upgrade it")
	}
	return row, nil
}

// previous returns a name's entry as the mutations so far have left it, without its version.
func (a *applier) previous(s *shard, n name) (*pb.Entry, error) {
	found, err := a.written[n], error(nil)
	if found == nil && a.published > s.at.Load().version {
		found, err = a.loadCurrent(s, n, a.published)
	} else if found == nil {
		found, err = a.find(s, n, s.at.Load().version)
	}
	if err != nil {
		return nil, err
	}
	entry, err := found.entry()
	entry.Version = 0
	return entry, err
}

func (a *applier) updateCache(s *shard) {
	if a.published > 0 {
		s.forget()
		return
	}
	for _, n := range a.order[s.number] {
		s.remember(n.hash(), a.written[n])
	}
	for _, n := range a.evicted[s.number] {
		s.current.Delete(n.hash())
	}
}
