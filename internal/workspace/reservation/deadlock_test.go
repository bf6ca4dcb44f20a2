package reservation

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// lineUp has an owner hold key 7, and others wait for it.
func lineUp(length int) (table *Table, holder *Owner, line []*Owner) {
	table, holder = NewTable(), &Owner{}
	table.Hold(holder, nil, []keys.Key{7})
	for serial := range uint64(length) {
		line = append(line, &Owner{Serial: serial + 1})
		table.Acquire(line[serial], Request{Exclusive: []keys.Key{7}})
	}
	return table, holder, line
}

func TestADeadlockThroughALongLineIsBrokenInAFewTries(t *testing.T) {
	table, first, line := lineUp(1000)
	second := &Owner{Serial: uint64(len(line) + 1)}
	table.Hold(second, nil, []keys.Key{8})
	wants := map[*Owner]Request{
		first: {Purpose: Extend, Exclusive: []keys.Key{8}}, second: {Purpose: Extend, Exclusive: []keys.Key{7}},
	}
	table.Acquire(first, wants[first])
	tries := 0
	for o := second; !table.Acquire(o, wants[o]); o = table.Ready() {
		tries++
	}
	if tries > 3 {
		t.Errorf("it took %d tries", tries)
	}
}

// BenchmarkJoiningALine times a waiter that others wait for, as it goes to sleep at the end of a line.
func BenchmarkJoiningALine(b *testing.B) {
	for _, length := range []int{100, 10_000, 100_000} {
		b.Run(fmt.Sprint(length), func(b *testing.B) {
			table, _, _ := lineUp(length)
			joiner := &Owner{Serial: uint64(length + 1)}
			table.Hold(joiner, nil, []keys.Key{8})
			table.Acquire(&Owner{Serial: uint64(length + 2)}, Request{Purpose: Commit, Exclusive: []keys.Key{8}})
			dependent := joiner.dependents[0]
			for b.Loop() {
				table.Acquire(joiner, Request{Purpose: Extend, Exclusive: []keys.Key{7}})
				table.Leave(joiner)
				table.Ready()
				table.Acquire(dependent, Request{Purpose: Commit, Exclusive: []keys.Key{8}})
			}
		})
	}
}
