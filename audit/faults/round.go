package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
)

// settlePatience is how long a mended cluster may take until every node serves and every replica has caught up.
const settlePatience = 90 * time.Second

// A blow is one fault as the record has it: from Sent, when it was struck, to Got, when the cluster had settled.
type blow struct {
	Kind       string    `json:"kind"`
	Fault      string    `json:"fault"`
	Nodes      []string  `json:"nodes"`
	Outage     bool      `json:"outage,omitempty"`
	Gentle     bool      `json:"gentle,omitempty"`
	Sent       time.Time `json:"sent"`
	Got        time.Time `json:"got"`
	Mended     time.Time `json:"mended"`
	LeaderLost bool      `json:"leader_lost,omitempty"`
	Slows      bool      `json:"slows,omitempty"`
	FifthLost  bool      `json:"fifth_lost,omitempty"`
	victims    []*host
}

func newBlow(name string, outage bool, victims ...*host) *blow {
	return &blow{Kind: "fault", Fault: name, Outage: outage, Gentle: slices.Contains(gentleFaults, name), Slows: slices.Contains(slowingFaults, name), victims: victims}
}

// leaderMostlyFirst moves the leader to the front two times in three, if it is among the hosts.
func (b *testBed) leaderMostlyFirst(hosts []*host) []*host {
	if i := slices.IndexFunc(hosts, func(h *host) bool { return h.name == b.leader }); b.random.IntN(3) > 0 && i > 0 {
		hosts[0], hosts[i] = hosts[i], hosts[0]
	}
	return hosts
}

// plan draws faults that overlap. Most rounds leave a majority of everything, so commits have to go on.
func (b *testBed) plan() []*blow {
	sequencers, stores := b.shuffled(b.role("sequencer")), b.shuffled(b.role("store"))
	gateways, workers := b.shuffled(b.role("gateway")), b.shuffled(b.role("worker"))
	b.leaderMostlyFirst(sequencers)
	var blows []*blow
	add := func(kind string, outage bool, victims ...*host) {
		blows = append(blows, newBlow(kind, outage, victims...))
	}
	stop := func() string { return choose(b.random, []string{"kill", "power", "pause"}) }
	loser := choose(b.random, []*host{sequencers[0], stores[0]})
	shape := b.random.IntN(12)
	if *blackouts {
		shape = 0
	}
	switch shape {
	case 0:
		add("power", true, b.hosts...)
	case 1:
		add("power", true, b.others([]*host{loser})...)
		add(choose(b.random, diskLosses), true, loser)
	case 2:
		for _, h := range choose(b.random, [][]*host{sequencers[:3], stores[:2], gateways}) {
			add(stop(), true, h)
		}
	case 3:
		add(choose(b.random, []string{"isolate", "mute", "deafen"}), false, sequencers[0], sequencers[1], stores[0], gateways[0], workers[0])
	default:
		for _, h := range b.shuffled([]*host{sequencers[0], sequencers[1], stores[0], gateways[0], workers[0]})[:3+b.random.IntN(3)] {
			switch {
			case h == loser && b.random.IntN(4) > 0:
				add(choose(b.random, diskLosses), false, h)
			case (h.role == "sequencer" || h.role == "store") && b.random.IntN(7) == 0:
				add("full-disk", false, h)
			default:
				add(choose(b.random, anyNodeFaults), false, h)
			}
		}
	}
	return blows
}

// drawHold draws how long a round's faults last. The longest outlasts every lease.
func (b *testBed) drawHold() time.Duration {
	return choose(b.random, []time.Duration{0, 1, 3, 7, 7, 13}) * time.Second
}

// round strikes each blow, mends them in another order, and waits for the cluster to settle.
func (b *testBed) round(blows []*blow, hold func() time.Duration) error {
	var mends []func()
	workers, lostWorkers := len(b.role("worker")), 0
	for _, blow := range blows {
		blow.Nodes, blow.Sent = names(blow.victims), time.Now()
		if !slices.Contains(keepingFaults, blow.Fault) {
			lostWorkers += len(slices.DeleteFunc(slices.Clone(blow.victims), func(h *host) bool { return h.role != "worker" }))
			blow.LeaderLost, blow.FifthLost = slices.Contains(blow.Nodes, b.leader), 5*lostWorkers >= workers
		}
		fmt.Println(blow.Sent.Format("15:04:05.000"), blow.Fault, blow.Nodes)
		mends = append(mends, faults[blow.Fault](b, blow.victims))
		time.Sleep(time.Duration(b.random.IntN(600)) * time.Millisecond)
	}
	time.Sleep(hold())
	fmt.Println(time.Now().Format("15:04:05.000"), "mending")
	for _, i := range b.random.Perm(len(mends)) {
		mends[i]()
		blows[i].Mended = time.Now()
	}
	err := b.failure
	if err == nil {
		err = b.settle()
	}
	for _, blow := range blows {
		blow.Got = time.Now()
		must(b.record.Encode(blow))
	}
	return err
}

// settle waits until every node is up and every replica has passed a head that was read after the mending.
func (b *testBed) settle() error {
	var target uint64
	problem := ""
	for deadline := time.Now().Add(settlePatience); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		for _, h := range b.hosts {
			if h.running() {
				continue
			}
			fmt.Println(time.Now().Format("15:04:05.000"), h.name, "exited by itself")
			if !h.mayExit {
				return fmt.Errorf("%s exited with a sound disk; see %s", h.name, h.file(".log"))
			}
			h.start()
		}
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		status, err := b.cluster.Status(ctx)
		cancel()
		if err != nil {
			problem = err.Error()
			continue
		}
		if target == 0 && status.Note == "" && status.Head > 0 {
			target = status.Head + 1
		}
		if problem = b.unsettled(status, target); problem == "" {
			return nil
		}
	}
	return fmt.Errorf("the cluster did not settle in %v: %s", settlePatience, problem)
}

func (b *testBed) unsettled(status *api.Status, version uint64) string {
	if status.Note != "" || len(status.Nodes) < len(b.hosts) || len(status.Shards) == 0 {
		return "not every node is known: " + status.Note
	}
	for _, node := range status.Nodes {
		if node.State != "up" || node.DiskLow {
			return fmt.Sprint(node)
		}
		if node.Leader {
			b.leader = node.Name
		}
	}
	for _, shard := range status.Shards {
		for _, replica := range shard.Replicas {
			if replica.State != "serving" || replica.AppliedVersion < version {
				return fmt.Sprint(shard)
			}
		}
	}
	// The status may be a heartbeat old, so a node that has just restarted is asked itself.
	for _, node := range status.Nodes {
		response, err := b.web.Get("https://" + node.HttpAddress + "/healthz")
		if err != nil {
			return err.Error()
		}
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return node.Name + " is not healthy"
		}
	}
	return ""
}

// together returns a function that makes all the calls at once.
func together(calls []func()) func() {
	return func() {
		var group sync.WaitGroup
		for _, call := range calls {
			group.Go(call)
		}
		group.Wait()
	}
}
