package reserve

import (
	"time"

	"github.com/branchyard/branchyard/internal/limits"
)

const (
	// BroadKeys is how many shared keys make a holder broad: likely to last, and to be in many writers' way.
	BroadKeys = 128
	// A wide writer reads under this many keys for each that it writes. Lookups of directories count.
	readsPerWrite = 8
	// A run that lost this many paths at once has rivals for the same files, and did not lose by chance.
	rivalled = 12
	// patience is the longest that a cohort waits, and that a waiter's fences may be passed.
	patience = 10 * time.Minute
)

// A Policy says when attempts reserve and how waiters take turns. Every policy keeps the bound on aborts.
type Policy struct {
	// ReserveAfter is how many aborts make any run reserve.
	ReserveAfter uint32
	// LargeFootprint is how many keys make a run reserve after its first abort. Zero turns that off.
	LargeFootprint int
	// HotKeys makes a run reserve once it has lost the same path twice running, or writes a key that has a line.
	HotKeys bool
	// Cohorts starts broad readers together.
	Cohorts bool
	// LongestGap bounds the time left to writers between cohorts, as a multiple of the time that the last one took.
	LongestGap float64
	// OverdueGap raises that bound to this part of the longest wait of a writer in the cohort's way.
	OverdueGap float64
	// Backfill lets small requests pass a waiter that is behind a broad holder.
	Backfill bool
	// Defer lets a run that writes many keys take them only when it first needs one.
	Defer bool
	// CloseAll has such a run fence all that it writes while it waits, even against backfill.
	CloseAll bool
}

// DefaultPolicy returns the policy that a cluster uses.
func DefaultPolicy() Policy {
	return Policy{ReserveAfter: 4, LargeFootprint: BroadKeys, HotKeys: true, Cohorts: true, LongestGap: 1, OverdueGap: 0.5, Backfill: true, Defer: true, CloseAll: true}
}

// A Loser describes a run that is about to try again.
type Loser struct {
	Aborts uint32
	// Keys is the size of its footprint so far, and Writes is how many of those it changes.
	Keys, Writes int
	// Lost is on how many paths its last attempt conflicted.
	Lost int
	// Reserved says that its last attempt reserved, or that it is in line already.
	Reserved bool
	// Hot says that its last two attempts lost the same path, or that it writes a key that has a line.
	Hot bool
	// Behind says that its tenant lacks part of its share.
	Behind bool
}

// Decide says whether a run's next attempt reserves, and whether it needs the token.
func (p Policy) Decide(run Loser) (reserves, token bool) {
	token = run.Aborts >= limits.Attempts-1
	reserves = token || run.Behind || run.Reserved || run.Aborts >= p.ReserveAfter ||
		p.HotKeys && run.Hot || p.LargeFootprint > 0 && run.Keys >= p.LargeFootprint
	return reserves, token
}

// Defers reports whether a run's next attempt starts at once, and takes its footprint only when it first needs a key
// that it writes. Wide writers are in each other's way, and everyone else's, for as long as they hold their keys,
// and an agent may think for long before it writes. But it then waits in its sandbox, so runs that have to take
// turns at the same files do not defer.
func (p Policy) Defers(run Loser) bool {
	reserves, token := p.Decide(run)
	wide := run.Writes >= BroadKeys && run.Keys < readsPerWrite*run.Writes
	return p.Defer && reserves && !token && wide && !run.Hot && run.Lost < rivalled
}
