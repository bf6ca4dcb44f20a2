package reservation

// A forestNode is an owner's place in the graph of who sleeps on whom. That is a forest, and is kept as link-cut trees
// (Sleator and Tarjan), so that each operation takes amortized logarithmic time however long a chain is.
//
// A tree is divided into paths. Each path is a splay tree, with the nodes nearer to the root on the left.
type forestNode struct {
	// up is its parent in the splay tree. At the top of one, it is the node that the path hangs from.
	up       *forestNode
	children [2]*forestNode
	linked   bool // it has a parent in the forest
}

const left, right = 0, 1

// link makes a root the child of a node in another tree.
func (n *forestNode) link(parent *forestNode) {
	n.expose()
	n.up, n.linked = parent, true
}

// cut makes a node the root of its subtree.
func (n *forestNode) cut() {
	if !n.linked {
		return
	}
	n.expose()
	n.children[left].up = nil
	n.children[left], n.linked = nil, false
}

func (n *forestNode) root() *forestNode {
	n.expose()
	for n.children[left] != nil {
		n = n.children[left]
	}
	n.splay()
	return n
}

// expose makes one path from the root to the node, with the node at the top of its splay tree.
func (n *forestNode) expose() {
	var below *forestNode
	for at := n; at != nil; below, at = at, at.up {
		at.splay()
		at.children[right] = below
	}
	n.splay()
}

func (n *forestNode) atTop() bool {
	return n.up == nil || n.up.children[left] != n && n.up.children[right] != n
}

func (n *forestNode) side() int {
	if n.up.children[left] == n {
		return left
	}
	return right
}

func (n *forestNode) splay() {
	for !n.atTop() {
		switch {
		case n.up.atTop():
		case n.side() == n.up.side():
			n.up.rotate()
		default:
			n.rotate()
		}
		n.rotate()
	}
}

// rotate lifts a node above its parent in the splay tree.
func (n *forestNode) rotate() {
	parent, side := n.up, n.side()
	if !parent.atTop() {
		parent.up.children[parent.side()] = n
	}
	inner := n.children[1-side]
	if inner != nil {
		inner.up = parent
	}
	parent.children[side], n.children[1-side] = inner, parent
	n.up, parent.up = parent.up, n
}
