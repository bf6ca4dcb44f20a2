package client

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// flood makes many requests at once, of which admits says which are served. It returns their tries, and how many failed.
func flood(t *testing.T, requests int, admits func() bool) (tries, failed int64) {
	t.Helper()
	c, err := New(Options{Addresses: []string{"127.0.0.1:1"}, TLS: &tls.Config{}})
	if err != nil {
		t.Fatal(err)
	}
	var tried, refused atomic.Int64
	var all sync.WaitGroup
	for range requests {
		all.Go(func() {
			err := (&retrier{client: c}).do(context.Background(), func(service) error {
				if tried.Add(1); admits() {
					return nil
				}
				return &RefusedError{Quota: "share", RetryAfter: 250 * time.Millisecond}
			})
			if _, is := errors.AsType[*RefusedError](err); is {
				refused.Add(1)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	return tried.Load(), refused.Load()
}

func TestAFloodOfRefusalsIsRepeatedWithinABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests = 5000
		tries, failed := flood(t, requests, func() bool { return false })
		if failed != requests || tries > requests+burstRepeats+31*repeatsPerSecond {
			t.Errorf("%d tries were made, and %d requests failed", tries, failed)
		}
	})
}

func TestRefusedRequestsGoAsFastAsTheyAreServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if _, failed := flood(t, 10_000, func() bool { return time.Since(began) > 2*time.Second }); failed > 0 {
			t.Errorf("%d requests failed, of a burst that the cluster took after 2 s", failed)
		}
	})
}
