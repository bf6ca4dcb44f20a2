package replica

import (
	"fmt"
	"math/big"
	"strings"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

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
		n, located := name{storeapi.SpaceOf(m), m.Key}, a.located
		row, err := a.mutate(s, n, m, inline)
		if err != nil {
			return fmt.Errorf("%s of %q: %w", m.Op, m.Key, err)
		}
		directory := m.Op == pb.Mutation_ADD_DIR || m.Op == pb.Mutation_REMOVE_DIR
		a.key = nameKey(appendGroupKey(a.key[:0], s.number, n.space, n.text, directory), version, serial)
		if n.space == pb.Space_PATHS && serial == 0 {
			a.listed[s.number].addMessage(a.key, row)
		} else {
			setMessage(a.batch, a.key, row)
		}
		c := nameChange{name: n, op: m.Op, creates: m.Creates, entry: row.Entry}
		if m.Op == pb.Mutation_PUT_FILE && m.Body.GetSerial() != 0 && isSmall(row.Entry) {
			c.piece = located[0]
		}
		if serial != 0 {
			a.pending.add(importKey{serial, s.number}, c)
		} else {
			a.writeThrough(s, c, version)
		}
	}
	return nil
}

// writeThrough gathers what show will do to a shard's cache and change log.
func (a *applier) writeThrough(s *shard, c nameChange, version uint64) {
	if c.name.space == pb.Space_PATHS {
		a.changing[s.number].add(c.name.text, version)
	}
	if c.creates || c.op == pb.Mutation_ADD_DIR {
		a.evicted = append(a.evicted, sightingOf(s, name{rosters, keys.Parent(c.name.text)}))
	}
	written := sightingOf(s, c.name)
	c.entry.Version = version
	switch c.op {
	case pb.Mutation_ADD_DIR, pb.Mutation_REMOVE_DIR: // what the path stands for now depends on both of its groups
		a.evicted = append(a.evicted, written)
		return
	case pb.Mutation_DELETE_FILE: // likewise
		a.evicted = append(a.evicted, written)
	case pb.Mutation_PUT_FILE:
		c.entry.BaseVersion = version
	case pb.Mutation_EDIT_FILE:
		a.edited = append(a.edited, editedFile{strings.Clone(c.name.text), c.entry.CloneVT()})
	}
	written.found = newCurrent(c.name, c.entry)
	written.found.locate(c.piece)
	a.cached = append(a.cached, written)
}

// mutate returns the row that a mutation makes, and writes any others that go with it. The row lasts until the next call.
func (a *applier) mutate(s *shard, n name, m *pb.Mutation, inline []byte) (*change, error) {
	switch m.Op {
	case pb.Mutation_PUT_FILE:
		a.usePieces(s, m.Body)
		*a.row.Entry = pb.Entry{
			Kind: pb.Entry_FILE, Mode: m.Mode, MtimeNs: m.MtimeNs, Size: m.Body.GetSize(), Body: m.Body, Age: m.Age,
			Content: inline, HasContent: m.Body.GetSerial() == 0 && len(m.Body.GetDelta()) == 0,
		}
		return &a.row, nil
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
		entry.Age = m.Age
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
	found, err := a.lastWritten(n), error(nil)
	if found == nil && a.unknownAt[s.number] > s.at.Load().version {
		found, err = a.loadCurrent(s, n, a.unknownAt[s.number])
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

// lastWritten returns what the batch has set a name to, or nil. Most batches never ask, so it indexes on demand.
func (a *applier) lastWritten(n name) current {
	if a.written == nil {
		a.written = make(map[name]current, cap(a.cached))
	}
	for ; a.indexedNames < len(a.cached); a.indexedNames++ {
		a.written[a.cached[a.indexedNames].name] = a.cached[a.indexedNames].found
	}
	return a.written[n]
}
