package gateway

import (
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// A stalledClient takes nothing until it is given a deadline.
type stalledClient struct {
	http.ResponseWriter
	expired chan struct{}
}

func (c stalledClient) Write([]byte) (int, error) {
	<-c.expired
	return 0, os.ErrDeadlineExceeded
}

func (c stalledClient) SetWriteDeadline(time.Time) error {
	close(c.expired)
	return nil
}

func TestAStalledStreamGivesWayOnlyToItsOwnTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 6 << 20
		memory := newPools(256 << 20)
		answer := func(tenant string) error {
			_, call := withAccount(t.Context(), memory, tenant)
			defer call.release(forRequests)
			return call.holdAnswer(size)
		}
		_, stream := withAccount(t.Context(), memory, "red")
		part := stream.another()
		if err := part.holdAnswer(size); err != nil {
			t.Fatal(err)
		}
		go func() {
			defer part.release(forRequests)
			_, _ = (&yieldingWriter{stalledClient{expired: make(chan struct{})}, stream}).Write([]byte("output"))
		}()
		synctest.Wait()
		for _, tenant := range []string{"blue", "red"} {
			if answer(tenant) == nil {
				t.Fatalf("%s found room before the stream's own tenant had lacked any", tenant)
			}
			time.Sleep(time.Minute)
		}
		if err := answer("red"); err != nil {
			t.Fatalf("the stalled stream kept its memory: %v", err)
		}
	})
}
