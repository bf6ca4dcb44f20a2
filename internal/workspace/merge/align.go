package merge

import (
	"slices"
	"sort"
	"strings"

	"github.com/aymanbagabas/go-udiff"
	"github.com/aymanbagabas/go-udiff/lcs"
)

// A hunk replaces before[Start:End] by after[ReplStart:ReplEnd].
type hunk = lcs.Diff

// align returns the hunks that turn one sequence into another.
//
// The library's search gives up on being minimal after a hundred differences. So the items that occur once
// on each side are matched first, as in a patience diff, and the search only fills the gaps between them.
func align(before, after []string) []hunk {
	whole := trim(before, after, hunk{End: len(before), ReplEnd: len(after)})
	var hunks []hunk
	gap := whole
	for _, anchor := range append(anchors(before, after, whole), [2]int{whole.End, whole.ReplEnd}) {
		gap.End, gap.ReplEnd = anchor[0], anchor[1]
		gap = trim(before, after, gap)
		if gap.Start < gap.End && gap.ReplStart < gap.ReplEnd {
			for _, h := range lcs.DiffLines(before[gap.Start:gap.End], after[gap.ReplStart:gap.ReplEnd]) {
				hunks = append(hunks, hunk{
					Start: gap.Start + h.Start, End: gap.Start + h.End,
					ReplStart: gap.ReplStart + h.ReplStart, ReplEnd: gap.ReplStart + h.ReplEnd,
				})
			}
		} else if gap.Start < gap.End || gap.ReplStart < gap.ReplEnd {
			hunks = append(hunks, gap)
		}
		gap.Start, gap.ReplStart = anchor[0]+1, anchor[1]+1
	}
	return hunks
}

// trim takes the items that are equal at either end out of a hunk.
func trim(before, after []string, h hunk) hunk {
	for h.Start < h.End && h.ReplStart < h.ReplEnd && before[h.Start] == after[h.ReplStart] {
		h.Start, h.ReplStart = h.Start+1, h.ReplStart+1
	}
	for h.Start < h.End && h.ReplStart < h.ReplEnd && before[h.End-1] == after[h.ReplEnd-1] {
		h.End, h.ReplEnd = h.End-1, h.ReplEnd-1
	}
	return h
}

// anchors returns the longest rising run of index pairs whose item occurs once on each side of a hunk.
func anchors(before, after []string, h hunk) [][2]int {
	type occurrences struct{ inBefore, inAfter, index int }
	items := make(map[string]occurrences, h.End-h.Start)
	for i := h.Start; i < h.End; i++ {
		items[before[i]] = occurrences{inBefore: items[before[i]].inBefore + 1, index: i}
	}
	for _, item := range after[h.ReplStart:h.ReplEnd] {
		if seen, found := items[item]; found {
			seen.inAfter++
			items[item] = seen
		}
	}
	type link struct {
		pair     [2]int
		previous *link
	}
	ends := []*link{nil} // ends[n] ends the best run of n pairs.
	for i := h.ReplStart; i < h.ReplEnd; i++ {
		if seen := items[after[i]]; seen.inBefore == 1 && seen.inAfter == 1 {
			shorter := sort.Search(len(ends)-1, func(n int) bool { return ends[n+1].pair[0] > seen.index })
			if shorter+1 == len(ends) {
				ends = append(ends, nil)
			}
			ends[shorter+1] = &link{[2]int{seen.index, i}, ends[shorter]}
		}
	}
	var run [][2]int
	for end := ends[len(ends)-1]; end != nil; end = end.previous {
		run = append(run, end.pair)
	}
	slices.Reverse(run)
	return run
}

// A lineTable is a text cut into lines, with their endings.
type lineTable struct {
	text   string
	lines  []string
	starts []int // has one more element, for the end of the text
}

func splitLines(text string) lineTable {
	count := strings.Count(text, "\n") + 1
	table := lineTable{text: text, lines: make([]string, 0, count), starts: make([]int, 1, count+1)}
	for line := range strings.Lines(text) {
		table.starts = append(table.starts, table.starts[len(table.lines)]+len(line))
		table.lines = append(table.lines, line)
	}
	return table
}

func (t lineTable) join(from, to int) string { return t.text[t.starts[from]:t.starts[to]] }

// Unified returns the difference as a patch with three lines of context, or "" if there is none.
// The names go into its header as they are: "a/path", "b/path" or "/dev/null".
func Unified(beforeName, afterName string, before, after []byte) string {
	from, to := splitLines(string(before)), splitLines(string(after))
	if from.text == to.text {
		return ""
	}
	if isBinary(from.text) || isBinary(to.text) {
		return "Binary files " + beforeName + " and " + afterName + " differ\n"
	}
	var edits []udiff.Edit
	for _, h := range align(from.lines, to.lines) {
		edits = append(edits, udiff.Edit{Start: from.starts[h.Start], End: from.starts[h.End], New: to.join(h.ReplStart, h.ReplEnd)})
	}
	patch, _ := udiff.ToUnified(beforeName, afterName, from.text, edits, udiff.DefaultContextLines) // Only overlaps fail.
	return patch
}

func isBinary(text string) bool { return strings.IndexByte(text, 0) >= 0 }
