// Package storetest makes random but valid logs, and runs real stores on them, for tests.
package storetest

import (
	"bytes"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Shards is how many shards the logs are for.
const Shards = 4

// The names that logs use. Imports write only ImportPaths. "a" and "b/c" are files at times and directories at others.
var (
	Paths       = []string{"a", "a/x", "a/y", "b/c", "b/c/d", "b/e", "hot", "odd\x01\xff/\x02", "z"}
	ImportPaths = []string{"in/1", "in/2", "in/deep/3", "in/deep/4"}
	Keys        = []string{"k", "k\x00", "k\x00\x01", "k/1", "other"}
)

// A Workspace is what one version holds.
type Workspace struct {
	Files, Context map[string][]byte
	Counters       map[string]*big.Int
	Mailboxes      map[string][][]byte
}

// Directories returns every directory but the root.
func (w Workspace) Directories() map[string]bool {
	dirs := map[string]bool{}
	for path := range w.Files {
		for dir := keys.Parent(path); dir != ""; dir = keys.Parent(dir) {
			dirs[dir] = true
		}
	}
	return dirs
}

// An Entry is one entry of the log, and the bodies that were staged before it.
type Entry struct {
	Batch  *pb.Batch
	Bodies []Body
}

// A Body is a staged body.
type Body struct {
	Shard int
	Body  *pb.Body
	Data  []byte
}

// Pieces returns the pieces of the entry's bodies.
func (e Entry) Pieces() (pieces []*pb.Piece) {
	for _, body := range e.Bodies {
		for number, data := range slices.Collect(slices.Chunk(body.Data, storeapi.PieceSize)) {
			pieces = append(pieces, &pb.Piece{Shard: uint32(body.Shard), Serial: body.Body.Serial, Ordinal: body.Body.Ordinal, Number: uint32(number), Data: data})
		}
	}
	return pieces
}

// A Log grows by Add, the same way for the same seed.
type Log struct {
	// Entries[i] has index i + 1, and Versions[v] is version v.
	Entries  []Entry
	Versions []Workspace
	// Outputs holds the output of each run that has ended.
	Outputs map[string][]byte
	// Horizon goes into later batches.
	Horizon uint64

	random          *rand.Rand
	serial          uint64
	ordinal         uint32
	hash            []byte
	written         map[string]uint64    // the version of each file
	stored          map[string]*pb.Entry // the files that were last put whole or as a delta, with their content
	entry           Entry
	importing       uint64 // the serial of the pending import, or zero
	imported        map[string][]byte
	importedBodies  map[string]*pb.Body
	chunks          uint32
	chunksHash      []byte
	chunkInThisStep bool
}

// NewLog returns an empty log.
func NewLog(seed uint64) *Log {
	empty := Workspace{map[string][]byte{}, map[string][]byte{}, map[string]*big.Int{}, map[string][][]byte{}}
	return &Log{
		Versions: []Workspace{empty}, Outputs: map[string][]byte{}, random: rand.New(rand.NewPCG(seed, 0)), written: map[string]uint64{},
		stored: map[string]*pb.Entry{}, importedBodies: map[string]*pb.Body{},
	}
}

// Head returns the newest version.
func (l *Log) Head() uint64 { return uint64(len(l.Versions) - 1) }

// Add appends an entry with a few random records.
func (l *Log) Add() Entry {
	return l.add(func() {
		for range 1 + l.random.IntN(3) {
			switch choice := l.random.IntN(10); {
			case choice == 0:
				l.serial++
				l.body(l.serial, l.random.IntN(Shards), l.bytes(3000))
				l.end(l.serial, nil)
			case choice <= 2:
				l.stepImport()
			default:
				l.commitRandom()
			}
		}
	})
}

// AddFile appends an entry that writes one file.
func (l *Log) AddFile(path string, content []byte) Entry {
	return l.add(func() {
		l.serial++
		next := l.next()
		l.commit(l.serial, next, &pb.Commit{Mutations: []*pb.Mutation{l.put(l.serial, next.Files, path, content)}})
	})
}

// AddDeletion appends an entry that deletes one file.
func (l *Log) AddDeletion(path string) Entry {
	return l.add(func() {
		l.serial++
		next := l.next()
		delete(next.Files, path)
		l.commit(l.serial, next, &pb.Commit{Mutations: []*pb.Mutation{{Op: pb.Mutation_DELETE_FILE, Key: path}}})
	})
}

// AddImagePart appends an entry that stores a part of an image under a context key, in place of any other.
func (l *Log) AddImagePart(key string, data []byte) Entry {
	return l.add(func() {
		l.serial++
		id := fmt.Sprint(key, "/", l.serial)
		for keys.ShardOfName(id, Shards) != keys.ShardOfName(key, Shards) {
			id += "x"
		}
		next := l.next()
		next.Context[key], _ = (&pb.StoredPart{Body: &pb.Body{Serial: l.serial}}).MarshalVT()
		put := &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: key, Value: next.Context[key]}
		l.Versions = append(l.Versions, next)
		l.endAs(id, l.serial, &pb.Commit{Fork: l.Head() - 1, Version: l.Head(), Mutations: []*pb.Mutation{put}}, data)
	})
}

// AddEdits appends an entry in which each of count commits edits a file.
func (l *Log) AddEdits(path string, count int) Entry {
	return l.add(func() {
		for range count {
			l.serial++
			next := l.next()
			l.commit(l.serial, next, &pb.Commit{Mutations: []*pb.Mutation{l.edit(next, path)}})
		}
	})
}

// AddRewrites appends an entry in which each of count commits changes a little of a file.
func (l *Log) AddRewrites(path string, count int) Entry {
	return l.add(func() {
		for range count {
			l.serial++
			next := l.next()
			l.commit(l.serial, next, &pb.Commit{Mutations: []*pb.Mutation{l.rewrite(next, path)}})
		}
	})
}

func (l *Log) add(fill func()) Entry {
	l.entry, l.chunkInThisStep = Entry{Batch: &pb.Batch{}}, false
	fill()
	batch := l.entry.Batch
	if batch.Head, batch.Horizon, batch.OldestLiveSerial = l.Head(), l.Horizon, l.serial+1; l.importing != 0 {
		batch.OldestLiveSerial = l.importing
	}
	l.Entries = append(l.Entries, l.entry)
	return l.entry
}

func (l *Log) next() Workspace {
	w := l.Versions[l.Head()]
	return Workspace{maps.Clone(w.Files), maps.Clone(w.Context), maps.Clone(w.Counters), maps.Clone(w.Mailboxes)}
}

func (l *Log) bytes(limit int) []byte {
	data := make([]byte, l.random.IntN(limit))
	for i := range data {
		data[i] = byte(l.random.Uint32())
	}
	return data
}

func (l *Log) body(serial uint64, shard int, data []byte) *pb.Body {
	body := &pb.Body{Size: uint64(len(data)), Sha256: storeapi.Sum(data), Inline: data}
	if len(data) > 200 {
		l.ordinal++
		body.Serial, body.Ordinal, body.Inline = serial, l.ordinal, nil
		l.entry.Bodies = append(l.entry.Bodies, Body{shard, body, data})
	}
	return body
}

func (l *Log) put(serial uint64, files map[string][]byte, path string, content []byte) *pb.Mutation {
	_, exists := l.Versions[l.Head()].Files[path]
	files[path] = content
	return &pb.Mutation{Key: path, Creates: !exists, Mode: 0o100644, MtimeNs: int64(serial), Body: l.body(serial, keys.ShardOfPath(path, Shards), content)}
}

func (l *Log) edit(w Workspace, path string) *pb.Mutation {
	old, insert := w.Files[path], l.bytes(40)
	offset := l.random.IntN(len(old) + 1)
	remove := l.random.IntN(min(20, len(old)-offset) + 1)
	w.Files[path] = slices.Concat(old[:offset], insert, old[offset+remove:])
	splice := &pb.Splice{Offset: uint64(offset), Remove: uint64(remove), Insert: insert}
	return &pb.Mutation{
		Op: pb.Mutation_EDIT_FILE, Key: path, MtimeNs: int64(l.serial),
		Edit: &pb.Edit{BaseVersion: l.written[path], BaseSize: uint64(len(old)), Splices: []*pb.Splice{splice}},
	}
}

// rewrite replaces a file with nearly the same bytes, as a delta where a worker would.
func (l *Log) rewrite(w Workspace, path string) *pb.Mutation {
	l.edit(w, path)
	content := w.Files[path]
	splices := delta.Make(l.stored[path], content)
	if splices == nil {
		return l.put(l.serial, w.Files, path, content)
	}
	return &pb.Mutation{Key: path, Mode: 0o100644, MtimeNs: int64(l.serial), Body: &pb.Body{Size: uint64(len(content)), Sha256: storeapi.Sum(content), Delta: splices}}
}

func pick(random *rand.Rand, names []string) string { return names[random.IntN(len(names))] }

func (l *Log) commitRandom() {
	l.serial++
	w, commit, paths := l.next(), &pb.Commit{}, Paths
	if l.importing == 0 {
		paths = slices.Concat(Paths, ImportPaths)
	}
	add := func(m *pb.Mutation) { commit.Mutations = append(commit.Mutations, m) }
	path := pick(l.random, paths)
	commit.Reads = []uint64{keys.File(path)}
	_, exists := w.Files[path]
	switch choice := l.random.IntN(7); {
	case exists && choice > 3:
		add(l.rewrite(w, path))
	case exists && choice < 2:
		add(l.edit(w, path))
	case exists && choice == 2:
		delete(w.Files, path)
		add(&pb.Mutation{Op: pb.Mutation_DELETE_FILE, Key: path})
	default:
		for _, other := range slices.Sorted(maps.Keys(w.Files)) {
			if keys.Parent(other) == path || keys.Parent(path) == other {
				delete(w.Files, other)
				add(&pb.Mutation{Op: pb.Mutation_DELETE_FILE, Key: other})
			}
		}
		add(l.put(l.serial, w.Files, path, l.bytes(1000)))
	}
	switch key, value := pick(l.random, Keys), l.bytes(20); l.random.IntN(6) {
	case 0:
		w.Context[key] = value
		add(&pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: key, Value: value})
	case 1:
		delete(w.Context, key)
		add(&pb.Mutation{Op: pb.Mutation_DELETE_CONTEXT, Key: key})
	case 2:
		amount := l.random.Int64() - 1<<61
		total := big.NewInt(amount)
		if before := w.Counters[key]; before != nil {
			total.Add(total, before)
		}
		w.Counters[key] = total
		add(&pb.Mutation{Op: pb.Mutation_ADD_COUNTER, Key: key, Amount: amount})
	case 3:
		if len(w.Mailboxes[key]) > 0 {
			w.Mailboxes[key] = w.Mailboxes[key][1:]
			add(&pb.Mutation{Op: pb.Mutation_RECEIVE, Key: key, Amount: 1})
		}
	case 4:
		w.Mailboxes[key] = append(slices.Clone(w.Mailboxes[key]), value, bytes.ToUpper(value))
		add(&pb.Mutation{Op: pb.Mutation_SEND, Key: key, Value: value})
		add(&pb.Mutation{Op: pb.Mutation_SEND, Key: key, Value: bytes.ToUpper(value)})
	}
	l.commit(l.serial, w, commit)
}

// stepImport logs a chunk, or ends the pending import with or without a commit.
func (l *Log) stepImport() {
	if l.importing == 0 {
		l.serial++
		l.importing, l.imported, l.chunks, l.chunksHash = l.serial, map[string][]byte{}, 0, nil
	}
	path := pick(l.random, ImportPaths)
	if _, taken := l.imported[path]; !taken {
		chunk := &pb.Chunk{Serial: l.importing, Number: l.chunks, Head: l.Head(), Mutations: []*pb.Mutation{l.put(l.importing, l.imported, path, l.bytes(1000))}}
		l.entry.Batch.Records = append(l.entry.Batch.Records, &pb.Record{Kind: &pb.Record_Chunk{Chunk: chunk}})
		l.importedBodies[path] = chunk.Mutations[0].Body
		l.chunks, l.chunksHash, l.chunkInThisStep = l.chunks+1, new(hashchain.Hasher).Chunk(l.chunksHash, chunk), true
		return
	} else if l.chunkInThisStep {
		return // An import submits only after its chunks are acknowledged.
	}
	if l.random.IntN(3) == 0 {
		l.end(l.importing, nil)
	} else {
		w := l.next()
		for path, content := range l.imported {
			w.Files[path], l.written[path] = content, l.Head()+1
			l.stored[path] = &pb.Entry{Body: l.importedBodies[path], BaseVersion: l.Head() + 1, Content: content}
		}
		l.commit(l.importing, w, &pb.Commit{Chunks: l.chunks})
	}
	l.importing = 0
}

func (l *Log) commit(serial uint64, w Workspace, commit *pb.Commit) {
	commit.Fork, commit.Version = l.Head(), l.Head()+1
	for _, m := range commit.Mutations {
		if m.Op <= pb.Mutation_EDIT_FILE {
			l.written[m.Key], l.stored[m.Key] = commit.Version, &pb.Entry{Body: m.Body, BaseVersion: commit.Version, Content: w.Files[m.Key]}
		}
	}
	directories := func(op pb.Mutation_Op, in, notIn map[string]bool) (mutations []*pb.Mutation) {
		for _, dir := range slices.Sorted(maps.Keys(in)) {
			if !notIn[dir] {
				mutations = append(mutations, &pb.Mutation{Op: op, Key: dir})
			}
		}
		return mutations
	}
	before, after := l.Versions[l.Head()].Directories(), w.Directories()
	commit.Mutations = slices.Concat(directories(pb.Mutation_REMOVE_DIR, before, after), commit.Mutations, directories(pb.Mutation_ADD_DIR, after, before))
	l.Versions = append(l.Versions, w)
	l.end(serial, commit)
}

func (l *Log) end(serial uint64, commit *pb.Commit) {
	l.endAs(fmt.Sprint("run-", serial), serial, commit, l.bytes(300))
}

func (l *Log) endAs(id string, serial uint64, commit *pb.Commit, output []byte) {
	l.Outputs[id] = output
	end := &pb.End{
		Serial: serial, Head: l.Head(), Commit: commit, Receipt: &api.Receipt{Id: id, Outcome: api.Aborted},
		Output: l.body(serial, keys.ShardOfName(id, Shards), l.Outputs[id]),
	}
	if commit != nil {
		var chunks []byte
		if end.Receipt.Outcome, end.Receipt.Version = api.Committed, commit.Version; commit.Chunks > 0 {
			chunks = l.chunksHash
		}
		l.hash = new(hashchain.Hasher).Commit(l.hash, end, chunks)
		commit.Hash = l.hash
	}
	l.entry.Batch.Records = append(l.entry.Batch.Records, &pb.Record{Kind: &pb.Record_End{End: end}})
}
