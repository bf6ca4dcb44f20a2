package gateway

import (
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/check/known"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// returning is the configuration of a cluster of which only some workers are back.
func returning(up, all int) *pb.Config {
	config := &pb.Config{}
	for i := range all {
		name := fmt.Sprint("worker-", i)
		config.Nodes = append(config.Nodes, &pb.Node{Name: name, Address: name, Role: identity.Worker, Cores: 1, Slots: 250, Lost: i >= up})
	}
	return config
}

func TestABacklogSpreadsFromTheFirstWorkerToThoseThatComeLater(t *testing.T) {
	const workers, each = 50, 300
	peers := rpc.NewPool(&tls.Config{}, nil)
	defer peers.Close()
	p, now := newPlacer("gateway", peers), time.Unix(1000, 0)
	p.update(returning(1, workers))
	placed := map[*rpc.Client][]string{}
	place := func(tenant string) {
		w := p.place(now, tenant, needsSandbox)
		placed[w.client] = append(placed[w.client], tenant)
	}
	for i := range workers * each {
		place(fmt.Sprint("tenant-", i%40))
	}
	if surpluses := p.surpluses(now); len(surpluses) > 0 {
		t.Errorf("the only worker is to hand back %v", surpluses)
	}
	p.update(returning(workers, workers))
	surpluses := p.surpluses(now)
	for _, w := range p.workers {
		handedBack := placed[w.client][:surpluses[w.client]]
		for _, tenant := range handedBack {
			p.release(now, w, tenant, true)
			place(tenant)
		}
	}
	for _, w := range p.workers {
		if w.load.Runs < each/2 || w.load.Runs > 3*each/2 {
			t.Errorf("after one round %s has %d runs", w.name, w.load.Runs)
		}
	}
}

func TestRestartsWaitForMoreWorkersOnlyWhileMostAreDown(t *testing.T) {
	for _, test := range []struct {
		up      int
		patient bool
		taken   int
	}{{1, true, 250}, {1, false, 1000}, {2, true, 1000}} {
		peers := rpc.NewPool(&tls.Config{}, nil)
		p, taken := newPlacer("gateway", peers), 0
		p.update(returning(test.up, 4))
		enter := func() bool { return p.enterRestart(time.Unix(1000, 0), p.workers[0], test.patient) }
		for taken < 1000 && enter() {
			taken++
		}
		if p.leaveRestart(p.workers[0]); taken != test.taken || !enter() {
			t.Errorf("%+v: a worker took %d, or none in the place of one that ended", test, taken)
		}
		peers.Close()
	}
}

func TestKnownANewRunPassesARestartThatWaitsForMoreWorkers(t *testing.T) {
	peers := rpc.NewPool(&tls.Config{}, nil)
	defer peers.Close()
	p, now := newPlacer("gateway", peers), time.Unix(1000, 0)
	p.update(returning(1, 4))
	held := false
	for range 1000 {
		held = !p.enterRestart(now, p.workers[0], true)
	}
	known.Issue(t, !held || p.place(now, "tenant", needsSandbox) == nil)
}
