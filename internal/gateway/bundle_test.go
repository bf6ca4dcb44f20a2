package gateway

import (
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestOnlyABusyGatewayBundlesAndOnlyOnItsOwnIdleWorkers(t *testing.T) {
	// place has one of two gateways place runs on 100 workers, and counts them by worker.
	place := func(runs int, gap time.Duration, needs need) map[int]int {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		peers := rpc.NewPool(&tls.Config{ServerName: "worker"}, nil)
		defer listener.Close()
		defer peers.Close()
		config := &pb.Config{Nodes: []*pb.Node{{Name: "first", Role: identity.Gateway}, {Name: "second", Role: identity.Gateway}}}
		for i := range 100 {
			config.Nodes = append(config.Nodes, &pb.Node{Name: strconv.Itoa(i), Role: identity.Worker, Address: listener.Addr().String()})
		}
		p, now, counts := newPlacer("second", peers), time.Unix(1000, 0), map[int]int{}
		p.update(config)
		for i := -100; i < runs; i++ {
			now = now.Add(gap)
			if w := p.place(now, "tenant", needs); i < 0 {
				p.release(now, w, "tenant", false)
			} else {
				number, _ := strconv.Atoi(w.name)
				counts[number]++
			}
		}
		return counts
	}
	most := func(counts map[int]int) int { return slices.Max(slices.Collect(maps.Values(counts))) }

	bundled := place(10*bundleRuns, busyGap/10, needsLittle)
	if len(bundled) > 11 || most(bundled) != bundleRuns {
		t.Errorf("a busy gateway placed %v", bundled)
	}
	for number := range bundled {
		if number%2 != 1 {
			t.Errorf("worker %d belongs to the other gateway", number)
		}
	}
	if got := place(100, 2*busyGap, needsLittle); most(got) > 2 {
		t.Errorf("a quiet gateway placed %v", got)
	}
	if got := place(100, busyGap/10, needsSandbox); most(got) > 2 {
		t.Errorf("runs with sandboxes went to %v", got)
	}
	if got := place(3000, busyGap/10, needsLittle); len(got) != 100 || most(got) > 40 {
		t.Errorf("with no worker idle, runs went to %v", got)
	}
}
