package verify

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"strconv"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// stretchBytes is about how much of the history is held at once.
const stretchBytes = 8 << 20

// replay takes the model from the base to the head.
func (m *model) replay(ctx context.Context) error {
	var hasher hashchain.Hasher
	var previous []byte
	for ends, err := range m.stretches(ctx) {
		if err != nil {
			return err
		}
		for _, end := range ends {
			switch {
			case storeapi.Audited(end, end.Commit != nil, m.base, m.head, m.proved):
				if err := m.replayEnd(ctx, end, &hasher, previous); err != nil {
					return err
				}
			case m.proved && end.Commit != nil && end.Receipt.CheckedVersion > m.base:
				m.batch = end.Receipt
			case m.proved && end.Commit == nil && end.Head == m.head:
				// Replicas may differ in which of these they have yet, but each reports one whose bodies it cannot read.
				m.shards[keys.ShardOfName(end.Receipt.GetId(), len(m.shards))].receipts[end.Receipt.GetId()] = true
			}
			if end.Commit != nil {
				previous = end.Commit.Hash
			}
		}
	}
	if m.version != m.head {
		return differs(m.version+1, "the history has no such commit")
	} else if m.batch != nil && !m.unfinished {
		return differs(m.version, "run %q was checked at version %d, which has not landed", m.batch.Id, m.batch.CheckedVersion)
	}
	return nil
}

// stretches yields the history in parts, for each of which the model has recalled the names.
func (m *model) stretches(ctx context.Context) iter.Seq2[[]*pb.End, error] {
	return func(yield func([]*pb.End, error) bool) {
		var ends []*pb.End
		var mutations []*pb.Mutation
		size := 0
		for end, err := range m.stores.At(tenant, m.head).History(ctx, m.base, true) {
			if err != nil {
				yield(nil, err)
				return
			}
			ends, mutations = append(ends, end), append(mutations, end.Commit.GetMutations()...)
			if size += end.SizeVT(); len(ends)+len(mutations) >= askedNames || size >= stretchBytes {
				if !yield(ends, m.recall(ctx, mutations)) {
					return
				}
				ends, mutations, size = nil, nil, 0
			}
		}
		yield(ends, m.recall(ctx, mutations))
	}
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
	} else if m.proved || m.spanOf(end.Head) == m.suspect {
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
		} else if err := cmp.Or(m.recall(ctx, chunk.Mutations), m.lookBack(ctx, chunk.Head)); err != nil {
			return err
		}
		m.past.loggedAt = min(m.past.loggedAt, chunk.Head)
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
	if len(commit.Reads) > 0 {
		if err := m.lookBack(ctx, commit.Fork); err != nil {
			return err
		}
	}
	for _, key := range commit.Reads {
		if version := m.changed[key]; version > commit.Fork {
			return differs(end.Head, "run %q read %s at version %d, but version %d had changed it", run.name, m.describe(ctx, key, version), commit.Fork, version)
		}
	}
	if err := m.followBatch(receipt); err != nil {
		return err
	} else if err := m.checkSearches(ctx, run.name, commit); err != nil {
		return err
	}
	return m.commit(ctx, commit, append(mutations, commit.Mutations...))
}

// followBatch wants the runs that shared a check to be one tenant's, and to fill the versions up to the one that was checked.
// What the check read is among the first one's reads.
func (m *model) followBatch(receipt *api.Receipt) error {
	open, checked := m.batch, receipt.CheckedVersion
	switch {
	case open != nil && (checked != open.CheckedVersion || receipt.CheckedBy != open.CheckedBy || receipt.Tenant != open.Tenant):
		return differs(receipt.Version, "run %q landed within the batch of run %q", receipt.Id, open.CheckedBy)
	case checked != 0 && checked < receipt.Version:
		return differs(receipt.Version, "run %q was checked at version %d, which lacks its changes", receipt.Id, checked)
	case checked != 0 && open == nil && receipt.CheckedBy != receipt.Id && (m.proved || m.version > m.base):
		return differs(receipt.Version, "run %q landed apart from the batch of run %q", receipt.Id, receipt.CheckedBy)
	}
	if m.batch = nil; checked > receipt.Version {
		m.batch = receipt
	}
	return nil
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
		if changesTree(mutation) {
			if err := m.checkTree(ctx, mutation.Key); err != nil {
				return err
			}
		}
	}
	return nil
}

func changesTree(mutation *pb.Mutation) bool {
	return storeapi.SpaceOf(mutation) == pb.Space_PATHS && (mutation.Op != pb.Mutation_PUT_FILE || mutation.Creates)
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
