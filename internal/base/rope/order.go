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
	var previous []byte
	for line := range bytes.Lines(r.Slice(start, r.LineStart(to)-start)) {
		if previous != nil && !order.Precedes(previous, line) {
			return false
		}
		previous = line
	}
	return true
}
