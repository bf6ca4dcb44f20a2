package sim

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/configdelta"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const heartbeatInterval = 500 * time.Millisecond

// link stands in for package leaderclient: it finds the leader, keeps one life's lease and follows the configuration.
type link struct {
	sim          *simulation
	machine      *world.Machine
	target       *sequencerNode
	config       *pb.Config
	stores       *storeclient.Client
	incarnation  uint64
	registered   bool
	registration leaderclient.Registration
	configs      configdelta.Receiver
	// lease ends when the leader says that this incarnation was given up for lost.
	lease context.Context
	fence context.CancelFunc
}

func (s *simulation) startLink(machine *world.Machine, role string, report func(*pb.Heartbeat)) *link {
	l := &link{sim: s, machine: machine, target: s.sequencers[0], config: &pb.Config{}, incarnation: s.Uint64() | 1}
	l.lease, l.fence = context.WithCancel(context.Background())
	l.stores = l.newStoreClient()
	machine.Spawn(func() {
		for {
			pause := retryDelay
			if l.beat(role, report) {
				pause = heartbeatInterval
			}
			l.sim.Sleep(pause)
		}
	})
	return l
}

func (l *link) beat(role string, report func(*pb.Heartbeat)) (answered bool) {
	name := l.machine.Name
	node := &pb.Node{Name: name, Role: role, Address: name, Incarnation: l.incarnation, Release: upgrade.This}
	beat := &pb.Heartbeat{Node: node}
	l.configs.Describe(beat)
	report(beat)
	l.registration.Claim(beat)
	l.sim.auditor.noteBirth(beat.Node.Incarnation)
	response := l.try(&pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: beat}})
	if response == nil {
		return false
	}
	if l.registration.Note(beat, response); response.Status == pb.Response_FENCED {
		if l.registered = false; !beat.First && (role == identity.Worker || role == identity.Gateway) {
			l.fence()
			l.incarnation = l.sim.Uint64() | 1
			l.lease, l.fence = context.WithCancel(context.Background())
		}
		return false
	}
	l.registered = l.registered || response.Status == pb.Response_OK
	if config := l.configs.Receive(response); config != nil {
		l.config = config
	}
	return true
}

// try asks one sequencer. If that gives no answer, it returns nil and turns to another.
func (l *link) try(request *pb.Request) *pb.Response {
	target := l.target
	response, err := call(l, target.Machine, request, target.sequence)
	if err == nil && response.Status != pb.Response_NOT_LEADER {
		if l.target = target; response.Status == pb.Response_STAGE_AGAIN {
			l.sim.Events[StagedAgain]++
		}
		return response
	}
	if hinted := l.sim.sequencerAt(response.GetLeaderAddress()); hinted != nil {
		l.target = hinted
	} else if l.target == target {
		l.target = world.Pick(l.sim.World, l.sim.sequencers...)
	}
	return nil
}

// Call asks until the leader answers or ctx ends.
func (l *link) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	for request = leaderclient.WithChallenge(request, 1); ctx.Err() == nil; l.sim.Sleep(2 * retryDelay) {
		if response := l.try(request); response.GetChallenge() != 0 {
			request = leaderclient.WithChallenge(request, response.Challenge)
		} else if response != nil {
			return response, nil
		}
	}
	return nil, ctx.Err()
}

// tenant returns a tenant's settings as the node knows them, or nil.
func (l *link) tenant(name string) *api.Tenant {
	for _, known := range l.config.Tenants {
		if known.Name == name {
			return known
		}
	}
	return nil
}

// serves reports whether the node is registered, and knows where the shards are.
func (l *link) serves() bool {
	return l.registered && len(l.config.Shards) > 0 && len(l.config.Shards[0].Replicas) > 0
}
