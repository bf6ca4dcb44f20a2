package sandbox

import (
	"testing"
	"time"
)

type countedGroup struct {
	cpu            time.Duration
	threads, reads int
	bytes          int64
}

func (g *countedGroup) Used() time.Duration { return g.cpu }
func (g *countedGroup) Runnable() int       { g.reads++; return g.threads }
func (g *countedGroup) HeldBytes() int64    { g.reads++; return g.bytes }

func TestASleeperIsSampledAgainOnlyOnceItHasHadCPU(t *testing.T) {
	group := &countedGroup{}
	probe := &sleeperProbe{group: group}
	for i, want := range []countedGroup{
		{cpu: 0, bytes: 1, reads: 2}, // the CPU time is unknown
		{cpu: 0, bytes: 2, reads: 2},
		{cpu: 0, bytes: 3, reads: 2},
		{cpu: 5, bytes: 4, reads: 2},
		{cpu: 5, bytes: 4},
		{cpu: 5, bytes: 4},
		{cpu: 6, bytes: 9, reads: 2},
		{cpu: 7, bytes: 9, reads: 2, threads: 3},
		{cpu: 7, bytes: 9, reads: 2, threads: 3}, // it waits for a core
		{cpu: 7, bytes: 9, reads: 2, threads: 3},
	} {
		*group = want
		group.reads = 0
		threads, bytes := probe.Runnable(), probe.HeldBytes()
		if threads != want.threads || bytes != want.bytes || group.reads != want.reads {
			t.Errorf("sample %d found %d threads and %d bytes in %d reads, want %+v", i, threads, bytes, group.reads, want)
		}
	}
}
