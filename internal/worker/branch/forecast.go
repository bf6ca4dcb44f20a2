package branch

import (
	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Forecast is what a Stat and a read of a small file would give. Nothing has been recorded, so no program
// may learn any of it except through Confirm.
type Forecast struct {
	Info    agent.Info
	Content []byte

	path    string
	version uint64
	found   *pb.Entry
}

// Forecast returns nil unless the path is a file that has not been read, and reading it would neither wait nor fail.
func (f FS) Forecast(path string) *Forecast {
	b := f.Branch
	defer b.leave()
	if b.enter(nil) != nil || !b.admitsAtOnce(path) || b.checkPath(path) != nil || !b.rules.CanRead(path) {
		return nil
	}
	found := b.snapshot.Cached(path, false)
	if found == nil {
		found = b.atHand(path)
	}
	if found.GetKind() != pb.Entry_FILE || !found.HasContent || b.paths[path] != nil && b.paths[path].shownNs != 0 {
		return nil
	}
	info := b.storedInfo(path, found, b.storedTime(path, found))
	return &Forecast{info, found.Content, path, b.version, found}
}

// Digest is what CommittedDigest would give.
func (f *Forecast) Digest() string { return digestOf(f.found) }

// Confirm is a Stat whose answer is ready. If the forecast still holds, it calls tell and records the read.
// Both happen under one lock, so no other call finds the read unrecorded. tell must not call the branch.
func (f FS) Confirm(forecast *Forecast, tell func()) bool {
	b := f.Branch
	defer b.leave()
	if b.enter(nil) != nil || b.version != forecast.version || !b.admitsAtOnce(forecast.path) {
		return false
	}
	tell()
	b.learn(forecast.path, forecast.found, excusable)
	b.paths[forecast.path].shownNs = forecast.Info.MtimeNs
	delete(b.ahead, forecast.path)
	b.payPath(forecast.path)
	return true
}

// admitsAtOnce reports whether only the snapshot knows a path, and fetch would ask it with nothing to do first.
func (b *Branch) admitsAtOnce(path string) bool {
	return b.needsLookup(path) && !b.guard.Reserving && !b.guard.Held.Pending() && !b.shouldAdvance() && b.canSpend(1) && len(b.entries) < maxEntries
}
