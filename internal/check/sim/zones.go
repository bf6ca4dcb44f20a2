package sim

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/sequencer/placement"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// zoneCount is the number of zones in the story that loses one. The nodes of each role are dealt out to them.
const zoneCount = 3

// loseZone takes a zone away while runs commit. Its stores never return, and their shards must be copied.
// Its other nodes return at healing, since a sequencer that restarts meanwhile may need to hear from them.
func (s *simulation) loseZone() {
	for range 20 {
		s.After(s.Between(0, 4*time.Second), func() { s.offer(s.mergingRun()) })
	}
	s.Sleep(s.Between(0, 3*time.Second))
	atRisk := func(shard *pb.Shard) bool {
		_, zones := s.spread(shard.Replicas)
		return zones < zoneCount || len(shard.Leaving) > 0
	}
	if !s.until(func() bool { return !slices.ContainsFunc(s.auditor.shards, atRisk) }) {
		return
	}
	zone := slices.Index(s.stores, s.forgetfulStore()) % zoneCount // no other store may lose its disk
	s.Note("story: zone %d is lost", zone)
	s.Events[ZoneLost]++
	for i := zone; i < len(s.stores); i += zoneCount {
		s.retire(s.stores[i].Machine)
	}
	for i := zone; i < len(s.sequencers); i += zoneCount {
		s.keepDown(s.sequencers[i].Machine)
	}
	for i := zone; i < len(s.workers); i += zoneCount {
		s.keepDown(s.workers[i].Machine)
	}
	for i := zone; i < len(s.gateways); i += zoneCount {
		s.keepDown(s.gateways[i].Machine)
	}
	s.within(time.Minute, s.shardsAreWhole)
}

// keepDown cuts a machine's power until healing.
func (s *simulation) keepDown(machine *world.Machine) {
	s.faults.keptDown = append(s.faults.keptDown, machine)
	machine.LosePower()
}

// shardsAreWhole reports whether every shard has all its replicas on stores that still exist.
func (s *simulation) shardsAreWhole() bool {
	return !slices.ContainsFunc(s.auditor.shards, func(shard *pb.Shard) bool {
		return len(shard.Replicas) < placement.Replicas || slices.ContainsFunc(shard.Replicas, s.lostForGood)
	})
}

// hangStore has a store sync nothing for a while, though its heartbeats go on.
func (s *simulation) hangStore() {
	n := world.Pick(s.World, s.stores...)
	s.Note("the disk of %s hangs", n.Name)
	n.hangsUntil = s.Elapsed() + s.awhile()
}

func (n *storeNode) hangs() bool { return n.sim.Elapsed() < n.hangsUntil }

// crashRepeatedly kills one machine several times, and starts it again at once.
func (s *simulation) crashRepeatedly() {
	machine, period := s.victim(), s.Between(time.Second, 4*time.Second)
	for i := range time.Duration(4) {
		s.After(i*period, func() {
			if !s.faults.over {
				machine.Kill()
				s.restart(machine)
			}
		})
	}
}
