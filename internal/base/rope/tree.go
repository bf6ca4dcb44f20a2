package rope

import (
	"bytes"
	"slices"
	"sync/atomic"
)

// maxLeaf bounds what a splice copies, and what a search for a line scans.
const maxLeaf = 2048

// A node of an AVL tree is a non-empty leaf or has two children. The nil node is empty.
type node struct {
	left, right *node
	leaf        []byte
	size        int64
	newlines    int64
	height      int
	// follows is the last Order that this subtree was found to follow.
	follows atomic.Pointer[Order]
}

func (n *node) length() int64 {
	if n == nil {
		return 0
	}
	return n.size
}

func pair(left, right *node) *node {
	return &node{
		left: left, right: right,
		size: left.size + right.size, newlines: left.newlines + right.newlines,
		height: max(left.height, right.height) + 1,
	}
}

func build(content []byte) *node {
	switch size := len(content); {
	case size == 0:
		return nil
	case size <= maxLeaf:
		return &node{leaf: slices.Clip(content), size: int64(size), newlines: int64(bytes.Count(content, []byte{'\n'}))}
	default:
		return pair(build(content[:size/2]), build(content[size/2:]))
	}
}

// join concatenates two trees in time proportional to the difference of their heights.
func join(left, right *node) *node {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.height > right.height+1:
		return rotate(left.left, join(left.right, right))
	case right.height > left.height+1:
		return rotate(join(left, right.left), right.right)
	case left.leaf != nil && right.leaf != nil && left.size+right.size <= maxLeaf/2:
		return build(slices.Concat(left.leaf, right.leaf))
	default:
		return pair(left, right)
	}
}

// rotate pairs two trees whose heights differ by at most two.
func rotate(left, right *node) *node {
	switch {
	case left.height > right.height+1:
		if inner := left.right; inner.height > left.left.height {
			return pair(pair(left.left, inner.left), pair(inner.right, right))
		}
		return pair(left.left, pair(left.right, right))
	case right.height > left.height+1:
		if inner := right.left; inner.height > right.right.height {
			return pair(pair(left, inner.left), pair(inner.right, right.right))
		}
		return pair(pair(left, right.left), right.right)
	default:
		return pair(left, right)
	}
}

func splice(n *node, from, to int64, insert []byte) *node {
	if n == nil || (from == 0 && to == n.size) {
		return build(bytes.Clone(insert))
	}
	if n.leaf != nil {
		return build(slices.Concat(n.leaf[:from], insert, n.leaf[to:]))
	}
	switch middle := n.left.size; {
	case to <= middle:
		return join(splice(n.left, from, to, insert), n.right)
	case from >= middle:
		return join(n.left, splice(n.right, from-middle, to-middle, insert))
	default:
		return join(splice(n.left, from, middle, insert), splice(n.right, 0, to-middle, nil))
	}
}

// visit yields the part of the subtree that lies in a range, which must meet it.
func (n *node) visit(from, to int64, yield func([]byte) bool) bool {
	if n.leaf != nil {
		return yield(slices.Clip(n.leaf[max(from, 0):min(to, n.size)]))
	}
	middle := n.left.size
	if from < middle && !n.left.visit(from, to, yield) {
		return false
	}
	return to <= middle || n.right.visit(from-middle, to-middle, yield)
}
