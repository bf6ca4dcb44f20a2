package workpool

import (
	"sync"
	"testing"
)

func TestNoJobWaitsForAnother(t *testing.T) {
	var c Crew
	for range 3 {
		var started, ended sync.WaitGroup
		started.Add(2 * maxIdle)
		ended.Add(2 * maxIdle)
		for range 2 * maxIdle {
			c.Go(func() {
				started.Done()
				started.Wait()
				ended.Done()
			})
		}
		ended.Wait()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.idle) > maxIdle {
		t.Errorf("it keeps %d goroutines", len(c.idle))
	}
}
