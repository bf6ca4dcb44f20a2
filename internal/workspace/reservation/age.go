package reservation

import (
	"cmp"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// Holding by age
//
// A batch takes as long as its slowest member, and lands only one of any two members that conflict. That suits a few runs
// that read all at once. It does not suit agents that read a little in each of many turns. Those follow one order of
// priority, as in wound-wait: the attempt that began first has the most work at stake, and wins.
//
//   - An attempt starts once no such holder has read what it writes, or is going to write what it read. It holds nothing yet.
//   - It holds each read when it comes to it.
//   - A commit waits for the holders that are older than it, and overrides the rest.
//   - A run that is far briefer than a holder overrides that too.
//   - The last attempt before the token gives way only to an older one that is also on its last. So that those
//     cannot overlap for ever, it does not start while a commit is parked at what it read.
//
// journal/holding-by-age.md has what each rule gains.

const (
	// A run is brief beside a holder that lasts this many times as long.
	briefRatio = 64
	// A key that so many have held without a gap may never be free. Its writers and readers start without waiting for each other.
	longOverlap = 64
	// carefulAfter is how many aborts make a holder wait for older writers before it reads.
	carefulAfter = 3
	// repairHold is how long a repair keeps others waiting, unless it is the last attempt before the token.
	repairHold = 500 * time.Millisecond
)

// StartByAge turns the start of an attempt at the level All into one that takes nothing yet.
func (r Request) StartByAge() Request {
	return Request{
		Purpose: Start, ByAge: true,
		Later: slices.Concat(r.Exclusive, r.Later), Expected: slices.Concat(r.Shared, r.Exclusive),
	}
}

// RepairHasLapsed reports whether a holder that keeps its work has had its time. It may be idle, and has little to lose.
func (t *Table) RepairHasLapsed(o *Owner) bool {
	return !o.lastBeforeToken() && t.now-o.since >= repairHold
}

func (o *Owner) lastBeforeToken() bool { return o.Aborts >= limits.Attempts-2 }

func (o *Owner) holdsByAge() bool { return o.ByAge }

func (o *Owner) olderThan(other *Owner) bool {
	return cmp.Or(cmp.Compare(o.Fork, other.Fork), cmp.Compare(o.Serial, other.Serial)) < 0
}

// respects reports whether a writer waits for a reader that holds one of its keys by age.
func (t *Table) respects(writer *Owner, request Request, reader *Owner, l *lock) bool {
	switch {
	case request.Purpose == Start && l.overlap >= longOverlap:
		return false
	case reader.lastBeforeToken():
		return request.Purpose == Start || !writer.lastBeforeToken() || reader.olderThan(writer)
	case briefRatio*request.Worked < t.lengthOf(reader):
		return false
	}
	return request.Purpose == Start || reader.olderThan(writer)
}

// comingWrite finds a holder by age that is going to change what another is about to read, if that one is to wait for it.
func (t *Table) comingWrite(o *Owner, request Request) obstacle {
	read, counts := request.Expected, (*Owner).holdsByAge
	if o.ByAge && o.Aborts >= carefulAfter {
		read, counts = request.Shared, func(other *Owner) bool { return other.holdsByAge() && other.olderThan(o) }
	}
	return t.find(read, func(key keys.Key, l *lock) obstacle {
		if request.ByAge && o.lastBeforeToken() {
			if parked := o.last(l.intents, key, aComingWrite, (*Owner).parked); parked.blocker != nil {
				return parked
			}
		}
		if l.overlap >= longOverlap { // nearly every run would wait
			return obstacle{}
		}
		return o.last(l.intents, key, aComingWrite, counts)
	})
}
