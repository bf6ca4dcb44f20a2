package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
)

// A blow is one fault as the record has it: from Sent, when it was struck, to Got, when the cluster had settled.
type blow struct {
	Kind string `json:"kind"`
	inject.Blow
	Gentle bool      `json:"gentle,omitempty"`
	Sent   time.Time `json:"sent"`
	Got    time.Time `json:"got"`
}

func newBlow(name string, outage bool, victims ...*host) *blow {
	return &blow{Kind: "fault", Blow: inject.Blow{Fault: name, Nodes: names(victims), Outage: outage}, Gentle: slices.Contains(gentleFaults, name)}
}

// leaderMostlyFirst moves the leader to the front two times in three, if it is among the hosts.
func (b *testBed) leaderMostlyFirst(hosts []*host) []*host {
	if i := slices.IndexFunc(hosts, func(h *host) bool { return h.name == b.injector.Leader }); b.random.IntN(3) > 0 && i > 0 {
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
	for _, blow := range blows {
		fmt.Println(time.Now().Format("15:04:05.000"), blow.Fault, blow.Nodes)
		blow.Random = b.random
		if must(b.injector.Strike(&blow.Blow, faults[blow.Fault])); blow.Detail != "" {
			fmt.Println("   ", blow.Detail)
		}
		time.Sleep(time.Duration(b.random.IntN(600)) * time.Millisecond)
	}
	time.Sleep(hold())
	fmt.Println(time.Now().Format("15:04:05.000"), "mending")
	for _, i := range b.random.Perm(len(blows)) {
		must(b.injector.Mend(&blows[i].Blow))
	}
	err := b.failure
	if err == nil {
		err = b.settle()
	}
	for _, blow := range blows {
		blow.Sent, blow.Got = blow.Struck, time.Now()
		must(b.record.Encode(blow))
	}
	return err
}

func (b *testBed) settle() error { return b.injector.Settle(context.Background()) }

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
