package ledger

import "github.com/branchyard/branchyard/internal/pb"

// winners remembers the runs that made a term's latest versions. Most conflicts are with one of those, and a
// loser that is told the name need not wait for the stores to have it.
type winners [1 << 15]struct {
	version uint64
	run     string
}

func (w *winners) add(version uint64, run string) {
	slot := &w[version%uint64(len(w))]
	slot.version, slot.run = version, run
}

// name fills in the winners that are remembered.
func (w *winners) name(stale []*pb.Stale) {
	for _, s := range stale {
		if slot := &w[s.Version%uint64(len(w))]; slot.version == s.Version {
			s.Winner = slot.run
		}
	}
}
