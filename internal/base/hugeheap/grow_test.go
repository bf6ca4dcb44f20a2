//go:build !race

package hugeheap

import (
	"bytes"
	"runtime/debug"
	"runtime/metrics"
	"testing"

	"github.com/prometheus/procfs"
)

func mostResident(t *testing.T) int64 {
	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	status, err := self.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	return int64(status.VmHWM)
}

var garbage []byte

func TestMappingAheadTakesAddressesAndNoMemory(t *testing.T) {
	const ahead, allowed = 1 << 30, 64 << 20
	garbage = bytes.Repeat([]byte{7}, blockBytes/2) // the heap now ends in pages that were used
	garbage = nil
	debug.FreeOSMemory()
	before := mostResident(t)
	mapAhead(ahead)
	mark(findHeap())
	collapse(t.Context(), findHeap())
	if peak := mostResident(t); peak > before+allowed {
		t.Errorf("the process took %d bytes more", peak-before)
	}
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	if metrics.Read(goal); goal[0].Value.Uint64() > allowed {
		t.Errorf("the next collection is at %d bytes", goal[0].Value.Uint64())
	}
	mapped := findHeap()
	garbage = make([]byte, ahead/4)
	if garbage = nil; findHeap() != mapped || mapped.end-mapped.start < ahead {
		t.Errorf("the heap was %x, and grew to %x", mapped, findHeap())
	}
}
