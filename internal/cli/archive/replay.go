package archive

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// baseIndex is where a replay's own log begins.
const baseIndex = 1

// A replay gives a replica a base as a peer would, and then segments as a sequencer would.
type replay struct {
	replica *replica.Replica
	heir    *ledger.Heir
	shards  []uint32
	copies  map[uint32]*replica.Rebuild // of the shards that lack pages
	index   uint64
	horizon uint64

	// version is the last that it has, and until the last that it may take.
	version, until uint64
	hash           []byte
	ended          map[uint64]bool // without a commit, at version

	// passed is the last version of the segment in hand. It trails version where segments overlap.
	passed     uint64
	hasher     hashchain.Hasher
	chunksHash []byte
	entries    []*pb.FeedEntry
	ends       []*pb.Record // that are in no entry yet
}

func newReplay(into *replica.Replica, base *pb.ArchivePosition, until uint64) (*replay, error) {
	r := &replay{
		replica: into, heir: ledger.NewHeir(base.Ledger), copies: map[uint32]*replica.Rebuild{}, index: baseIndex,
		horizon: base.Ledger.Marks.GetHorizon(), version: base.Version, until: until, hash: base.Hash, ended: map[uint64]bool{},
	}
	for shard := range uint32(len(base.Ledger.Config.Shards)) {
		if err := into.Hold(shard); err != nil {
			return nil, err
		}
		r.shards, r.copies[shard] = append(r.shards, shard), into.NewRebuild(shard)
	}
	return r, into.Upgrade() // as the archived cluster had
}

func piecesOf(records []*pb.ArchiveRecord) (pieces []*pb.Piece) {
	for _, record := range records {
		if piece := record.GetPiece(); piece != nil {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// addBase takes some of a base's records.
func (r *replay) addBase(records []*pb.ArchiveRecord) error {
	if err := r.replica.Restore(piecesOf(records)); err != nil {
		return err
	}
	for _, record := range records {
		page := record.GetPage()
		if page == nil {
			continue
		}
		// The peer was at the base's version or later. Its log is not this one's, and nothing is known of its live runs.
		state, rebuild := page.State, r.copies[page.State.GetShard()]
		if rebuild == nil {
			return fmt.Errorf("it has a page too many for shard %d", state.GetShard())
		}
		state.Index, state.Version, state.Horizon = baseIndex, r.version, min(state.Horizon, r.version)
		state.Stamp, state.Terms, state.OldestLiveSerial, page.Term = 0, nil, 0, nil
		r.horizon = max(r.horizon, state.Horizon, state.Collected)
		rebuild.Request()
		if done, err := rebuild.Add(page); err != nil {
			return err
		} else if done {
			delete(r.copies, state.Shard)
		}
	}
	return nil
}

// addLog takes some of a segment's records.
func (r *replay) addLog(records []*pb.ArchiveRecord) (err error) {
	if pieces := piecesOf(records); len(pieces) > 0 && r.passed <= r.until {
		err = r.replica.Stage(pieces)
	}
	for i := 0; i < len(records) && err == nil; i++ {
		if chunk := records[i].GetChunk(); chunk != nil && r.passed == r.version && r.version < r.until {
			r.heir.AddChunk(chunk)
			r.chunksHash, r.ends = r.hasher.Chunk(r.chunksHash, chunk), append(r.ends, &pb.Record{Kind: &pb.Record_Chunk{Chunk: chunk}})
			err = r.closeEntry(&pb.Batch{}) // since its end reads its rows
		} else if end := records[i].GetEnd(); end != nil {
			err = r.addEnd(end)
		}
	}
	if err != nil {
		return err
	}
	return r.apply(&pb.Batch{})
}

func (r *replay) addEnd(end *pb.End) error {
	switch r.passed = end.Head; {
	case end.Head > r.until, end.Head < r.version, end.Head == r.version && (end.Commit != nil || r.ended[end.Serial]):
		return nil
	case end.Commit == nil && end.Head == r.version:
		r.ended[end.Serial] = true
	case end.Head != r.version+1 || !bytes.Equal(end.Commit.GetHash(), r.hasher.Commit(r.hash, end, r.chunksHash)):
		return fmt.Errorf("its version %d does not follow from version %d", end.Head, r.version)
	default:
		r.version, r.hash, r.chunksHash = end.Head, end.Commit.Hash, nil
		clear(r.ended)
	}
	r.heir.AddEnd(end)
	r.ends = append(r.ends, &pb.Record{Kind: &pb.Record_End{End: end}})
	return nil
}

func (r *replay) closeEntry(batch *pb.Batch) error {
	batch.Records, batch.Head = r.ends, r.version
	encoded, err := batch.MarshalVT()
	r.index++
	r.entries, r.ends = append(r.entries, &pb.FeedEntry{Index: r.index, Batch: encoded}), nil
	return err
}

// apply gives the replica all that has been taken. The last entry has the other fields of a batch.
func (r *replay) apply(last *pb.Batch) error {
	if err := r.closeEntry(last); err != nil {
		return err
	}
	request := &pb.FeedRequest{Shards: r.shards, FromIndex: r.replica.Progress()[0].AppliedIndex + 1}
	feed, err := replica.NewFeed(request, &pb.FeedReply{Entries: r.entries, ThroughIndex: r.index})
	if r.entries = nil; err != nil {
		return err
	}
	missing, err := r.replica.Apply(feed)
	if len(missing) > 0 {
		return errors.Join(err, fmt.Errorf("it lacks body %d.%d", missing[0].Serial, missing[0].Ordinal))
	}
	return err
}
