package merge

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

// commonLengths returns the length of the longest common subsequence of each pair of prefixes.
func commonLengths(a, b []string) [][]int {
	table := make([][]int, len(a)+1)
	for i := range table {
		table[i] = make([]int, len(b)+1)
		for j := 1; i > 0 && j <= len(b); j++ {
			if table[i][j] = max(table[i-1][j], table[i][j-1]); a[i-1] == b[j-1] {
				table[i][j] = table[i-1][j-1] + 1
			}
		}
	}
	return table
}

func reversed(lines []string) []string {
	lines = slices.Clone(lines)
	slices.Reverse(lines)
	return lines
}

// TestMatchKeepsExactlyTheForcedPairs uses the textbook table: a pair is in every longest common subsequence
// if no other pair can take its position in one.
func TestMatchKeepsExactlyTheForcedPairs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		var texts [2][]string
		for side := range texts {
			for range random.IntN(10) {
				texts[side] = append(texts[side], strconv.Itoa(random.IntN(4)))
			}
		}
		a, b := texts[0], texts[1]
		ahead, behind := commonLengths(a, b), commonLengths(reversed(a), reversed(b))
		longest, candidates := ahead[len(a)][len(b)], map[int][][2]int{}
		for i := range a {
			for j := range b {
				if a[i] == b[j] && ahead[i][j]+1+behind[len(a)-i-1][len(b)-j-1] == longest {
					candidates[ahead[i][j]] = append(candidates[ahead[i][j]], [2]int{i, j})
				}
			}
		}
		got, want := emptyReading(len(a)), emptyReading(len(a))
		for _, pairs := range candidates {
			if len(pairs) == 1 {
				want[pairs[0][0]] = pairs[0][1]
			}
		}
		if length, _ := got.match(a, b, hunk{End: len(a), ReplEnd: len(b)}); length != longest || !slices.Equal(got, want) {
			t.Fatalf("%q to %q: got %v of %d, want %v of %d", a, b, got, length, want, longest)
		}
	}
}

func TestAChangeTooLargeForOneSearchStillKeepsItsUniqueLines(t *testing.T) {
	var before, after []string
	for i := range 2 * maxChanges {
		before, after = append(before, strconv.Itoa(i), "a"), append(after, strconv.Itoa(i), "b")
	}
	if hunks := certainHunks(append(before, "b"), append(after, "a")); len(hunks) != 2*maxChanges {
		t.Errorf("got %d hunks", len(hunks))
	}
}
