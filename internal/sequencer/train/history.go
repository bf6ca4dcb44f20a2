package train

import (
	"cmp"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// A history has up to so many passes. Besides the newest, they have up to so many reads, which take a megabyte.
	keptPasses, keptReads = 64, 1 << 18
	// timedPasses of the newest say how long a turn takes.
	timedPasses = 8
)

// A pass is a run's checks that have passed.
type pass struct {
	kind, area uint64
	reads      []uint32
	length     time.Duration
	replayable bool
	// partial says that they have only settled, and may read more or fail.
	partial bool
	// rewritten has what the checks both read and changed. always says that those before them did so to some of the same.
	rewritten []uint32
	always    bool
}

// A history has the latest pass for each area, oldest first. What a check will read is guessed from it.
type history []*pass

// A guess is about a run whose checks have yet to end.
type guess struct {
	// These say that checks of its kind have been seen, and some for a change in its area.
	knowsKind, knowsArea bool
	// like is one of those that read some of its changes: that of its area, or else the narrowest. Its own are taken to read the same.
	like *pass
	// readByAll says that any check of its kind would read its changes, or those of its checks.
	readByAll bool
	// replayable says that the last of them could have been made ahead.
	replayable bool
}

// add takes the Turn of a pass, and what its run changed before the checks.
func (h *history) add(turn *pb.Turn, before []uint32, length time.Duration) {
	p := &pass{kind: turn.Kind, area: turn.Area, reads: turn.Reads, length: length, replayable: turn.Replayable}
	p.rewritten = slices.DeleteFunc(slices.Clone(turn.Changes), func(key uint32) bool { return has(before, key) || !has(p.reads, key) })
	p.always = len(p.rewritten) > 0
	if earlier := h.ofKind(p.kind).whole(); len(earlier) > 0 {
		p.always = overlap(p.rewritten, earlier[len(earlier)-1].rewritten)
	}
	h.keep(p)
}

// glimpse takes the Turn of checks that have settled. It stands in for a pass until its area has one.
func (h *history) glimpse(turn *pb.Turn) {
	if !slices.ContainsFunc(*h, func(p *pass) bool { return p.kind == turn.Kind && p.area == turn.Area && !p.partial }) {
		h.keep(&pass{kind: turn.Kind, area: turn.Area, reads: turn.Reads, partial: true})
	}
}

func (h *history) keep(p *pass) {
	kept := slices.DeleteFunc(*h, func(old *pass) bool { return old.kind == p.kind && old.area == p.area })
	from, reads := len(kept), 0
	for ; from > 0 && len(kept)-from+1 < keptPasses; from-- {
		if reads += len(kept[from-1].reads); reads > keptReads {
			break
		}
	}
	*h = append(slices.Delete(kept, 0, from), p)
}

// forget drops a pass that may have misled, unless it is the only one.
func (h *history) forget(p *pass) {
	if p != nil && len(h.ofKind(p.kind)) > 1 {
		*h = slices.DeleteFunc(*h, func(old *pass) bool { return old == p })
	}
}

func (h history) ofKind(kind uint64) history {
	return slices.DeleteFunc(slices.Clone(h), func(p *pass) bool { return p.kind != kind })
}

func (h history) whole() history {
	return slices.DeleteFunc(slices.Clone(h), func(p *pass) bool { return p.partial })
}

func (h history) guess(turn *pb.Turn) (g guess) {
	missed, elsewhere, always := false, false, false
	for _, p := range h.ofKind(turn.Kind) {
		g.knowsKind, g.knowsArea = true, g.knowsArea || p.area == turn.Area
		read := overlap(turn.Changes, p.reads)
		if read && (g.like == nil || p.isBetterThan(g.like, turn.Area)) {
			g.like = p
		}
		if !p.partial {
			missed, elsewhere, always = missed || !read, elsewhere || p.area != turn.Area, p.always
			g.replayable = p.replayable && !p.always
		}
	}
	g.readByAll = elsewhere && !missed || always
	return g
}

func (p *pass) isBetterThan(older *pass, area uint64) bool {
	if p.area == area || older.area == area {
		return p.area == area
	} else if p.partial != older.partial {
		return older.partial
	}
	return len(p.reads) <= len(older.reads)
}

// length returns the longest of the recent turns of a kind, if there has been one.
func (h history) length(kind uint64) (longest time.Duration, known bool) {
	passes := h.ofKind(kind).whole()
	for _, p := range passes[max(0, len(passes)-timedPasses):] {
		longest = max(longest, p.length)
	}
	return longest, len(passes) > 0
}

// typical returns the median length of the turns of a kind, or zero.
func (h history) typical(kind uint64) time.Duration {
	passes := h.ofKind(kind).whole()
	if len(passes) == 0 {
		return 0
	}
	slices.SortFunc(passes, func(x, y *pass) int { return cmp.Compare(x.length, y.length) })
	return passes[(len(passes)-1)/2].length
}
