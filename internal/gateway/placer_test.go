package gateway

import (
	"crypto/tls"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestARestartGoesBackToItsLostWorkerOnlyIfThereIsNoOther(t *testing.T) {
	peers := rpc.NewPool(&tls.Config{}, nil)
	defer peers.Close()
	p, now := newPlacer("gateway", peers), time.Unix(1000, 0)
	for want, excluded := range map[string]bool{"other": false, "lost": true} {
		p.update(&pb.Config{Nodes: []*pb.Node{
			{Name: "lost", Role: identity.Worker, Cores: 64}, {Name: "other", Role: identity.Worker, Excluded: excluded},
		}})
		for range 10 {
			if got := p.placeAway(now, "tenant", needsSandbox, "lost", nil).name; got != want {
				t.Fatalf("the restart went to %s, want %s", got, want)
			}
		}
	}
}

func TestAStoppingWorkerIsOfferedNoRun(t *testing.T) {
	peers := rpc.NewPool(&tls.Config{}, nil)
	defer peers.Close()
	p := newPlacer("gateway", peers)
	p.update(&pb.Config{Nodes: []*pb.Node{{Name: "w", Role: identity.Worker, Stopping: true}}})
	if p.place(time.Unix(1000, 0), "tenant", needsSandbox) != nil {
		t.Error("the run went to a worker that would turn it away")
	}
}

// placersOf returns those of two gateways, with workers of eight cores, and with seeded orders and cursors.
func placersOf(t *testing.T, workers int) []*placer {
	peers, config := rpc.NewPool(&tls.Config{}, nil), &pb.Config{}
	t.Cleanup(func() { peers.Close() })
	for i := range workers {
		config.Nodes = append(config.Nodes, &pb.Node{Name: fmt.Sprint("worker-", i), Role: identity.Worker, Cores: 8})
	}
	placers := []*placer{newPlacer("one", peers), newPlacer("other", peers)}
	random := rand.New(rand.NewPCG(3, 4))
	for _, p := range placers {
		p.update(config)
		slices.SortFunc(p.workers, func(x, y *worker) int { return strings.Compare(x.name, y.name) })
		random.Shuffle(workers, func(i, j int) { p.workers[i], p.workers[j] = p.workers[j], p.workers[i] })
		for tenant := range 20 {
			p.cursors[fmt.Sprint("tenant-", tenant)] = random.IntN(workers)
		}
	}
	return placers
}

// playRuns keeps some runs of each tenant under way, and ends them in a seeded order. It returns how many set-ups they
// needed, and the most runs that one worker had.
func playRuns(placers []*placer, needs need, tenants, atOnce int) (setups, most int) {
	type run struct {
		*placer
		*worker
	}
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1000, 0)
	live, load, warm := make([]run, tenants*atOnce), map[string]int{}, map[[2]string]bool{}
	for range 200 * len(live) {
		i := random.IntN(len(live))
		r, tenant := &live[i], fmt.Sprint("tenant-", i%tenants)
		if r.worker != nil {
			r.release(now, r.worker, tenant, false)
			load[r.name]--
		}
		r.placer = placers[random.IntN(len(placers))]
		r.worker = r.place(now, tenant, needs)
		load[r.name]++
		warm[[2]string{tenant, r.name}], most = true, max(most, load[r.name])
	}
	return len(warm), most
}

func TestRunsGoWhereTheirSetupIsAndNoWorkerIsCrowded(t *testing.T) {
	const workers, room = 40, 2 * 2 // for each gateway
	for _, c := range []struct{ tenants, atOnce, mostSetups int }{
		{1, 1, 1}, {1, 8, 4}, {20, 1, 50}, {20, 8, 300}, {1, 400, workers}, {10, 200, 10 * workers},
	} {
		setups, most := playRuns(placersOf(t, workers), needsSetup, c.tenants, c.atOnce)
		usualSetups, usualMost := playRuns(placersOf(t, workers), needsSandbox, c.tenants, c.atOnce)
		report := fmt.Sprintf("%+v: %d set-ups and %d runs on one worker, and when spread %d and %d", c, setups, most, usualSetups, usualMost)
		if t.Log(report); setups > c.mostSetups || most > usualMost+room {
			t.Fail()
		}
	}
}

func TestAWarmWorkerIsLeftWhileItIsBehindOrRefuses(t *testing.T) {
	p, now := placersOf(t, 10)[0], time.Unix(1000, 0)
	places := func(except ...string) []string {
		names := map[string]bool{}
		for range 30 {
			w := p.place(now, "tenant", needsSetup, except...)
			names[w.name] = true
			p.release(now, w, "tenant", false)
		}
		return slices.Collect(maps.Keys(names))
	}
	home := p.place(now, "tenant", needsSetup)
	p.release(now, home, "tenant", true)
	second := places()
	now = now.Add(admission.BehindFor)
	if later, without := places(), places(home.name); len(second) != 1 || second[0] == home.name ||
		!slices.Equal(later, []string{home.name}) || !slices.Equal(without, second) {
		t.Errorf("runs went to %v while %s was behind, to %v later, and to %v once it had refused", second, home.name, later, without)
	}
}
