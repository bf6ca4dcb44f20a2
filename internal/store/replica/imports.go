package replica

import (
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Imports and the cache
//
// An import's rows are written as its chunks arrive, and take effect at its commit, which does not repeat them. So each
// shard also keeps those changes in memory, and the commit writes them through the cache as if they were its own.
// A shard that lacks some, after a restart or because they were too many, empties its cache instead.

const (
	// The changes that wait may take one part in pendingPart of a replica's memory.
	pendingPart = 16
	// pendingOverhead is about what one of them takes besides its name and content.
	pendingOverhead = 500
)

// A nameChange is what the cache must learn of one mutation.
type nameChange struct {
	name    name
	op      pb.Mutation_Op
	creates bool
	entry   *pb.Entry // without its version
	piece   location  // the first of a staged body
}

// A pendingImport has one shard's changes from an import's first chunks.
type pendingImport struct {
	chunks  uint32
	changes []nameChange
	bytes   int64
}

type importKey struct {
	serial uint64
	shard  uint32
}

// pendingImports holds the imports that have not ended. Replica.writing guards it.
type pendingImports struct {
	imports    map[importKey]*pendingImport
	room       int64 // bytes
	oldestLive uint64
}

func newPendingImports(memory int64) pendingImports {
	return pendingImports{imports: map[importKey]*pendingImport{}, room: memory / pendingPart}
}

// beginChunk must come before a chunk's changes are added.
func (p *pendingImports) beginChunk(key importKey, number uint32) {
	switch known := p.imports[key]; {
	case known == nil && number == 0:
		p.imports[key] = &pendingImport{chunks: 1}
	case known != nil && known.chunks == number:
		known.chunks++
	default:
		p.remove(key)
	}
}

// add keeps a copy of a change.
func (p *pendingImports) add(key importKey, c nameChange) {
	known := p.imports[key]
	bytes := int64(pendingOverhead + len(c.name.text) + len(c.entry.Content))
	if known == nil || bytes > p.room {
		p.remove(key)
		return
	}
	c.name.text, c.entry = strings.Clone(c.name.text), c.entry.CloneVT()
	known.changes = append(known.changes, c)
	known.bytes += bytes
	p.room -= bytes
}

// take removes an import that has a number of chunks, and returns its changes if it has them all.
func (p *pendingImports) take(key importKey, chunks uint32) (changes []nameChange, complete bool) {
	known := p.imports[key]
	p.remove(key)
	if known == nil || known.chunks != chunks {
		return nil, false
	}
	return known.changes, true
}

func (p *pendingImports) remove(key importKey) {
	if known := p.imports[key]; known != nil {
		p.room += known.bytes
		delete(p.imports, key)
	}
}

// dropEnded removes the imports whose runs ended without a commit.
func (p *pendingImports) dropEnded(oldestLive uint64) {
	if oldestLive <= p.oldestLive {
		return
	}
	p.oldestLive = oldestLive
	for key := range p.imports {
		if key.serial < oldestLive {
			p.remove(key)
		}
	}
}

// publishImport lets the chunks of a run take effect on a shard.
func (a *applier) publishImport(s *shard, end *pb.End) {
	version := end.Commit.Version
	s.publish(end.Serial, version)
	_ = a.batch.Set(serialKey(s.number, tableImports, end.Serial), appendNumber(nil, version), nil)
	changes, complete := a.pending.take(importKey{end.Serial, s.number}, end.Commit.Chunks)
	if !complete {
		a.unknownAt[s.number] = version
	}
	for _, c := range changes {
		a.writeThrough(s, c, version)
		dir := shardDir{s, keys.Parent(c.name.text)}
		if last := len(a.importedDirs) - 1; c.creates && (last < 0 || a.importedDirs[last] != dir) {
			a.importedDirs = append(a.importedDirs, dir)
		}
	}
}
