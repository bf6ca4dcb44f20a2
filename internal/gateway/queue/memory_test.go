package queue

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first leaves what pools hold
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// startFor queues runs with long ids.
func startFor(ctx context.Context, s *Service, tenant string, runs int, command string) error {
	lines := make([]string, runs)
	for i := range lines {
		lines[i] = fmt.Sprintf(`{"id": "%s/%0150d", "command": [%s]}`, tenant, i, command)
	}
	call := startCall("c", lines...)
	call.Tenant = tenant
	_, err := s.Call(ctx, call)
	synctest.Wait()
	return err
}

func TestOneGatewayCanHoldAllThatSeveralHaveAccepted(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
		first, stop := context.WithCancel(ctx)
		defer stop()
		gateways, accepted := []*Service{newService(first, cluster), newService(first, cluster)}, 0
		for i := range 12 {
			err := startFor(ctx, gateways[i%2], fmt.Sprint("t", i), 20_000, `"wait"`)
			if _, refused := errors.AsType[Refused](err); err == nil {
				accepted++
			} else if !refused {
				t.Fatal(err)
			}
		}
		if err := startFor(ctx, gateways[0], "small", 100, `"wait"`); err != nil || accepted < 2 {
			t.Fatalf("%d large campaigns were accepted, and a small one gave %v", accepted, err)
		}
		stop()
		time.Sleep(time.Second)
		before, last := liveHeap(), newService(ctx, cluster)
		go last.Serve()
		time.Sleep(time.Second)
		if held := liveHeap() - before; held > last.memory.forCampaigns() || len(last.Tenants()) != accepted+1 {
			t.Fatalf("the last gateway holds %d MiB for %v", held>>20, last.Tenants())
		}
		runtime.KeepAlive(gateways)
		last.mutex.Lock()
		defer last.mutex.Unlock()
		if len(last.schedulers) != accepted+1 {
			t.Fatalf("it has %d schedulers", len(last.schedulers))
		}
	})
}

func TestMemoryComesBackWithACampaignThatIsDone(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
		s, before := newService(ctx, cluster), liveHeap()
		go s.Serve()
		for i := range 20 {
			tenant := fmt.Sprint("t", i)
			if err := startFor(ctx, s, tenant, 10, `"false", "`+strings.Repeat("x", 200<<10)+`"`); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(saveInterval + pollInterval)
		if _, listed := s.listedBytes(""); listed != 0 || liveHeap()-before > 16<<20 {
			t.Fatalf("%d bytes are listed, and %d MiB held", listed, (liveHeap()-before)>>20)
		}
	})
}

func TestAFileThatWouldFillTheGatewayIsNotRead(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
		s := newService(ctx, cluster)
		if err := startFor(ctx, s, "red", 100, `"`+strings.Repeat("x", 200<<10)+`"`); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Fatal(err)
		}
		get := &pb.QueueCall{Tenant: "red", Call: &pb.QueueCall_Get{Get: &api.GetCampaignRequest{Name: "c"}}}
		if _, err := s.Call(ctx, get); connect.CodeOf(err) != connect.CodeNotFound {
			t.Fatal(err)
		}
	})
}
