package verify

import (
	"bytes"
	"context"
	"fmt"
	"strconv"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// replay takes the model from the base to the head.
func (m *model) replay(ctx context.Context) error {
	var hasher hashchain.Hasher
	var previous []byte
	for end, err := range m.stores.At(tenant, m.head).History(ctx, m.base, true) {
		if err != nil {
			return err
		}
		if storeapi.Audited(end, end.Commit != nil, m.base, m.head) {
			if err := m.replayEnd(ctx, end, &hasher, previous); err != nil {
				return err
			}
		}
		if end.Commit != nil {
			previous = end.Commit.Hash
		}
	}
	if m.version != m.head {
		return differs(m.version+1, "the history has no such commit")
	}
	return nil
}

func (m *model) replayEnd(ctx context.Context, end *pb.End, hasher *hashchain.Hasher, previous []byte) error {
	commit, receipt, shards := end.Commit, end.Receipt, len(m.shards)
	if want := m.version + 1; commit != nil && (commit.Version != want || end.Head != want) || commit == nil && end.Head >= want {
		return differs(want, "the history has no such commit")
	} else if committed := receipt.GetOutcome() == api.Committed; committed != (commit != nil) || committed && receipt.Version != commit.Version {
		return differs(end.Head, "the receipt of run %q does not agree with its record", receipt.GetId())
	}
	home, run := keys.ShardOfName(receipt.GetId(), shards), subject{pb.AuditRow_RECEIPT, receipt.GetId()}
	// A store keeps a run's last receipt, so the span of an earlier one becomes suspect.
	if m.shards[home].receipts[run.name] {
		return differs(end.Head, "run %q has a second receipt", run.name)
	} else if m.spanOf(end.Head) == m.suspect {
		m.shards[home].receipts[run.name] = true
	}
	record := subject{pb.AuditRow_HISTORY, strconv.FormatUint(end.Serial, 10)}
	m.expect(keys.ShardOfVersion(end.Head, shards), rowID{record, end.Head}, nil, storeapi.SumOf(end))
	end.Commit = nil
	m.expect(home, rowID{run, end.Head}, nil, storeapi.SumOf(end))
	if end.Commit = commit; commit == nil {
		return nil
	}

	var mutations []*pb.Mutation
	var chunksHash []byte
	for number := range commit.Chunks {
		chunk, err := m.stores.Chunk(ctx, tenant, end, number)
		if err != nil {
			return err
		}
		for _, mutation := range chunk.Mutations {
			key := keys.File
			if mutation.Op > pb.Mutation_DELETE_FILE {
				key = keys.Context
			}
			if version := m.changed[key(mutation.Key)]; version > chunk.Head {
				return differs(end.Head, "run %q imports %q, which version %d changed after it was logged", run.name, mutation.Key, version)
			}
		}
		name := subject{pb.AuditRow_CHUNK, fmt.Sprintf("%d/%d", end.Serial, number)}
		m.expect(logfeed.ShardOfChunks(end.Serial, shards), rowID{name, end.Head}, nil, storeapi.SumOf(chunk))
		mutations, chunksHash = append(mutations, chunk.Mutations...), hasher.Chunk(chunksHash, chunk)
	}
	if !bytes.Equal(commit.Hash, hasher.Commit(previous, end, chunksHash)) {
		return differs(end.Head, "the hash of run %q's commit does not follow from its content and the commit before it", run.name)
	} else if commit.Fork >= commit.Version {
		return differs(end.Head, "run %q forked at version %d, which is not before its commit", run.name, commit.Fork)
	}
	for _, key := range commit.Reads {
		if version := m.changed[key]; version > commit.Fork {
			return differs(end.Head, "run %q read %s at version %d, but version %d had changed it", run.name, m.describe(ctx, key, version), commit.Fork, version)
		}
	}
	if err := m.checkSearches(ctx, run.name, commit); err != nil {
		return err
	}
	return m.commit(ctx, commit, append(mutations, commit.Mutations...))
}

func (m *model) commit(ctx context.Context, commit *pb.Commit, mutations []*pb.Mutation) error {
	m.version = commit.Version
	if commit.Policy != nil {
		m.changed[keys.Policy()] = m.version
	}
	for _, mutation := range mutations {
		keys.Changed(mutation, func(key keys.Key, _ bool) { m.changed[key] = m.version })
		if err := m.mutate(ctx, mutation); err != nil {
			return err
		}
	}
	for _, mutation := range mutations {
		if storeapi.SpaceOf(mutation) == pb.Space_PATHS && (mutation.Op != pb.Mutation_PUT_FILE || mutation.Creates) {
			if err := m.checkTree(mutation.Key); err != nil {
				return err
			}
		}
	}
	return nil
}

// describe names a key by the mutation that changed it at version, since the history holds only its hash.
func (m *model) describe(ctx context.Context, key keys.Key, version uint64) string {
	text := fmt.Sprintf("the key %016x", key)
	end, err := m.stores.At(tenant, version).Commit(ctx)
	if err != nil {
		return text
	}
	for mutation, err := range m.stores.Mutations(ctx, tenant, end) {
		if err == nil {
			keys.Changed(mutation, func(changed keys.Key, _ bool) {
				if changed == key {
					text = fmt.Sprintf("something about %q", mutation.Key)
				}
			})
		}
	}
	return text
}
