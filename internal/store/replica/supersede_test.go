package replica

import (
	"reflect"
	"testing"
)

// trailOf has one byte for each edit: its number.
func trailOf(base, after, through uint64) trail {
	t := trail{base: base, after: after}
	for edit := after + 1; edit <= through; edit++ {
		t.data = append(t.data, byte(edit))
		t.ends = append(t.ends, len(t.data))
	}
	return t
}

func TestATrailKeepsItsNewestEdits(t *testing.T) {
	for name, c := range map[string]struct{ asked, want trail }{
		"later":           {trailOf(2, 30, 40), trailOf(2, 30, 40)},
		"overlapping":     {trailOf(2, 5, 15), trailOf(2, 5, 20)},
		"adjoining":       {trailOf(2, 5, 10), trailOf(2, 5, 20)},
		"earlier":         {trailOf(2, 5, 9), trailOf(2, 10, 20)},
		"of an old base":  {trailOf(1, 30, 40), trailOf(2, 10, 20)},
		"of a newer base": {trailOf(3, 0, 1), trailOf(3, 0, 1)},
	} {
		kept := trailOf(2, 10, 20)
		if c.asked.supersede(&kept) {
			kept = c.asked
		}
		if !reflect.DeepEqual(kept, c.want) {
			t.Errorf("after a request that is %s, the trail is %v", name, kept)
		}
	}
}
