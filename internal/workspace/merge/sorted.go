package merge

import (
	"bytes"
	"slices"
	"sort"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/merge/format"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var keyOrder = &rope.Order{Precedes: func(line, next []byte) bool {
	key, _ := format.KeyOf(line)
	nextKey, _ := format.KeyOf(next)
	return format.IsSimplePair(line) && bytes.Compare(key, nextKey) < 0
}}

// isSorted reports whether content is nothing but whole, simple key=value lines in rising order,
// so that a binary search is right. It is cheap for a rope that was spliced from one that was asked about.
func isSorted(content rope.Rope) bool {
	if content.Len() == 0 {
		return true
	}
	_, first := content.Line(0)
	offset, last := content.Line(content.Newlines() - 1)
	return format.IsSimplePair(last) && offset+int64(len(last)) == content.Len() && bytes.HasSuffix(last, []byte("\n")) &&
		!bytes.HasPrefix(first, []byte(format.ByteOrderMark)) && content.Follows(keyOrder)
}

// searchKey returns a key's line in a sorted file, or nil and the offset at which it belongs.
func searchKey(content rope.Rope, key string) (offset int64, line []byte) {
	number := sort.Search(int(content.Newlines()), func(number int) bool {
		_, line := content.Line(int64(number))
		found, _ := format.KeyOf(line)
		return string(found) >= key
	})
	offset, line = content.Line(int64(number))
	if found, isPair := format.KeyOf(line); !isPair || string(found) != key {
		return offset, nil
	}
	return offset, line
}

// setKey returns the splice that sets a key in a sorted file. It has the names that diffKeys would give it.
func setKey(content rope.Rope, key string, value []byte) *pb.Splice {
	offset, old := searchKey(content, key)
	model := old
	if model == nil {
		_, model = content.Line(0)
	}
	ending := model[len(trimEnding(model)):]
	if len(ending) == 0 {
		ending = []byte("\n")
	}
	return &pb.Splice{
		Offset: uint64(offset), Remove: uint64(len(old)), Insert: slices.Concat([]byte(key), []byte("="), value, ending),
		Order: orderAt(0, key), Reads: []string{key}, Writes: []string{key},
	}
}
