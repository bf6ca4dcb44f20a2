package sim

import (
	"time"

	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/sequencer"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
)

// A sequencer's screening, sealing and indexing are steps of their own, and anything may happen between them.

func (s *simulation) shapePipeline() {
	w := s.World
	s.shape.pipeline = sequencer.Pipeline{
		SealBytes: world.Pick(w, 0, 0, 1<<10, 1<<30), IndexChanges: world.Pick(w, 0, 0, 8, 512), DecodeBytes: world.Pick(w, 0, 1<<10, 1<<30),
	}
	s.shape.ledger = ledger.Options{
		ImportStep: world.Pick(w, 1, 1, 0), RememberedKeys: world.Pick(w, 0, 0, 0, 20),
		RecentChanges: world.Pick[uint64](w, 0, 1, 16),
	}
	s.shape.threadDelay = world.Pick(w, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond)
}

func (s shape) ledgerOptions() ledger.Options {
	options := s.ledger
	options.Stores, options.Policy = s.stores, s.policy()
	return options
}

// onThread runs a step once its thread has been scheduled, which now and then takes long.
func (n *sequencerNode) onThread(step func()) {
	longest := n.sim.shape.threadDelay
	if n.sim.Chance(0.01) {
		longest *= 50
	}
	n.After(n.sim.Between(0, longest), step)
}

// Later implements sequencer.Host.
func (n *sequencerNode) Later(work, done func()) {
	n.onThread(func() {
		work()
		n.onThread(done)
	})
}

// screenAndHandle now and then uses the index of an earlier term, as a thread would that was held up for long.
func (n *sequencerNode) screenAndHandle(call ledger.Call) {
	handle := func() { n.core.Handle(n.Now(), call) }
	if n.index == nil || n.sim.Chance(0.2) {
		handle()
		return
	}
	at := n.index.Position()
	if n.sim.Chance(0.2) {
		at = world.Pick(n.sim.World, n.sim.indexes...).Position()
	}
	if n.sim.Bug == PositionBeforeKeys {
		at.Changed += n.sim.Uint64N(8)
	}
	n.onThread(func() {
		call.Screen(at)
		n.onThread(handle)
	})
}
