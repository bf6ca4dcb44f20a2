package store

import (
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/base/fairqueue"
)

func TestOneFilesReadsLeaveGoroutinesForOthers(t *testing.T) {
	r := &readers{queue: fairqueue.NewQueue[*read](fairqueue.Options{FIFO: true}), lanes: lanes{width: 2, byFile: map[string]*lane{}}}
	var calls []*read
	for range 10 {
		calls = append(calls, &read{tenant: "flood", file: "hot"})
	}
	late, other, lookup := &read{tenant: "quiet", file: "hot"}, &read{tenant: "flood", file: "cold"}, &read{tenant: "flood"}
	for _, call := range append(calls, late, other, lookup) {
		r.push(call, call.arrived)
	}
	running := []*read{r.next(nil), r.next(nil), r.next(nil), r.next(nil), r.next(nil)}
	if !slices.Equal(running, []*read{calls[0], calls[1], other, lookup, nil}) {
		t.Fatalf("five goroutines took %v", running)
	}
	var later []*read
	for _, call := range running[:4] {
		for call = r.next(call); call != nil; call = r.next(call) {
			later = append(later, call)
		}
	}
	if place := slices.Index(later, late); len(later) != 9 || place < 0 || place > 1 || len(r.lanes.byFile) > 0 {
		t.Errorf("%d reads followed, with the quiet tenant's at %d, and %d lanes are left", len(later), place, len(r.lanes.byFile))
	}
}
