package ledger

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Publishing a large import
//
// One commit publishes millions of keys, and other commits must not wait while they are validated and marked. So the
// leader goes through the chunks in steps, between other calls. It validates each chunk's reads and from then on
// watches them, and it collects the changed keys in a set. The commit then only looks at the watch, and attaches the
// set to the index. None of this is logged, and a new leader starts again.

// defaultImportStep is a few milliseconds' work.
const defaultImportStep = 1 << 15

// A publication is what a leader has worked out about an import's first chunks.
type publication struct {
	reads        *watch
	changes      *keySet
	chunks, step int
}

func importKeys(chunks []*pb.ChunkSummary) (count int) {
	for _, chunk := range chunks {
		count += len(chunk.Reads) + len(chunk.Changes)
	}
	return count
}

// preparesImport reports whether a call is to publish more than fits a step. If so it has taken one, and the call
// will be decided again. An import with no other run live keeps nobody waiting.
func (cv *commitValidator) preparesImport(r *run, c *call) bool {
	s := cv.state
	if c.commit == nil || len(r.chunks) == 0 {
		return false
	}
	if r.publication == nil {
		if s.runs.count == 1 || importKeys(r.chunks) <= cv.options.ImportStep {
			return false
		}
		r.publication = &publication{reads: s.changed.watch(), changes: &keySet{}, step: cv.options.ImportStep}
	}
	work := s.prepareChunks(r, cv.options.ImportStep)
	if work == 0 {
		return false
	}
	cv.draft.work = max(cv.draft.work, flushWork) // one step to a batch
	if c.due == 0 {
		c.due = cv.clock + holdCalls
	}
	if cv.clock >= c.due {
		cv.answer(c, &pb.Response{Status: pb.Response_WAITING})
	} else {
		cv.enqueue(Call{c, place{lane: c.request.Tenant, work: uint64(work)}})
	}
	return true
}

// prepareChunks adds chunks to a run's publication until it has taken so many keys, and returns how many it took.
func (s *State) prepareChunks(r *run, enough int) (taken int) {
	p := r.publication
	if p.reads.missed {
		p.reads.missed, p.chunks = false, 0
	}
	for ; p.chunks < len(r.chunks) && taken < enough && len(p.reads.stale) == 0; p.chunks++ {
		chunk := r.chunks[p.chunks]
		p.reads.stale = s.appendStale(p.reads.stale, chunk.Head, chunk.Reads...)
		p.reads.keys.add(chunk.Reads)
		p.changes.add(chunk.Changes)
		taken += 1 + len(chunk.Reads) + len(chunk.Changes)
	}
	return taken
}

// staleInChunks returns some of the keys that changed under a run's chunks, if any did.
func (s *State) staleInChunks(r *run) []*pb.Stale {
	if p := r.publication; p != nil {
		s.prepareChunks(r, importKeys(r.chunks)+len(r.chunks))
		var copies []*pb.Stale // since a reply's are named, and then encoded on another thread
		for _, stale := range p.reads.stale {
			copies = append(copies, stale.CloneVT())
		}
		return copies
	}
	for _, chunk := range r.chunks {
		if stale := s.appendStale(nil, chunk.Head, chunk.Reads...); len(stale) > 0 {
			return stale
		}
	}
	return nil
}

// appendChunkChanges adds the keys that a run's valid chunks change. Of a large import it adds only those that are held.
func (s *State) appendChunkChanges(changed []keys.Key, r *run) []keys.Key {
	if r.publication == nil {
		for _, chunk := range r.chunks {
			changed = append(changed, chunk.Changes...)
		}
		return changed
	}
	held := r.publication.changes.among(s.reservations.Keys())
	return append(changed, distinct(held)...)
}

// dropChunks follows the end of an attempt.
func (s *State) dropChunks(r *run) {
	if r.publication != nil {
		s.changed.unwatch(r.publication.reads)
	}
	r.chunks, r.imported, r.publication = nil, nil, nil
}

// publish applies a run's chunks at the head.
func (s *State) publish(r *run) {
	s.markChunksChanged(r)
	for _, chunk := range r.chunks {
		for i, dir := range chunk.Dirs {
			s.countChildren(dir, chunk.Gains[i])
		}
		for path := range s.edited {
			if _, replaced := slices.BinarySearch(chunk.Changes, keys.Base(path)); replaced {
				delete(s.edited, path)
			}
		}
		r.charge(chunk.Bytes)
	}
	s.dropChunks(r)
}

func (s *State) markChunksChanged(r *run) {
	// With no other run live, nobody can ever ask what changed before the head. So the millions of keys of a first
	// import are forgotten instead of stored.
	if s.runs.count == 1 {
		marks := s.marks.CloneVT()
		marks.ForgottenVersion = s.head
		s.applyMarks(marks)
		return
	}
	changes := &bulk{version: s.head}
	for _, chunk := range r.chunks {
		s.feed.add(chunk.Changes...)
		changes.lists = append(changes.lists, chunk.Changes)
	}
	if r.publication != nil {
		changes.set, changes.step = r.publication.changes, r.publication.step
	}
	s.changed.addBulk(changes)
}
