// Package filetime chooses the modification times of files, in nanoseconds since 1970.
//
// Build tools ask two things of a time. Those that compare it with a record (Go's test cache, git, rsync) need other
// content at a path to have another time. Those that compare two files (make, ninja, cargo) need a later change to have
// a later time. The first is met where a change is stored, by Replacing. The second is met where it is shown, by View,
// since only versions give the order of commits. So the sequencer has no part in it, and nobody waits for a clock.
package filetime

import (
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	second = int64(time.Second)
	// maxLead is how far ahead of the clock quick rewrites may put a file.
	maxLead = int64(time.Minute)
	// jitterRange is the part of a clock reading that is kept when a time is moved forward as little as possible.
	jitterRange = int64(100 * time.Microsecond)
)

// after returns now if that is later than ns, and otherwise a time just after ns. It keeps the clock's last digits,
// so that two writers who follow the same time get the same one only once in jitterRange.
func after(now, ns int64) int64 {
	if now > ns {
		return now
	}
	return ns + 1 + now%jitterRange
}

// secondsAfter returns now, plus as many whole seconds as make it later than ns.
// Two writers get the same time only if their clocks show the same nanosecond of a second.
func secondsAfter(now, ns int64) int64 {
	if now > ns {
		return now
	}
	return now + ((ns-now)/second+1)*second
}

// Replacing returns the time for content of some size that takes the place of old, which need not be a file.
//
// It is later than old's. Some tools (Python's bytecode, rsync, tar) compare only the size and the whole second, so at
// the same size it is in a later second, until that would be maxLead ahead. A time that is much further ahead came from
// a wrong clock, and is not followed.
func Replacing(now int64, old *pb.Entry, size uint64) int64 {
	if old.GetKind() != pb.Entry_FILE || old.MtimeNs > now+2*maxLead {
		return now
	}
	secondEnds := (old.MtimeNs/second+1)*second - 1
	if old.Size == size && secondEnds < now+maxLead {
		return secondsAfter(now, secondEnds)
	}
	// With whole seconds here, a busy file would never come back to the clock, and each slow clock would add one.
	return after(now, old.MtimeNs)
}
