package gateway

import (
	"crypto/tls"
	"testing"
	"time"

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
			if got := p.placeAway(now, "tenant", true, "lost", nil).name; got != want {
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
	if p.place(time.Unix(1000, 0), "tenant", true) != nil {
		t.Error("the run went to a worker that would turn it away")
	}
}
