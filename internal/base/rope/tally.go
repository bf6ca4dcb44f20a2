package rope

// nodeBytes is about what a node takes besides its content, with its place in a Tally.
const nodeBytes = 96

// A Tally counts the memory of a set of ropes, and what they share only once. The zero Tally is empty.
// Adding or removing a rope takes time in proportion to the part that no other in the set has.
type Tally struct {
	references map[*node]int // from the set, and from nodes that are counted
}

// Add puts a rope in the set, even if it is there already, and returns by how many bytes the count rose.
func (t *Tally) Add(r Rope) int64 {
	if t.references == nil {
		t.references = map[*node]int{}
	}
	return t.refer(r.root, 1)
}

// Remove undoes one Add, and returns by how many bytes the count fell.
func (t *Tally) Remove(r Rope) int64 {
	bytes := t.refer(r.root, -1)
	if t.Empty() {
		t.references = nil // a map never shrinks
	}
	return bytes
}

// Empty reports whether the count is zero.
func (t *Tally) Empty() bool { return len(t.references) == 0 }

// refer adds a reference or removes one. It returns the size of the nodes that got their first or lost their last.
func (t *Tally) refer(n *node, by int) int64 {
	if n == nil {
		return 0
	}
	before := t.references[n]
	if before+by == 0 {
		delete(t.references, n)
	} else if t.references[n] = before + by; before > 0 {
		return 0
	}
	if n.leaf != nil {
		return nodeBytes + n.size
	}
	return nodeBytes + t.refer(n.left, by) + t.refer(n.right, by)
}
