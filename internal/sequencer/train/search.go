package train

import (
	"cmp"
	"slices"
	"time"
)

// Searches
//
// A failed batch is split by area, since a check may repeat only what its changes reach. If no part fails, some runs
// fail only together. So one part lands first, and the others are then probed again. See journal/searching-a-batch.md.

// A search is for the cause of one batch's failure.
type search struct {
	runs []*rider // in the order of landing
}

// end follows a part's failure, or a run's leaving.
func (s *search) end() { s.runs = nil }

// A share says which part of a search a run was last in.
type share struct {
	search *search
	part   int
}

func (s share) isOpen() bool { return s.search != nil && s.search.runs != nil }

// searchAmong puts each suspect in a probe.
func (t *Train) searchAmong(suspects []*rider) {
	s := &search{runs: suspects}
	byArea := slices.SortedStableFunc(slices.Values(suspects), func(x, y *rider) int { return cmp.Compare(x.Area, y.Area) })
	size := (len(suspects) + parts - 1) / parts
	for i, r := range byArea {
		r.share, r.cleared = share{s, i / size}, false
	}
	var probes [parts]*batch
	for _, r := range suspects {
		if probes[r.share.part] == nil {
			probes[r.share.part] = &batch{probe: true}
			t.probes = append(t.probes, probes[r.share.part])
		}
		r.batch = probes[r.share.part]
		r.batch.runs = append(r.batch.runs, r)
	}
}

// nearestFirst returns some runs with those of one area first, and the rest by area.
func nearestFirst(area uint64, runs []*rider) []*rider {
	return slices.SortedStableFunc(slices.Values(runs), func(x, y *rider) int { return cmp.Compare(x.Area-area, y.Area-area) })
}

// A choice is of the runs for one check. It has one part of each open search, and no two neighbours.
type choice struct {
	parts map[*search]int
	named map[*rider]bool
}

// choiceOf begins with what is already in one.
func choiceOf(leads []*rider) choice {
	c := choice{map[*search]int{}, map[*rider]bool{}}
	for _, lead := range leads {
		c.admits(lead)
		for _, r := range lead.passengers() {
			c.admits(r)
		}
	}
	return c
}

func (c choice) admits(r *rider) bool {
	if slices.ContainsFunc(r.neighbours, func(other *rider) bool { return c.named[other] }) {
		return false
	}
	if r.share.isOpen() {
		if part, chosen := c.parts[r.share.search]; chosen && part != r.share.part {
			return false
		}
		c.parts[r.share.search] = r.share.part
	}
	if len(r.neighbours) > 0 {
		c.named[r] = true
	}
	return true
}

// endSearch follows a run's leaving. If it has landed, a run that fails beside it now fails on the head.
func (t *Train) endSearch(now time.Duration, r *rider, landed bool) {
	if !r.share.isOpen() {
		return
	}
	s := r.share.search
	rest := slices.DeleteFunc(s.runs, func(other *rider) bool { return other.share.search != s || other.share == r.share || !other.isFree() })
	if s.end(); !landed || len(rest) == 0 {
		return
	}
	for _, other := range rest {
		other.cleared = false
	}
	probe := &batch{runs: rest, probe: true}
	t.probes = append(t.probes, probe)
	t.seatAll(now, probe, rest)
}
