package rope

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

func checkTree(t *testing.T, n *node) {
	t.Helper()
	switch {
	case n == nil:
	case n.leaf != nil:
		if len(n.leaf) == 0 || len(n.leaf) > maxLeaf {
			t.Fatalf("a leaf has %d bytes", len(n.leaf))
		}
	case n.left.height > n.right.height+1 || n.right.height > n.left.height+1:
		t.Fatalf("siblings have heights %d and %d", n.left.height, n.right.height)
	default:
		checkTree(t, n.left)
		checkTree(t, n.right)
	}
}

func TestSplicesMatchASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var r Rope
	var model []byte
	for range 1000 {
		scale := []int{4, 200, 30_000}[random.IntN(3)]
		offset := random.IntN(len(model) + 1)
		remove := min(random.IntN(scale), len(model)-offset)
		insert := bytes.Repeat([]byte{byte('a' + random.IntN(26)), '\n', 'x'}, random.IntN(scale)/3)
		old, oldModel := r, model
		r, model = r.Splice(int64(offset), int64(remove), insert), slices.Concat(model[:offset], insert, model[offset+remove:])
		clear(insert)
		if !bytes.Equal(r.Bytes(), model) || !bytes.Equal(old.Bytes(), oldModel) {
			t.Fatal("a splice gave the wrong bytes, or changed the rope that it started from")
		}
		checkTree(t, r.root)

		buffer := make([]byte, random.IntN(5000))
		read, err := r.ReadAt(buffer, int64(offset))
		if want := model[offset:min(len(model), offset+len(buffer))]; !bytes.Equal(buffer[:read], want) || errors.Is(err, io.EOF) != (read < len(buffer)) {
			t.Fatalf("ReadAt(%d bytes, %d) = %d, %v", len(buffer), offset, read, err)
		}
		line := int64(bytes.Count(model[:offset], []byte("\n")))
		if got, want := r.LineStart(line), bytes.LastIndexByte(model[:offset], '\n')+1; got != int64(want) {
			t.Fatalf("line %d starts at %d, not %d", line, want, got)
		}
	}
}

func numberedLines(count int) []byte {
	var text []byte
	for i := range count {
		text = fmt.Appendf(text, "%049d\n", 2*i)
	}
	return text
}

func TestFollowsFindsEveryDisorderAndChecksOnlyWhatChanged(t *testing.T) {
	comparisons := 0
	order := &Order{Precedes: func(line, next []byte) bool {
		comparisons++
		return bytes.Compare(line, next) < 0
	}}
	const count = 1000
	sorted := New(numberedLines(count))
	if !sorted.Follows(order) {
		t.Fatal("sorted lines do not follow their order")
	}
	for i := range count {
		repeated := sorted.Splice(int64(i*50), 0, fmt.Appendf(nil, "%049d\n", 2*i))
		if repeated.Follows(order) {
			t.Fatalf("line %d was repeated unnoticed", i)
		}
		comparisons = 0
		if !sorted.Splice(int64(i*50+50), 0, fmt.Appendf(nil, "%049d\n", 2*i+1)).Follows(order) || comparisons > 100 {
			t.Fatalf("an insertion after line %d was refused, or took %d comparisons", i, comparisons)
		}
	}
}

func TestASpliceKeepsAnOrderOnlyIfItHolds(t *testing.T) {
	comparisons := 0
	order := &Order{Precedes: func(line, next []byte) bool {
		comparisons++
		return bytes.Compare(line, next) < 0
	}}
	random, inherited := rand.New(rand.NewPCG(5, 6)), 0
	for range 300 {
		var text []byte
		width := []int{3, 50, 400, 3000}[random.IntN(4)]
		for i := range 1 + random.IntN(20) {
			text = fmt.Appendf(text, "%c%s\n", 'a'+i, bytes.Repeat([]byte("m"), random.IntN(width)))
		}
		sorted := New(text)
		sorted.Follows(order)
		for range 30 {
			offset := sorted.LineStart(random.Int64N(sorted.Newlines()+1)) + random.Int64N(5) - 2
			offset = min(max(offset, 0), sorted.Len())
			remove := min(random.Int64N(1+random.Int64N(2)*int64(width)), sorted.Len()-offset)
			insert := []string{"", "\n", "a", "z", "\nk", "k\n"}[random.IntN(6)]
			spliced := sorted.Splice(offset, remove, []byte(insert))
			want := order.holds(spliced.Bytes())
			comparisons = 0
			if spliced.Follows(order) != want {
				t.Fatalf("Follows is not %v for %q", want, spliced.Bytes())
			}
			if want && spliced.Newlines() > 5 && comparisons <= 2 {
				inherited++
			}
		}
	}
	if inherited < 1500 {
		t.Errorf("only %d sorted ropes were spared a new check", inherited)
	}
}

func BenchmarkSplice(b *testing.B) {
	for _, megabytes := range []int{1, 100} {
		b.Run(fmt.Sprint(megabytes, "MB"), func(b *testing.B) {
			r := New(numberedLines(megabytes * 20_000))
			random := rand.New(rand.NewPCG(1, 1))
			b.ReportAllocs()
			for b.Loop() {
				r = r.Splice(random.Int64N(r.Len()-50), 50, make([]byte, 50))
			}
		})
	}
}
