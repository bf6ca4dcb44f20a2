package rpc

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriteWaitsForExpectedFramesButNotForLong(t *testing.T) {
	for _, c := range []struct {
		expected, sent int
		waits          time.Duration
	}{{0, 1, 0}, {2, 1, 0}, {4, 4, 3 * time.Second}, {4, 2, time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			out, start := newOutbox(), time.Now()
			out.expect(c.expected, time.Minute)
			go func() {
				out.signal(kindPong, 0)
				for range c.sent - 1 {
					time.Sleep(time.Second)
					out.signal(kindPong, 0)
				}
			}()
			<-out.wake
			if out.gather(); time.Since(start) != c.waits {
				t.Errorf("with %d frames of %d, it waited for %v", c.sent, c.expected, time.Since(start))
			}
		})
	}
}
