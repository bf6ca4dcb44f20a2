package reservation

import (
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Kind says how a run spends its time, and so how it is best protected.
type Kind uint8

const (
	// Ordinary runs read a little, and think in one piece.
	Ordinary Kind = iota
	// Broad runs read far more than most.
	Broad
	// Stepwise runs read a little in each of many turns, or much where that is usual.
	Stepwise
	// Repairing runs keep their work after a conflict.
	Repairing
	// RepairingBroad runs do too, and are broad. They join a batch once they reserve.
	RepairingBroad
	// Refreshing runs keep their work and follow changes to their reads, so only their writes need protection.
	Refreshing
)

const (
	// A run is unlikely to land by chance if it reads manyReads keys, and readsPerWrite for each that it writes.
	manyReads, readsPerWrite = 100, 8
	// It is broad if that is also this many times as much as the usual commit, so few runs can be.
	broadRatio = 8
	// usualOver is about how many commits the usual one is the mean of.
	usualOver = 1024
)

// KindOf returns the kind of a run that asks for its next attempt.
func (p Policy) KindOf(retry *pb.Retry, usual UsualReads) Kind {
	reads, writes := len(retry.Footprint.GetReads()), len(retry.Footprint.GetWrites())
	readsMuch := reads >= max(manyReads, readsPerWrite*writes)
	broad := readsMuch && float64(reads) >= broadRatio*usual.mean && !p.AllByAge
	switch {
	case retry.InRefresh:
		return Refreshing
	case retry.Repair && broad:
		return RepairingBroad
	case retry.Repair:
		return Repairing
	case broad:
		return Broad
	case readsMuch || retry.Footprint.GetStepwise() || p.AllByAge:
		return Stepwise
	}
	return Ordinary
}

// HoldsByAge reports whether such a run does so at the level All.
func (k Kind) HoldsByAge() bool { return k == Stepwise || k == Repairing }

// InSteps reports whether an attempt found its keys a few at a time, given its longest pause between two, if it had any.
func InSteps(longestPause, length time.Duration) bool {
	return longestPause > 0 && 3*longestPause < length
}

// UsualReads follows how many keys a commit has read. The zero value has seen none.
type UsualReads struct{ commits, mean float64 }

// Landed counts a commit.
func (u *UsualReads) Landed(reads int) {
	u.commits = min(u.commits+1, usualOver)
	u.mean += (float64(reads) - u.mean) / u.commits
}
