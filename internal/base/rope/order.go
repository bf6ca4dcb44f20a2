package rope

import "bytes"

// An Order says which line may come after which. Ropes remember an Order by its address.
type Order struct {
	// Precedes is given two neighbouring lines with their endings.
	Precedes func(line, next []byte) bool
}

// Follows reports whether every two neighbouring lines are in order.
//
// A binary search is right only on a sorted file, and proving that a file is sorted reads all of it.
// So each subtree remembers a success for the lines that lie wholly inside it. A rope that was
// spliced from a checked one shares those subtrees, and only the nodes made since are examined.
func (r Rope) Follows(order *Order) bool {
	if r.root == nil {
		return true
	}
	last := r.Newlines()
	return r.root.follow(order) && r.linesFollow(order, 0, 2) && r.linesFollow(order, max(last-1, 0), last+1)
}

// follow checks the lines that both start and end at a line feed of the subtree.
func (n *node) follow(order *Order) bool {
	if n.newlines < 3 || n.follows.Load() == order {
		return true
	}
	from, to := int64(1), n.newlines
	if n.leaf == nil {
		if !n.left.follow(order) || !n.right.follow(order) {
			return false
		}
		from, to = max(from, n.left.newlines-1), min(to, n.left.newlines+2)
	}
	if !(Rope{n}).linesFollow(order, from, to) {
		return false
	}
	n.follows.Store(order)
	return true
}

func (r Rope) linesFollow(order *Order, from, to int64) bool {
	start := r.LineStart(from)
	return order.holds(r.Slice(start, r.LineStart(to)-start))
}

// inheritOrder gives the root the success that is remembered for an old rope, from which this differs only in a range.
// A splice has just touched the lines around that, and a later Follows would fetch those of every new node.
func (r Rope) inheritOrder(old Rope, from, to int64) {
	if r.root == nil || old.root == nil {
		return
	}
	order := old.root.follows.Load()
	if order == nil {
		return
	}
	for margin := int64(128); margin <= maxLeaf; margin *= 4 {
		lines, found := r.linesAround(from, to, margin)
		if !found {
			continue
		}
		if order.holds(lines) {
			r.root.follows.Store(order)
		}
		return
	}
}

// linesAround returns the lines that touch a range and one on each side, or false if they pass a margin.
// Like follow, it leaves out the first line, and a last one with no ending.
func (r Rope) linesAround(from, to, margin int64) (lines []byte, found bool) {
	start, end := max(from-margin, 0), min(to+margin, r.Len())
	text := r.Slice(start, end-start)
	first, last := int(from-start), int(to-start)-1
	for range 2 {
		before, after := bytes.LastIndexByte(text[:first], '\n'), bytes.IndexByte(text[last+1:], '\n')
		if before < 0 && start > 0 || after < 0 && end < r.Len() {
			return nil, false
		}
		first, last = max(before, 0), last+1+after
	}
	_, lines, _ = bytes.Cut(text[first:last+1], []byte{'\n'})
	return lines[:bytes.LastIndexByte(lines, '\n')+1], true
}

func (o *Order) holds(lines []byte) bool {
	var previous []byte
	for line := range bytes.Lines(lines) {
		if previous != nil && !o.Precedes(previous, line) {
			return false
		}
		previous = line
	}
	return true
}
