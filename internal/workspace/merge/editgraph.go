package merge

// An editGraph is that of Myers's "An O(ND) Difference Algorithm". Diff libraries return one shortest path
// through it. This keeps the search's whole table, from which any can be traced.
type editGraph struct {
	a, b []symbol
	// furthest[d][(k+d)/2] is the greatest x that d changes reach on the diagonal k = x-y.
	furthest [][]int32
}

// A symbol is a line's text as a number, and the line's index.
type symbol struct{ text, index int }

// A search's table has maxChanges²/2 cells, and it compares each line stepsPerLine times at most on average.
const (
	maxChanges   = 1024
	stepsPerLine = 256
)

// newEditGraph leaves out the lines that only one side has, which no path can keep.
func newEditGraph(before, after []string) *editGraph {
	numbers := make(map[string]int, len(before))
	all := make([]symbol, len(before))
	for i, line := range before {
		number, seen := numbers[line]
		if !seen {
			number, numbers[line] = i, i
		}
		all[i] = symbol{number, i}
	}
	g := &editGraph{a: all[:0], b: make([]symbol, 0, len(after))}
	shared := make([]bool, len(before))
	for i, line := range after {
		if number, seen := numbers[line]; seen {
			g.b, shared[number] = append(g.b, symbol{number, i}), true
		}
	}
	for _, s := range all {
		if shared[s.text] {
			g.a = append(g.a, s)
		}
	}
	return g
}

// search fills the table until it reaches the end of both sides, or reports false at a limit.
func (g *editGraph) search() bool {
	steps := stepsPerLine * (len(g.a) + len(g.b))
	for d := 0; d <= maxChanges && steps >= 0; d++ {
		row := make([]int32, d+1)
		for i := range row {
			x := 0
			if i < d {
				x = int(g.furthest[d-1][i])
			}
			if i > 0 {
				x = max(x, int(g.furthest[d-1][i-1])+1)
			}
			for y := x - (2*i - d); x < len(g.a) && y < len(g.b) && g.a[x].text == g.b[y].text; y++ {
				x, steps = x+1, steps-1
			}
			row[i] = int32(x)
		}
		if g.furthest = append(g.furthest, row); g.reaches(d, len(g.a), len(g.b)) {
			return true
		}
	}
	return false
}

// reaches reports whether d changes, or fewer by pairs, turn a[:x] into b[:y].
func (g *editGraph) reaches(d, x, y int) bool {
	k := x - y
	return x >= 0 && y >= 0 && -d <= k && k <= d && (k+d)%2 == 0 && int(g.furthest[d][(k+d)/2]) >= x
}

// outermost traces back the shortest path that removes (side 1) or inserts (side -1) as late as it can.
func (g *editGraph) outermost(side int) reading {
	r := emptyReading(len(g.a))
	dx, dy := (1+side)/2, (1-side)/2
	for x, y, d := len(g.a), len(g.b), len(g.furthest)-1; x > 0 && y > 0; {
		switch {
		case g.reaches(d-1, x-dx, y-dy):
			x, y, d = x-dx, y-dy, d-1
		case g.a[x-1].text == g.b[y-1].text:
			x, y = x-1, y-1
			r[x] = y
		default:
			x, y, d = x-dy, y-dx, d-1
		}
	}
	return r
}
