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
// watches them, and it collects the changed keys in a set. It plans the directories, and other commits keep that plan true.
// The commit then only looks at the watch, and attaches the set to the index and the plan to the table of directories.
// None of this is logged, and a new leader starts again.

// defaultImportStep is a few milliseconds' work.
const defaultImportStep = 1 << 15

// dirWork is how many keys take as long as a directory.
const dirWork = 8

func dirsPerStep(step int) int { return (step + dirWork - 1) / dirWork }

// A publication is what a leader has worked out about an import's first chunks.
type publication struct {
	reads        *watch
	changes      *keySet
	dirs         chunkPlanner
	chunks, step int
}

func importKeys(chunks []*pb.ChunkSummary) (count int) {
	for _, chunk := range chunks {
		count += len(chunk.Reads) + len(chunk.Changes)
	}
	return count
}

// preparesImport reports whether a call is to publish more than fits a step. If so it has taken one, and the call
// will be decided again.
func (cv *commitValidator) preparesImport(r *run, c *call) bool {
	s := cv.state
	if c.commit == nil || len(r.chunks) == 0 {
		return false
	}
	size := importKeys(r.chunks)
	if size <= cv.options.ImportStep {
		return false
	}
	if !cv.importTurn.isOpenTo(c, size) {
		cv.decideAgain(c, callWork)
		return true
	}
	cv.importTurn = importTurn{}
	if r.publication == nil {
		r.publication = s.newPublication(r, cv.options.ImportStep)
	}
	dirs, _ := r.publication.dirs.advance(r.chunks, dirsPerStep(cv.options.ImportStep)) // the commit meets any error again
	work := dirWork * dirs
	if work == 0 && s.tracksKeys(r) {
		work = s.prepareChunks(r, cv.options.ImportStep)
	}
	if work == 0 {
		return false
	}
	cv.draft.work = max(cv.draft.work, flushWork) // one step to a batch
	cv.importTurn = importTurn{c, size}
	cv.decideAgain(c, uint64(work))
	return true
}

// decideAgain puts a call back in its tenant's queue, unless it has been held for long.
func (cv *commitValidator) decideAgain(c *call, work uint64) {
	if c.due == 0 {
		c.due = cv.clock + holdCalls
	}
	if cv.clock >= c.due {
		cv.answer(c, &pb.Response{Status: pb.Response_WAITING})
	} else {
		cv.enqueue(Call{c, place{lane: c.request.Tenant, work: work}})
	}
}

// An importTurn belongs to the call that is between two steps. Publishing one import makes every other start its
// steps again, so imports that took steps side by side would cost the square of their number.
type importTurn struct {
	holder *call
	size   int // of its import, in keys
}

// isOpenTo reports whether a call may take a step. An import does not wait for one of over twice its size.
func (t importTurn) isOpenTo(c *call, size int) bool {
	return t.holder == nil || t.holder == c || t.holder.reply == nil || 2*size < t.size
}

func (s *State) newPublication(r *run, step int) *publication {
	plan := newDirPlan(&s.dirs, r)
	plan.keys = &keySet{}
	s.dirs.watchers = append(s.dirs.watchers, plan)
	return &publication{reads: s.changed.watch(), changes: plan.keys, dirs: chunkPlanner{dirPlan: plan}, step: step}
}

// tracksKeys reports whether a run's publication needs its chunks' keys. With no other run live, nobody can ask about them.
func (s *State) tracksKeys(r *run) bool { return r.publication != nil && s.runs.count > 1 }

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
	if p := r.publication; s.tracksKeys(r) {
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
	s.dropPublication(r)
	r.chunks, r.imported = nil, nil
}

func (s *State) dropPublication(r *run) {
	if p := r.publication; p != nil {
		s.changed.unwatch(p.reads)
		s.dirs.unwatch(p.dirs.dirPlan)
		r.publication = nil
	}
}

// publish applies a run's chunks at the head, apart from their directories.
func (s *State) publish(r *run) {
	s.markChunksChanged(r)
	for path := range s.edited {
		if s.chunksChange(r, keys.Base(path)) {
			delete(s.edited, path)
		}
	}
	for _, chunk := range r.chunks {
		r.charge(chunk.Bytes)
	}
	s.dropChunks(r)
}

func (s *State) chunksChange(r *run, key keys.Key) bool {
	one := []keys.Key{key}
	if s.tracksKeys(r) {
		return r.publication.changes.find(one) != nil
	}
	return slices.ContainsFunc(r.chunks, func(chunk *pb.ChunkSummary) bool { return meets(chunk.Changes, one) })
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
	if p := r.publication; p != nil {
		s.feed.add(p.dirs.keyList...)
		changes.lists = slices.AppendSeq(changes.lists, slices.Chunk(p.dirs.keyList, p.step))
		changes.set, changes.step = p.changes, p.step
	}
	s.changed.addBulk(changes)
}
