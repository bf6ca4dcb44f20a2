package replica

import "slices"

// Live is the leader's word, as of an index of the log, on what can still be used. The log itself names only the oldest
// live run, and says nothing to a store that has no room to apply it. The zero value adds nothing to the log.
type Live struct {
	Index, Horizon uint64
	// Serials rises. It ends with one from which any run may be live, and has before that all the earlier ones that are.
	Serials []uint64
}

// A liveRuns is Live.Serials, for a shard that has applied the end of every run that it leaves out.
type liveRuns []uint64

func (l Live) runsAt(at *position) liveRuns {
	first, _ := slices.BinarySearch(l.Serials, at.oldestLive)
	if at.index < l.Index || first == len(l.Serials) {
		return liveRuns{at.oldestLive}
	}
	return l.Serials[first:]
}

func (l liveRuns) hasEnded(serial uint64) bool {
	next, live := slices.BinarySearch(l, serial)
	return !live && next < len(l)
}

// nextLive returns the first serial after that of an ended run which may be live.
func (l liveRuns) nextLive(serial uint64) uint64 {
	next, _ := slices.BinarySearch(l, serial)
	return l[next]
}
