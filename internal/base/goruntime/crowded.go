package goruntime

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
)

// ErrCrowded says that work was given up for the memory that the process held.
var ErrCrowded = errors.New("the process has too little memory")

// UnlessCrowded does work whose size cannot be known ahead. It cancels that once a collection finds more than so many bytes live.
func UnlessCrowded(ctx context.Context, liveBytes int64, work func(context.Context) error) error {
	const interval = 5 * time.Millisecond
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began := readHeap().cycles
	go func() {
		for sleep.For(ctx, interval) {
			if heap := readHeap(); heap.cycles > began && heap.live > liveBytes {
				cancel(ErrCrowded)
			}
		}
	}()
	err := work(ctx)
	if err != nil && errors.Is(context.Cause(ctx), ErrCrowded) {
		runtime.GC() // so that other such work is not given up too
		return ErrCrowded
	}
	return err
}
