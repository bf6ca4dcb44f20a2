package ledger

// An Index is the part of a State that other threads share: the tables of changed keys and of ended ids.
// It lags behind its State, and has verdicts that may never commit.
type Index struct{ changed, ended *versionTable }

// KeyIndex returns the state's index, which is the same all its life.
func (s *State) KeyIndex() *Index { return s.keyIndex }

// Unindexed counts the changes that the index lacks. Deciding slows down once they are tens of thousands.
func (s *State) Unindexed() int { return s.changed.backlog() + s.ended.backlog() }

// Merging reports whether the index has more of an import to take in at its next CatchUp.
func (x *Index) Merging() bool { return len(x.changed.attachedBulks()) > 0 }

// HandOver gives the index the changes so far, for its next CatchUp.
func (s *State) HandOver() {
	s.changed.handOver()
	s.ended.handOver()
}

// CatchUp adds the changes that were handed over. Any thread may call it.
func (x *Index) CatchUp() {
	x.changed.catchUp()
	x.ended.catchUp()
}

// A Position says how many changes an index has in each table.
type Position struct {
	Index          *Index
	Changed, Ended uint64
}

// Position may be called from any thread.
func (x *Index) Position() Position {
	return Position{x, x.changed.through.Load(), x.ended.through.Load()}
}

// Screen looks a call's keys up ahead of its turn, so that the leader need only look at the changes after a position.
// That must have been read before this call. Any thread may screen a call until a leader takes it.
// No verdict depends on whether a call was screened, how long ago, or by which State's index.
func (c Call) Screen(at Position) {
	if c.newRun != nil {
		c.asks.lookUp(at.Index.ended, at.Ended)
		return
	}
	c.asks.lookUp(at.Index.changed, at.Changed)
	if c.commit != nil {
		c.commit.implied.lookUp(at.Index.changed, at.Changed)
	}
}
