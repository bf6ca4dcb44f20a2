package verify

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A model is the workspace as the history makes it, and the sums of the rows that this leaves in the stores.
// It holds content only for merged files and mailboxes. Of the rest it needs only the hashes.
type model struct {
	*verifier
	version  uint64
	shards   []shardModel
	changed  map[keys.Key]uint64 // the last version that changed each key
	children map[string]int      // how many files and directories each directory holds, or has gained since a proved base
	batch    *api.Receipt        // the last, if more of its batch must follow
	past     provedBase
	note     string // what could not be checked
}

type shardModel struct {
	states map[subject]*state
	sums   [spans + 1]uint64
	// The digests of the rows in the suspect span, and the runs that have their receipts there, or anywhere after a proved base.
	rows     map[rowID]uint64
	receipts map[string]bool
}

// A state is what one name stands for now.
type state struct {
	entry *pb.Entry
	// Those of its newest row.
	version, digest uint64
	// These are loaded when first needed. Until then whole holds what a replica reported at the base.
	loaded   bool
	whole    []byte
	content  rope.Rope
	total    *big.Int
	messages [][]byte
}

func (s *state) wholeHash() []byte {
	if !s.loaded {
		return s.whole
	}
	hash := sha256.New()
	if s.entry.Edits > 0 {
		_, _ = s.content.WriteTo(hash)
	} else if s.entry.Kind != pb.Entry_MAILBOX {
		return nil
	}
	for _, message := range s.messages {
		storeapi.HashMessage(hash, message)
	}
	return hash.Sum(nil)
}

func newModel(v *verifier) *model {
	m := &model{verifier: v, version: v.base, changed: map[keys.Key]uint64{}, children: map[string]int{}}
	m.past = provedBase{lookedBack: v.base, loggedAt: v.base, counted: map[string]int{}, exact: map[string]bool{}}
	for range v.shards {
		m.shards = append(m.shards, shardModel{states: map[subject]*state{}, rows: map[rowID]uint64{}, receipts: map[string]bool{}})
	}
	return m
}

// expect adds a row, and returns its digest.
func (m *model) expect(shard int, id rowID, entry *pb.Entry, sha256 []byte) uint64 {
	digest, span := id.digest(entry, sha256), m.spanOf(id.version)
	if m.shards[shard].sums[span] += digest; span == m.suspect {
		m.shards[shard].rows[id] = digest
	}
	return digest
}

// stateOf returns a name's state, which is a fresh one if the name has never been used.
func (m *model) stateOf(shard int, s subject) *state {
	if m.shards[shard].states[s] == nil {
		m.shards[shard].states[s] = &state{entry: &pb.Entry{}}
	}
	return m.shards[shard].states[s]
}

func (m *model) exists(kind pb.AuditRow_Kind, path string) bool {
	s := m.shards[keys.ShardOfPath(path, len(m.shards))].states[subject{kind, path}]
	return s != nil && s.entry.Kind != pb.Entry_MISSING
}

// loadBase starts the model from one replica of each shard, when the history before the base is gone.
func (m *model) loadBase(ctx context.Context) error {
	for shard := 0; shard < len(m.shards) && m.base > 0 && !m.proved; shard++ {
		rows, err := m.baseRows(ctx, uint32(shard))
		if err != nil {
			return err
		}
		for _, row := range rows {
			id := rowID{subject{row.Kind, row.Name}, row.Version}
			digest := m.expect(shard, id, row.Entry, row.Sha256)
			m.shards[shard].states[id.subject] = &state{entry: row.Entry, version: row.Version, digest: digest, whole: row.WholeSha256}
			if row.Kind <= pb.AuditRow_DIRECTORY {
				m.children[keys.Parent(row.Name)]++
			}
		}
	}
	return nil
}

func (m *model) baseRows(ctx context.Context, shard uint32) (rows []*pb.AuditRow, err error) {
	var damaged []*pb.AuditRow
	errDamaged, err := errors.New("damaged"), fmt.Errorf("shard %d has no replica", shard)
	for _, h := range m.holders {
		if h.shard == shard && err != nil && !errors.Is(err, storeapi.ErrCollected) {
			rows = nil
			err = audit(ctx, h, &pb.AuditRequest{Shard: shard, Base: m.base, Version: m.base}, func(row *pb.AuditRow) { rows = append(rows, row) })
			// Sound replicas must not be held against a damaged one. Comparing that one names its damage.
			if i := slices.IndexFunc(rows, func(row *pb.AuditRow) bool { return row.Damage != "" }); err == nil && i >= 0 {
				damaged, err = rows, errDamaged
			}
		}
	}
	if damaged != nil && err != nil && !errors.Is(err, storeapi.ErrCollected) {
		return damaged, nil
	}
	return rows, err
}

// load fetches what a change to a name builds on: a file's body, or whatever the name held at the base.
func (m *model) load(ctx context.Context, name string, s *state) (err error) {
	if s.loaded {
		return nil
	}
	s.loaded, s.total = true, new(big.Int)
	switch base := m.stores.At(tenant, m.base); s.entry.Kind {
	case pb.Entry_FILE:
		var content []byte
		content, err = base.ReadFile(ctx, name, s.entry)
		s.content = rope.New(content)
	case pb.Entry_VALUE:
		s.total, err = base.Counter(ctx, name)
	case pb.Entry_MAILBOX:
		s.messages, _, err = base.Messages(ctx, name, 0, math.MaxInt)
	}
	return err
}

// mutate applies one mutation of the commit at the model's version, if it fits what is there.
func (m *model) mutate(ctx context.Context, mutation *pb.Mutation) error {
	directory := mutation.Op == pb.Mutation_ADD_DIR || mutation.Op == pb.Mutation_REMOVE_DIR
	shard, name := keys.ShardOf(mutation, len(m.shards)), subject{storeapi.AuditKind(storeapi.SpaceOf(mutation), directory), mutation.Key}
	s := m.stateOf(shard, name)
	if s.version == m.version { // A second change in one commit takes the place of the first.
		m.shards[shard].sums[m.spanOf(m.version)] -= s.digest
	}
	existed := s.entry.Kind != pb.Entry_MISSING
	var sum []byte
	var misfit string
	switch mutation.Op {
	case pb.Mutation_PUT_FILE:
		body := mutation.Body
		if len(body.GetDelta()) > 0 && (s.entry.Edits > 0 || delta.BaseOf(body.Delta) != delta.Under(s.entry)) {
			misfit = "has a delta against another body than the last of"
		}
		*s = state{entry: &pb.Entry{Kind: pb.Entry_FILE, Mode: mutation.Mode, MtimeNs: mutation.MtimeNs, Size: body.GetSize(), Body: body, BaseVersion: m.version, Age: mutation.Age}}
		if sum = body.GetSha256(); body.GetSize() == 0 {
			sum = storeapi.Sum(nil)
		}
		if mutation.Creates == existed {
			misfit = "is wrong about whether it creates"
		}
	case pb.Mutation_ADD_DIR:
		if *s = (state{entry: &pb.Entry{Kind: pb.Entry_DIRECTORY}}); existed {
			misfit = "adds a second"
		}
	case pb.Mutation_PUT_CONTEXT:
		*s, sum = state{entry: &pb.Entry{Kind: pb.Entry_VALUE, Size: uint64(len(mutation.Value))}}, storeapi.Sum(mutation.Value)
	case pb.Mutation_DELETE_FILE, pb.Mutation_REMOVE_DIR, pb.Mutation_DELETE_CONTEXT:
		if *s = (state{entry: &pb.Entry{}}); !existed && mutation.Op != pb.Mutation_DELETE_CONTEXT {
			misfit = "removes the missing"
		}
	default:
		if err := m.load(ctx, mutation.Key, s); err != nil {
			return err
		}
		sum, misfit = s.buildOn(mutation)
	}
	if misfit != "" {
		return differs(m.version, "the commit %s %s", misfit, name)
	}
	s.entry.Version = m.version
	s.version, s.digest = m.version, m.expect(shard, rowID{name, m.version}, s.entry, sum)
	if exists := s.entry.Kind != pb.Entry_MISSING; name.kind <= pb.AuditRow_DIRECTORY && exists && !existed {
		m.children[keys.Parent(name.name)]++
	} else if name.kind <= pb.AuditRow_DIRECTORY && existed && !exists {
		m.children[keys.Parent(name.name)]--
	}
	return nil
}

// buildOn applies a mutation that depends on what was there, and returns its row's hash or why it does not fit.
func (s *state) buildOn(mutation *pb.Mutation) (sum []byte, misfit string) {
	entry := s.entry
	switch mutation.Op {
	case pb.Mutation_EDIT_FILE:
		if entry.Kind != pb.Entry_FILE || mutation.Edit.GetBaseVersion() != entry.Version {
			return nil, "edits another version than the last of"
		}
		content, err := edit.Apply(s.content, mutation.Edit)
		if err != nil {
			return nil, "has an edit that does not fit"
		}
		s.content, entry.Size, entry.MtimeNs, entry.Edits = content, uint64(content.Len()), mutation.MtimeNs, entry.Edits+1
		entry.Age = mutation.Age
		return storeapi.SumOf(mutation.Edit), ""
	case pb.Mutation_ADD_COUNTER:
		entry.Kind = pb.Entry_VALUE
		return storeapi.Sum(s.total.Add(s.total, big.NewInt(mutation.Amount)).Append(nil, 10)), ""
	case pb.Mutation_SEND:
		entry.Kind, entry.Next, s.messages = pb.Entry_MAILBOX, entry.Next+1, append(s.messages, mutation.Value)
	case pb.Mutation_RECEIVE:
		if mutation.Amount < 1 || mutation.Amount > int64(len(s.messages)) {
			return nil, "receives messages that are not in"
		}
		entry.Oldest, s.messages = entry.Oldest+uint64(mutation.Amount), s.messages[mutation.Amount:]
	default:
		return nil, "does something unknown to"
	}
	return nil, ""
}

// checkTree checks, around a path that has just changed, that a directory exists exactly while
// something lies in it, and that no path is both a file and a directory.
func (m *model) checkTree(ctx context.Context, path string) error {
	for _, dir := range []string{path, keys.Parent(path)} {
		exists := m.exists(pb.AuditRow_DIRECTORY, dir)
		names, err := m.namesIn(ctx, dir)
		if err != nil {
			return err
		}
		if dir != "" && exists != (names > 0) {
			return differs(m.version, "directory %q holds %d names, and whether it exists is recorded as %t", dir, names, exists)
		} else if exists && m.exists(pb.AuditRow_FILE, dir) {
			return differs(m.version, "%q is both a file and a directory", dir)
		}
	}
	return nil
}
