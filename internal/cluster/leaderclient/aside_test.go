package leaderclient

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// None of the calls is long, and the gateway takes ten minutes to read them all.
func TestHeartbeatsPassABacklogOfCalls(t *testing.T) {
	var behind atomic.Bool
	passed := make(chan struct{})
	pass := sync.OnceFunc(func() { close(passed) })
	var beats atomic.Int32
	l, _ := relayedWorker(t, func(_ string, request *pb.Request, answer func()) {
		if request.GetAccept() != nil && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		} else if request.GetHeartbeat() != nil && behind.Load() && beats.Add(1) == 3 {
			pass()
		}
		answer()
	})
	for _, gateway := range l.gateways() {
		for range 60_000 {
			Sequence.Go(l.node.Peers.To(gateway), &pb.Request{Call: &pb.Request_Accept{Accept: &pb.Accept{}}}, func(*pb.Response, error) {})
		}
	}
	behind.Store(true)
	select {
	case <-passed:
	case <-time.After(time.Minute):
		t.Fatal("the heartbeats wait behind the calls")
	}
}
