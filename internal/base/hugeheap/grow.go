package hugeheap

import (
	"context"
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/base/sleep"
)

// These cover a busy node's heap. Each GiB costs even an idle one 1 to 2 MiB of tables.
const (
	UsualBytes     = 4 << 30
	SequencerBytes = 12 << 30
)

const (
	// Go clears a whole block if it begins in pages that were used before. So this is about the most that mapping touches.
	blockBytes = 8 << 20
	// A process is busy once it has allocated busyBytes between two looks.
	lookEvery, busyBytes = time.Second, 32 << 20
)

// Start has the heap grow in huge pages from the moment that the process is first busy, up to so many bytes or half of its memory.
// Call it as the process starts. One that stays quiet gains nothing by them, and so takes none.
func Start(ctx context.Context, bytes, memory int64) {
	if raceDetector || !mustAsk() || !addressesAreFree() {
		return
	}
	mapAhead(min(bytes, memory/2))
	go func() {
		if awaitWork(ctx) {
			mark(findHeap())
		}
	}()
}

// addressesAreFree reports whether memory that is mapped and never touched counts against no limit.
func addressesAreFree() bool {
	const strict = "2\n"
	var space, data unix.Rlimit
	overcommit, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	err = errors.Join(err, unix.Getrlimit(unix.RLIMIT_AS, &space), unix.Getrlimit(unix.RLIMIT_DATA, &data))
	return err == nil && string(overcommit) != strict && min(space.Cur, data.Cur) == unix.RLIM_INFINITY
}

// mapAhead makes the heap's mapping larger by some bytes. Go maps each new piece afresh, which drops any mark, and touches it
// at once. So only what it has mapped already can be marked in time.
func mapAhead(bytes int64) {
	percent := debug.SetGCPercent(-1)
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
	}
	runtime.KeepAlive(blocks)
	debug.SetGCPercent(percent)
	debug.FreeOSMemory() // or Go would count them as taken, and break up huge pages later to give them back
}

func awaitWork(ctx context.Context) bool {
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	for metrics.Read(allocated); ; {
		before := allocated[0].Value.Uint64()
		if !sleep.For(ctx, lookEvery) {
			return false
		} else if metrics.Read(allocated); allocated[0].Value.Uint64()-before >= busyBytes {
			return true
		}
	}
}

func mark(heap span) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, heap.start, heap.end-heap.start, unix.MADV_HUGEPAGE) // only a hint
}
