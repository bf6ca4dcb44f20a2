package train

import (
	"cmp"
	"slices"
	"time"
)

// A haste says what a run would lose if its worker were killed before its turn.
type haste int

const (
	unhurried haste = iota
	losesTime
	losesWork
)

// compareHaste gives the order in which runs that meet start.
func compareHaste(x, y *rider) int {
	return cmp.Or(cmp.Compare(y.haste, x.haste), cmp.Compare(x.serial, y.serial))
}

// Hurry is for a run whose worker is stopping. That takes no new runs, so the others wait for only so many.
func (t *Train) Hurry(now time.Duration, serial uint64) {
	at, found := t.find(serial)
	if !found || t.line[at].haste != unhurried {
		return
	}
	r := t.line[at]
	if r.haste = losesTime; r.Irreplaceable {
		r.haste = losesWork
	}
	at, _ = slices.BinarySearchFunc(t.hurried, r, compareHaste)
	t.hurried = slices.Insert(t.hurried, at, r)
	if !r.started {
		t.review(now, r)
		t.reviewFollowers(now, r)
	}
}
