package slab

import (
	"slices"
	"testing"
)

func TestValuesAreZeroAndApart(t *testing.T) {
	var s Slab[int]
	for round := range 3 {
		var lists [][]int
		for _, count := range slices.Repeat([]int{1, 3, 0, 2 * mostValues, 1, 700, 5}, 3) {
			list := s.Take(count)
			if len(list) != count || cap(list) != count || slices.ContainsFunc(list, func(n int) bool { return n != 0 }) {
				t.Fatalf("in round %d, %d values are %v", round, count, list)
			}
			lists = append(lists, list)
			copy(list, slices.Repeat([]int{len(lists)}, count))
		}
		for i, list := range lists {
			if slices.ContainsFunc(list, func(n int) bool { return n != i+1 }) {
				t.Fatalf("in round %d, list %d was overwritten", round, i)
			}
		}
		s.Reuse()
	}
}

func TestAReusedSlabSoonAllocatesNothing(t *testing.T) {
	var s Slab[[4]int]
	fill := func() {
		for range mostValues {
			s.Next()
		}
		s.Reuse()
	}
	if fill(); testing.AllocsPerRun(3, fill) != 0 {
		t.Error("it still allocates")
	}
}
