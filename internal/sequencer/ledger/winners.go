package ledger

import (
	"cmp"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// winners remembers the runs that made a term's latest versions. Most conflicts are with one of those, and a
// loser that is told the name need not wait for the stores to have it.
type winners [1 << 15]struct {
	version uint64
	run     string
	tenant  *tenant
	reads   int
}

func (w *winners) add(version uint64, r *run, reads int) {
	slot := &w[version%uint64(len(w))]
	slot.version, slot.run, slot.tenant, slot.reads = version, r.Run, r.tenant, reads
}

// tenant returns whose a version is, if that is remembered.
func (w *winners) tenant(version uint64) *tenant {
	if slot := &w[version%uint64(len(w))]; slot.version == version {
		return slot.tenant
	}
	return nil
}

// mostReads returns how many keys the largest of the remembered commits had read that an attempt lost to.
func (w *winners) mostReads(conflicts []*api.Conflict) (most int) {
	for _, c := range conflicts {
		if slot := &w[c.GetVersion()%uint64(len(w))]; slot.version == c.GetVersion() {
			most = max(most, slot.reads)
		}
	}
	return most
}

// other reports whether a version is remembered to be another tenant's.
func (w *winners) other(version uint64, t *tenant) bool { return cmp.Or(w.tenant(version), t) != t }

// name fills in the winners that are remembered.
func (w *winners) name(stale []*pb.Stale) {
	for _, s := range stale {
		if slot := &w[s.Version%uint64(len(w))]; slot.version == s.Version {
			s.Winner = slot.run
		}
	}
}
