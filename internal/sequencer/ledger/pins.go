package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// pinGrace is how long a pin outlives the gateway or leader that knew of it, so that its reader can resume at another.
const pinGrace = time.Minute

// pins are the versions that exports, backups and verify are reading. Gateways report them in their heartbeats.
type pins struct {
	held map[uint64]pin // by the gateway's incarnation. One that no gateway reports is under its version's complement.
	// unpinned is where the horizon could be without them.
	unpinned uint64
	retain   *notice
	aging    aging

	// Pins hold nothing below floor, which is where the horizon could have been at least limits.MaxTimeout ago.
	floor, nextFloor uint64
	nextFloorAt      time.Duration
}

type pin struct {
	version uint64
	heard   time.Duration
}

func newPins(marks *pb.Marks) pins {
	p := pins{held: map[uint64]pin{}}
	if dated := marks.PinSilences; len(dated) == 0 || dated[0].Version != marks.GetOldestPin() { // an earlier release logged it
		p.hear(0, marks.OldestPin, 0)
	}
	for _, silent := range marks.PinSilences {
		p.hear(^silent.Version, &silent.Version, -time.Duration(silent.Seconds)*time.Second)
	}
	return p
}

// hear takes the oldest version that a gateway has pinned, if any.
func (p *pins) hear(incarnation uint64, version *uint64, now time.Duration) {
	if version == nil {
		delete(p.held, incarnation)
		return
	}
	p.held[incarnation] = pin{*version, now}
}

// pinRetained pins all the history that is kept for more than another reader's sake, and returns where that begins.
// A pin of the horizon itself would be handed from each backup to the next, and nothing would ever be freed.
func (p *pins) pinRetained(horizon uint64, now time.Duration) uint64 {
	version := max(horizon, p.unpinned)
	p.hear(^version, &version, now) // as from a gateway that then falls silent
	return version
}

// oldest returns the oldest version to keep for readers, if any.
func (p *pins) oldest(unpinned uint64, now time.Duration) (version *uint64) {
	if p.unpinned = unpinned; now >= p.nextFloorAt {
		p.floor, p.nextFloor, p.nextFloorAt = p.nextFloor, unpinned, now+limits.MaxTimeout
	}
	maps.DeleteFunc(p.held, func(_ uint64, held pin) bool { return now-held.heard > pinGrace })
	for _, held := range p.held {
		if kept := max(held.version, p.floor); version == nil || kept < *version {
			version = &kept
		}
	}
	return version
}

// silences follows oldest. It returns what the next leader needs to give each pin just the rest of its grace.
func (p *pins) silences(now time.Duration) (silences []*pb.PinSilence) {
	const step = 5 * time.Second // which no gateway that lives is silent for, so it causes no entry in the log
	byAge := func(a, b pin) int { return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(b.heard, a.heard)) }
	shortest := pinGrace + step
	for _, held := range slices.SortedFunc(maps.Values(p.held), byAge) {
		if silence := (now - held.heard).Truncate(step); silence < shortest {
			silences = append(silences, &pb.PinSilence{Version: max(held.version, p.floor), Seconds: uint32(silence / time.Second)})
			shortest = silence
		}
	}
	return silences
}

// retainFrom follows oldest. It keeps a version for as long as a pin could, but as history that a backup must hold too.
// It returns where the horizon could then be without pins.
func (p *pins) retainFrom(version uint64) uint64 {
	p.unpinned = min(p.unpinned, max(version, p.floor))
	return p.unpinned
}
