package merge

import "slices"

// A text's change seldom has one reading. A new function that ends as its neighbour does may have gone in above
// or below those lines, and a merge that guesses wrong moves another edit into it, or repeats a block that both
// sides added. So a line counts as kept only if every plausible reading keeps it, in the same place.

// A reading holds, for each old line, the index of the new line that it became, or gone.
type reading []int

const gone = -1

func emptyReading(count int) reading { return slices.Repeat(reading{gone}, count) }

func (r reading) kept() (count int) {
	for _, to := range r {
		if to != gone {
			count++
		}
	}
	return count
}

// agree keeps only what another reading keeps too.
func (r reading) agree(other reading) {
	for i := range r {
		if r[i] != other[i] {
			r[i] = gone
		}
	}
}

// certainHunks returns hunks that turn before into after, and that cover every line whose fate is in doubt.
func certainHunks(before, after []string) []hunk {
	whole := hunk{End: len(before), ReplEnd: len(after)}
	r := emptyReading(len(before))
	longest, found := r.match(before, after, whole)
	if !found {
		longest = r.matchBetweenAnchors(before, after, whole)
	}
	// Among equal lines, replacing two can look like removing one and adding another far away.
	if len(before) == len(after) {
		switch inPlace := inPlaceReading(before, after); {
		case found && inPlace.kept() == longest:
			r = inPlace
		case len(before)-inPlace.kept() <= 2*(len(before)-longest):
			r.agree(inPlace)
		}
	}
	var hunks []hunk
	var h hunk
	for i, to := range append(r, len(after)) {
		if to == gone {
			continue
		}
		if h.End, h.ReplEnd = i, to; h.Start < h.End || h.ReplStart < h.ReplEnd {
			hunks = append(hunks, h)
		}
		h.Start, h.ReplStart = i+1, to+1
	}
	return hunks
}

func inPlaceReading(before, after []string) reading {
	r := emptyReading(len(before))
	for i := range before {
		if before[i] == after[i] {
			r[i] = i
		}
	}
	return r
}

// matchBetweenAnchors serves a change that is too large for one search. A gap that is too large still keeps nothing.
func (r reading) matchBetweenAnchors(before, after []string, whole hunk) (longest int) {
	gap := whole
	for _, anchor := range append(anchors(before, after, whole), [2]int{whole.End, whole.ReplEnd}) {
		gap.End, gap.ReplEnd = anchor[0], anchor[1]
		length, _ := r.match(before, after, gap)
		if longest += length; gap.End < whole.End {
			r[gap.End], longest = gap.ReplEnd, longest+1
		}
		gap.Start, gap.ReplStart = gap.End+1, gap.ReplEnd+1
	}
	return longest
}

// match records the pairs of lines that are in every longest common subsequence of a hunk's two sides,
// and returns the length of those. It reports false if the search would cost too much.
func (r reading) match(before, after []string, h hunk) (longest int, found bool) {
	g := newEditGraph(before[h.Start:h.End], after[h.ReplStart:h.ReplEnd])
	if !g.search() {
		return 0, false
	}
	// Every shortest path lies between the two outermost, so it has the pairs that they share.
	pairs := g.outermost(1)
	longest = pairs.kept()
	pairs.agree(g.outermost(-1))
	for x, y := range pairs {
		if y != gone {
			r[h.Start+g.a[x].index] = h.ReplStart + g.b[y].index
		}
	}
	return longest, true
}
