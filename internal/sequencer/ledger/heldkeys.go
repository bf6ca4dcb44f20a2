package ledger

import "github.com/branchyard/branchyard/internal/workspace/keys"

// Screening for reservations
//
// Few commits change a key that is held, but finding that out misses the cache for each key. So State.held notes when
// each key was last taken, and other threads look commits up there. A release is not noted. The hold is forgotten with
// its version, and the ledger never forgets the fork of an attempt that holds keys.

func (s *State) noteHeld(taken []keys.Key) { s.held.add(s.head+1, taken...) }

// seemsFree reports whether a commit was screened, and none of the keys that it changes had been held lately.
func (p *prepared) seemsFree() bool { return p.holds.table != nil && p.holds.found == nil }

// mayChangeHeld returns false only if nobody holds a key that a commit changes.
func (s *State) mayChangeHeld(p *prepared) bool {
	if !p.seemsFree() || !s.held.canFinish(&p.holds) {
		return true
	}
	for _, key := range p.changed {
		if s.held.recent(key, p.holds.through) != 0 {
			return true
		}
	}
	return false
}
