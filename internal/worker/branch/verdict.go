package branch

import "sync"

// AwaitVerdict is for a branch that is submitted while its programs run on. Until release is called, a call that finds
// it sealed waits, since a program would take an error for an answer. Unseal lets such calls go on.
func (b *Branch) AwaitVerdict() (release func()) {
	verdict := b.world.NewLock()
	verdict.Lock()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.verdict = verdict
	b.releaseCalls = sync.OnceFunc(func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.verdict = nil
		verdict.Unlock()
	})
	return b.releaseCalls
}

// lockForCall takes the lock, once no verdict is awaited.
func (b *Branch) lockForCall() {
	for b.mu.Lock(); b.sealed != nil && b.verdict != nil; b.mu.Lock() {
		verdict := b.verdict
		b.mu.Unlock()
		verdict.Lock()
		verdict.Unlock() //nolint:staticcheck // it was locked only to wait
	}
}

// Unseal lets a branch that has lost go on serving its snapshot until it is repaired. The guard is the next attempt's.
// A repair pauses programs between their calls, so none may still be waiting then.
func (b *Branch) Unseal(guard Guard) {
	b.mu.Lock()
	defer b.leave()
	b.guard = guardState{Guard: guard, checked: b.world.Now(), pinned: true}
	if !b.lostWrite {
		b.sealed = nil
	}
}
