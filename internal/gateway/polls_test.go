package gateway

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPollsDoNotGrowWithTheRunsOfLostWorkers(t *testing.T) {
	for _, runs := range []int{1, 100, 2000} {
		synctest.Test(t, func(t *testing.T) {
			const lease = 30 * time.Second
			var pacer pollPacer
			var polls atomic.Int64
			var callers sync.WaitGroup
			start := time.Now()
			lost := func() bool { return time.Since(start) >= lease }
			for range runs {
				callers.Go(func() {
					for !lost() {
						polls.Add(1)
						pacer.wait(t.Context(), lost)
					}
				})
			}
			callers.Wait()
			if most := int64(lease/pollSpacing) + 3*int64(runs); polls.Load() > most {
				t.Errorf("%d runs made %d polls, and not at most %d", runs, polls.Load(), most)
			}
			if late := time.Since(start) - lease; late > pollStep {
				t.Errorf("of %d runs, one heard of the loss %v late", runs, late)
			}
		})
	}
}
