package sim

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/branchyard/branchyard/internal/sequencer/consensus"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A ledgerAudit collects the committed log and the sequencers' snapshots, to judge them with no pipeline.
type ledgerAudit struct {
	entries   map[uint64][]byte   // empty for one that is not a batch
	snapshots map[uint64][]uint64 // hashes, by index
	named     map[uint64]uint64   // the highest version that a reply named while so much was committed
	answers   answerAudit
}

func newLedgerAudit() ledgerAudit {
	answers := answerAudit{heads: map[uint64]bool{}, amended: map[uint64][]*pb.Request{}, accepted: map[uint64]*pb.Accepted{}}
	return ledgerAudit{map[uint64][]byte{}, map[uint64][]uint64{}, map[uint64]uint64{}, answers}
}

func (a *ledgerAudit) noteReply(n *sequencerNode, response *pb.Response) {
	_, committed := n.core.Group().Leading()
	a.named[committed] = max(a.named[committed], response.Head)
}

// collect notes what a sequencer's disk has newly committed, or made its base.
func (a *ledgerAudit) collect(n *sequencerNode) {
	log, next := n.core.Group().Log, consensus.GenesisIndex+1+uint64(len(a.entries))
	if applied := n.core.Group().Applied(); next <= applied {
		entries, _ := log.Entries(next, applied, 1<<30) // another sequencer has any that this one cannot read
		for _, entry := range entries {
			a.entries[entry.GetIndex()] = nil
			if entry.GetType() == raftpb.EntryNormal {
				a.entries[entry.GetIndex()] = entry.Data
			}
		}
	}
	if base := log.Base().GetIndex(); base != n.base {
		n.base = base
		if head, data, err := log.ReadSnapshot(); err == nil {
			a.snapshots[head.Index] = append(a.snapshots[head.Index], xxhash.Sum64(data))
		}
	}
}

// judge replays the log on one thread. Every snapshot must be that replay's, and every commit valid by a plain map.
func (a *ledgerAudit) judge(shards int, last uint64, retention *retentionAudit) error {
	if _, found := a.entries[last]; !found {
		return fmt.Errorf("the audit has %d entries, of a log that reaches %d", len(a.entries), last)
	}
	state, v := ledger.NewState(shards), plainValidator{changed: map[keys.Key]uint64{}, chunks: map[uint64][]*pb.Chunk{}}
	for i := range uint64(len(a.entries)) {
		index := consensus.GenesisIndex + 1 + i
		if data := a.entries[index]; len(data) > 0 {
			batch := new(pb.Batch)
			if err := batch.UnmarshalVT(data); err != nil {
				return err
			}
			for _, record := range batch.Records {
				a.answers.take(record)
				retention.take(record.GetEnd())
				if err := v.take(record); err != nil {
					return err
				}
			}
			state.Apply(index, batch)
			if err := errors.Join(a.answers.judgeBatches(batch), retention.judge(batch, state.Config().KeepVersions)); err != nil {
				return err
			}
		}
		if a.named[index] > state.Head() {
			return fmt.Errorf("a reply named version %d before it was committed", a.named[index])
		}
		if err := errors.Join(a.answers.judge(index), a.judgeSnapshots(index, state)); err != nil {
			return err
		}
	}
	return nil
}

func (a *ledgerAudit) judgeSnapshots(index uint64, state *ledger.State) error {
	if len(a.snapshots[index]) == 0 {
		return nil
	}
	want := xxhash.New()
	if _, err := state.Snapshot().WriteTo(want); err != nil {
		return err
	}
	for _, got := range a.snapshots[index] {
		if got != want.Sum64() {
			return fmt.Errorf("a snapshot at %d is not what the log determines", index)
		}
	}
	return nil
}

// A plainValidator checks the log's commits again.
type plainValidator struct {
	changed   map[keys.Key]uint64
	chunks    map[uint64][]*pb.Chunk // by serial
	hasher    hashchain.Hasher
	hash      []byte
	forgotten uint64 // by the ledger, which can validate nothing older
}

func (v *plainValidator) take(record *pb.Record) error {
	if chunk := record.GetChunk(); chunk != nil {
		v.chunks[chunk.Serial] = append(v.chunks[chunk.Serial][:chunk.Number], chunk)
	}
	v.forgotten = max(v.forgotten, record.GetMarks().GetForgottenVersion())
	end := record.GetEnd()
	commit := end.GetCommit()
	if commit == nil {
		return nil
	}
	if err := v.current(commit, commit.Fork, commit.Reads...); err != nil {
		return err
	}
	if commit.Fork < v.forgotten && len(commit.Reads) > 0 {
		return fmt.Errorf("version %d was validated from %d, which is forgotten", commit.Version, commit.Fork)
	}
	var chunksHash []byte
	chunks := v.chunks[end.Serial][:commit.Chunks]
	for _, chunk := range chunks {
		chunksHash = v.hasher.Chunk(chunksHash, chunk)
		for _, m := range chunk.Mutations {
			if err := v.current(commit, chunk.Head, keys.File(m.Key)); err != nil && m.Op <= pb.Mutation_DELETE_FILE {
				return err
			}
		}
	}
	for _, chunk := range chunks {
		v.mark(commit.Version, chunk.Mutations)
	}
	v.mark(commit.Version, commit.Mutations)
	v.hash = v.hasher.Commit(v.hash, end, chunksHash)
	if !bytes.Equal(v.hash, commit.Hash) {
		return fmt.Errorf("version %d breaks the chain of hashes", commit.Version)
	}
	return nil
}

func (v *plainValidator) current(commit *pb.Commit, since uint64, read ...keys.Key) error {
	for _, key := range read {
		if version := v.changed[key]; version > since {
			return fmt.Errorf("version %d is a wrong commit: it read at %d a key that changed at %d", commit.Version, since, version)
		}
	}
	return nil
}

func (v *plainValidator) mark(version uint64, mutations []*pb.Mutation) {
	for _, m := range mutations {
		keys.Changed(m, func(key keys.Key, _ bool) { v.changed[key] = version })
	}
}
