package sequencer

import (
	"slices"
	"sync"

	"github.com/branchyard/branchyard/internal/sequencer/ledger"
)

// The pipeline
//
//	decode and screen (any thread) -> decide (the core's) -> seal and encode (one) -> Raft (the core's)
//	             ^                          |
//	             +------- index (one) <-----+
//
// One thread makes every verdict, in one order, and the rest only spare it work. The log, the replies and the snapshots
// are the same however far any stage lags. journal/leader-pipeline.md has what each stage gains.

// Pipeline says when work is worth another thread. With the zero value it always is.
type Pipeline struct {
	// SealBytes is the smallest batch that is sealed on another thread.
	SealBytes int
	// IndexChanges is how many changes gather before they are indexed.
	IndexChanges int
	// DecodeBytes is how much of the log a follower decodes on one thread.
	DecodeBytes int
}

// defaultPipeline gives each thread that it wakes some tens of microseconds of work.
var defaultPipeline = Pipeline{SealBytes: 8 << 10, IndexChanges: 512, DecodeBytes: 64 << 10}

// maxUnindexed stops a leader deciding until its index has caught up, since each lookup would be slow.
const maxUnindexed = 1 << 17

// KeyIndex returns the index with which any thread should screen calls, or nil if the core does not lead.
func (c *Core) KeyIndex() *ledger.Index {
	if c.term == nil {
		return nil
	}
	return c.replica.state.KeyIndex()
}

// index starts a job for the changes that have gathered, unless one is under way.
func (c *Core) index() {
	t, state := c.term, c.replica.state
	due := state.Unindexed() > c.config.Pipeline.IndexChanges || state.KeyIndex().Merging()
	if t.indexing || !due {
		return
	}
	t.indexing = true
	state.HandOver()
	c.config.Host.Later(state.KeyIndex().CatchUp, func() { t.indexing = false })
}

// seal starts on the flights that are decided, unless the sealer is busy.
func (c *Core) seal() {
	t := c.term
	flights := t.unsealed
	if t.sealing || len(flights) == 0 {
		return
	}
	t.unsealed, t.sealing = nil, true
	sealer := t.leader.Sealer()
	work := func() {
		for _, f := range flights {
			f.data = sealAndEncode(sealer, f.decided)
		}
	}
	done := func() { t.sealed, t.sealing = append(t.sealed, flights...), false }
	if len(flights) == 1 && flights[0].decided.Bytes < c.config.Pipeline.SealBytes {
		work()
		done()
		return
	}
	c.config.Host.Later(work, done)
}

// entryBuffers has those of entries that Raft has copied.
var entryBuffers = sync.Pool{New: func() any { return new([]byte) }}

// sealAndEncode returns the entry to log, or nil.
func sealAndEncode(sealer *ledger.Sealer, decided *ledger.Decided) []byte {
	sealer.Seal(decided)
	if decided.Batch == nil {
		return nil
	}
	size := decided.Batch.SizeVT()
	data := slices.Grow((*entryBuffers.Get().(*[]byte))[:0], size)[:size]
	if _, err := decided.Batch.MarshalToSizedBufferVT(data); err != nil {
		panic("sequencer: a decided batch cannot be encoded: " + err.Error())
	}
	decided.Batch = nil
	return data
}
