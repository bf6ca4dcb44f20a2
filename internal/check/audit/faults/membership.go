package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
)

// commandPatience is how long a change of membership, or a node's orderly stop, may take.
const commandPatience = 3 * time.Minute

// planChange draws the next change from a shuffled deck of all nine, and a gentle fault of another role to go with it.
func (b *testBed) planChange() []*blow {
	if len(b.deck) == 0 {
		b.deck = b.random.Perm(2*len(roles) + 1)
	}
	card := b.deck[0]
	b.deck = b.deck[1:]
	if card == 2*len(roles) {
		return []*blow{newBlow("restart", false, b.shuffled(slices.Clone(b.hosts))...)}
	}
	peers := b.role(roles[card/2])
	return []*blow{
		newBlow("delay", false, choose(b.random, b.others(peers))),
		newBlow([]string{"replace", "lose-machine"}[card%2], false, b.leaderMostlyFirst(b.shuffled(peers))[0]),
	}
}

// inTurn makes a fault of a procedure from the manual, which is carried out for one victim after another.
func inTurn(procedure func(*testBed, *host) error) inject.Action {
	return inject.Action{Inject: func(in *inject.Injector, blow *inject.Blow) (func() error, error) {
		b := in.Bed.(bed).testBed
		blow.LeaderLost = nil
		for _, h := range b.named(blow.Nodes...) {
			if h.name == in.Leader {
				in.NoteLeader(blow)
			}
			if b.failure == nil {
				b.failure = procedure(b, h)
			}
			if b.failure == nil {
				b.failure = b.settle()
			}
		}
		return nil, nil
	}}
}

func restart(_ *testBed, h *host) error {
	fmt.Println(time.Now().Format("15:04:05.000"), "    restarting", h.name)
	if err := h.stop(); err != nil {
		return err
	}
	h.start()
	return nil
}

// replace adds a node, and then drains, removes and destroys the old one. A gateway has to leave first, since clients
// know only its address.
func replace(b *testBed, h *host) error {
	steps := []func() error{
		func() error { return b.addLike(h) },
		b.settle,
		func() error {
			if h.role == "store" || h.role == "worker" {
				if err := operate("node", "drain", h.name); err != nil {
					return err
				}
			}
			if err := operate("node", "remove", h.name); err != nil {
				return err
			}
			time.Sleep(3 * time.Second) // an operator takes a while to reach the machine
			if err := h.stop(); err != nil {
				return err
			}
			b.destroy(h)
			return nil
		},
	}
	if h.role == "gateway" {
		slices.Reverse(steps)
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func loseMachine(b *testBed, h *host) error {
	b.destroy(h)
	if err := operate("node", "remove", h.name); err != nil {
		return err
	}
	return b.addLike(h)
}

// addLike adds a node of another's role. Adding a sequencer returns only once it serves.
func (b *testBed) addLike(old *host) error {
	address := b.nextAddress()
	if old.role == "gateway" {
		address = old.address
	}
	added := make(chan error, 1)
	go func() { added <- operate("node", "add", old.role, address) }()
	h := b.newHost(old.role, address)
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if _, err := os.Stat(h.settings()); err == nil {
			break
		}
	}
	h.start()
	return <-added
}

// destroy takes a host away with its disk.
func (b *testBed) destroy(h *host) {
	h.kill()
	h.run("umount", "--lazy", h.disk())
	run("ip", "link", "delete", h.name)
	must(os.Remove(h.file(".image")))
	b.hosts = b.others([]*host{h})
}

// operate runs a command as the operator.
func operate(arguments ...string) error {
	fmt.Println(time.Now().Format("15:04:05.000"), "   ", arguments)
	ctx, cancel := context.WithTimeout(context.Background(), commandPatience)
	defer cancel()
	if output, err := exec.CommandContext(ctx, *binaryPath, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output)
	}
	return nil
}
