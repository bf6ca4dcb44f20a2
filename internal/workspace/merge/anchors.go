package merge

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Anchors
//
// Two rewrites of a file under the lines rule conflict if their hunks overlap or touch, which only their offsets say.
// A run that lost such a race needs a name for the place, so that it can reserve that and not the file. Line numbers
// shift, and the contested lines change with every commit, so a hunk is named after the lines in and beside it that
// occur only once in the file. Nothing reads an anchor, so a wrong one costs time and never causes a conflict.

const (
	anchorPrefix = "near "
	// anchorsAtEachEnd bounds the names of a long hunk.
	anchorsAtEachEnd = 4
)

// IsAnchor reports whether the name of an entry stands for a place that a rewrite changed.
func IsAnchor(name string) bool { return strings.HasPrefix(name, anchorPrefix) }

// anchorNames returns the names of each hunk.
func anchorNames(lines []string, hunks []hunk) [][]string {
	counts, near := map[string]int{}, make([][]string, len(hunks))
	for i, h := range hunks {
		if near[i] = lines[max(h.Start-1, 0):min(h.End+1, len(lines))]; len(near[i]) > 2*anchorsAtEachEnd {
			near[i] = slices.Concat(near[i][:anchorsAtEachEnd], near[i][len(near[i])-anchorsAtEachEnd:])
		}
		for _, line := range near[i] {
			counts[line] = 0
		}
	}
	for _, line := range lines {
		if _, wanted := counts[line]; wanted {
			counts[line]++
		}
	}
	names := make([][]string, len(hunks))
	for i, h := range hunks {
		for _, line := range near[i] {
			if counts[line] == 1 {
				names[i] = append(names[i], anchorPrefix+strconv.FormatUint(xxhash.Sum64String(line)>>24, 36))
			}
		}
		// Among lines that repeat, the only one that does not may be the contested one.
		if len(names[i]) < 2 {
			names[i] = append(names[i], anchorPrefix+lineName(int64(h.Start)))
		}
	}
	return names
}
