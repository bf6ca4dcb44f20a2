package branch

// Resume takes back the seal of a branch whose work has not been submitted, and reports whether it could. The branch
// goes on in the same attempt, with all that it had read, written and held, and is no longer stopped early.
func Resume(b *Branch) bool {
	b.mu.Lock()
	defer b.leave()
	if b.lostWrite || b.failure != nil {
		return false
	}
	b.sealed, b.guard.StopEarly = nil, false
	return true
}
