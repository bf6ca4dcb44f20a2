package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/sequencer/consensus"
)

// Any number of faults may overlap, on any nodes. The one limit is on losing data that was synced, which
// no cluster survives everywhere at once: in each simulation that befalls one sequencer, and one store at a time.

// Step is a moment in a commit at which a crash can be aimed.
type Step string

// The steps, in order.
const (
	Staging      Step = "before a store syncs the bodies"
	Staged       Step = "before a store acknowledges the bodies"
	Submitting   Step = "as the worker submits"
	Journaled    Step = "once the log commits"
	Applying     Step = "once a store applies, before it syncs"
	Acknowledged Step = "once the client has the receipt"
)

var commitSteps = []Step{Staging, Staged, Submitting, Journaled, Applying, Acknowledged}

func (step Step) crash() Event { return Event("crash " + step) }

// wideBytes is a size that only the messages of an 800-file commit reach.
const wideBytes = 8000

type faults struct {
	over bool
	// forgetful are the machines that may lose what they synced, and images are old copies of their disks.
	forgetful []*world.Machine
	images    [][]world.Image
	lost      []string         // machines that never come back
	keptDown  []*world.Machine // until healing
	trap      Step
	inStory   bool
	regrouped bool // the sequencers' group has been told to change
	removal   removal
	meddling  int // tasks of the operator's that have not ended
}

type fault struct {
	name   Event
	inject func(*simulation)
}

const (
	wideCrash Event = "crash in an 800-file commit"
	// These may have a sequencer lose what it synced.
	emptyDisk   Event = "empty disk"
	oldDisk     Event = "old disk"
	oldWitness  Event = "old disk that holds the only other copy"
	damagedFile Event = "damaged file"
)

var faultKinds = []fault{
	{"kill", (*simulation).kill},
	{"kill the leader", func(s *simulation) { s.crash(s.leader().Machine, (*world.Machine).Kill) }},
	{"planned restart of the leader", (*simulation).restartLeader},
	{"pause", (*simulation).pause},
	{"power loss", func(s *simulation) { s.crash(s.victim(), (*world.Machine).LosePower) }},
	{"power loss everywhere", (*simulation).blackout},
	{"power loss during a write", func(s *simulation) { s.failDisk(world.ErrPowerLost) }},
	{"full disk", func(s *simulation) { s.failDisk(world.ErrFull) }},
	{"failed sync", func(s *simulation) { s.failDisk(world.ErrSync) }},
	{"slow disk", (*simulation).slowDisk},
	{"hung store", (*simulation).hangStore},
	{"worker preempted", func(s *simulation) { s.preempt(world.Pick(s.World, s.workers...)) }},
	{"crash loop", (*simulation).crashRepeatedly},
	{"partition", func(s *simulation) { s.partition(true) }},
	{"one-way partition", func(s *simulation) { s.partition(false) }},
	{"loss and delay", (*simulation).badNetwork},
	{"clock jump", (*simulation).jumpClock},
	{emptyDisk, func(s *simulation) { s.forget(func(m *world.Machine, _ world.Image) { m.Disk.Erase() }) }},
	{oldDisk, func(s *simulation) { s.forget(func(m *world.Machine, old world.Image) { m.Disk.Restore(old) }) }},
	{oldWitness, (*simulation).restoreWitness},
	{damagedFile, func(s *simulation) { s.forget(s.damage) }},
	{"bits rot under a running store", func(s *simulation) { s.forgetfulStore().rot() }},
	{"store sets its data aside", func(s *simulation) { s.forgetfulStore().setAside() }},
	{wideCrash, (*simulation).setTrap},
	{"an operator's order", (*simulation).changeOnesMind},
	{"store replaced", (*simulation).replaceStore},
	{"sequencer replaced", (*simulation).replaceSequencer},
}

// startFaults draws faults from a few kinds only, so that some seeds repeat rare combinations many times.
func (s *simulation) startFaults() {
	f := &s.faults
	f.forgetful = []*world.Machine{world.Pick(s.World, s.sequencers...).Machine, world.Pick(s.World, s.stores...).Machine}
	f.images = make([][]world.Image, len(f.forgetful))
	kinds := make([]fault, 1+s.IntN(8))
	for i := range kinds {
		kinds[i] = world.Pick(s.World, faultKinds...)
	}
	gap := world.Pick(s.World, time.Second, 2*time.Second, 6*time.Second)
	if storyOf(s.Seed) < storyCount {
		// Each new leader waits afresh for a silent store, so some stories need a quiet stretch.
		gap *= world.Pick[time.Duration](s.World, 1, 10, 30, 100)
		s.startStory()
	}
	s.client.Spawn(func() {
		for {
			for i, machine := range f.forgetful {
				f.images[i] = append(f.images[i], machine.Disk.Copy())
			}
			if s.Sleep(s.Between(0, gap)); f.over {
				return
			}
			kind := world.Pick(s.World, kinds...)
			s.Note("fault: %s", kind.name)
			s.Events[kind.name]++
			kind.inject(s)
		}
	})
	// An operator restarts whatever stops by itself.
	s.client.Every(time.Second, func() {
		for _, machine := range s.machines {
			if machine.Stopped != nil {
				s.restart(machine)
			}
		}
	})
}

func (s *simulation) endFaults() {
	s.Note("healing")
	s.faults.over, s.Network = true, world.Network{Delay: time.Millisecond}
	// The permanent loss of one machine. Of three sequencers, a restarted one would wait for it for ever.
	if machine := s.faults.forgetful[s.IntN(2)]; s.Chance(0.2) && !s.faults.regrouped && (s.shape.sequencers == 5 || machine != s.faults.forgetful[0]) {
		s.retire(machine)
	}
	for _, worker := range s.workers {
		if worker.stopping {
			worker.Kill()
		}
	}
	for _, machine := range s.machines {
		machine.Disk.Mend()
		machine.Resume()
		s.restart(machine)
	}
}

func (s *simulation) retire(machine *world.Machine) {
	s.Note("%s is gone for good", machine.Name)
	s.faults.lost = append(s.faults.lost, machine.Name)
	machine.Kill()
}

func (s *simulation) lostForGood(name string) bool { return slices.Contains(s.faults.lost, name) }

func (s *simulation) restart(machine *world.Machine) {
	if !s.lostForGood(machine.Name) && (s.faults.over || !slices.Contains(s.faults.keptDown, machine)) {
		machine.Start()
	}
}

// victim picks a machine, and the leader more often than the rest.
func (s *simulation) victim() *world.Machine {
	machine := world.Pick(s.World, s.machines...)
	if s.Chance(0.2) {
		machine = s.leader().Machine
	}
	s.Note("the victim is %s", machine.Name)
	return machine
}

// awhile is how long a fault lasts: mostly briefly, and sometimes past every lease.
func (s *simulation) awhile() time.Duration {
	return s.Between(0, world.Pick(s.World, 50*time.Millisecond, time.Second, time.Second, 3*time.Second, 15*time.Second, 45*time.Second))
}

func (s *simulation) crash(machine *world.Machine, how func(*world.Machine)) {
	s.Note("%s goes down", machine.Name)
	how(machine)
	s.After(s.awhile(), func() { s.restart(machine) })
}

func (s *simulation) kill() { s.crash(s.victim(), (*world.Machine).Kill) }

func (s *simulation) restartLeader() {
	n, deadline := s.leader(), s.Elapsed()+2*time.Second
	n.Every(consensus.TickInterval, func() {
		if n.core.Group().Resign() || s.Elapsed() > deadline {
			s.crash(n.Machine, (*world.Machine).Kill)
		}
	})
}

func (s *simulation) pause() {
	machine := s.victim()
	machine.Pause()
	s.After(s.awhile(), machine.Resume)
}

// jumpClock is harsher than life, where a jump spares the monotonic clock that times things. So a worker's
// clock is never set far back, which here would put off its time limits.
func (s *simulation) jumpClock() {
	machine, back := s.victim(), time.Hour
	if strings.HasPrefix(machine.Name, identity.Worker) {
		back = 5 * time.Second
	}
	machine.Skew += s.Between(-back, back)
}

func (s *simulation) blackout() {
	outage := s.Between(0, time.Second)
	for _, machine := range s.machines {
		machine.LosePower()
		s.After(outage+s.Between(0, 300*time.Millisecond), func() { s.restart(machine) })
	}
}

func (s *simulation) failDisk(failure error) { s.victim().Disk.FailAfter(s.IntN(30), failure) }

func (s *simulation) slowDisk() {
	disk := s.victim().Disk
	disk.Slow = s.Between(10*time.Millisecond, world.Pick(s.World, 200*time.Millisecond, 3*time.Second))
	s.After(s.awhile(), disk.Mend)
}

func (s *simulation) partition(bothWays bool) {
	side := []*world.Machine{s.victim()}
	for s.Chance(0.5) {
		side = append(side, s.victim())
	}
	inward := s.Chance(0.5)
	for _, inside := range side {
		for _, outside := range append(slices.Clone(s.machines), s.client) {
			if slices.Contains(side, outside) {
				continue
			}
			if bothWays || inward {
				s.Network.Cut(outside, inside)
			}
			if bothWays || !inward {
				s.Network.Cut(inside, outside)
			}
		}
	}
	s.After(s.awhile(), s.Network.Heal)
}

func (s *simulation) badNetwork() {
	n := &s.Network
	n.Delay, n.Loss, n.Duplication, n.Straggling = s.Between(time.Millisecond, 100*time.Millisecond), s.Float64()/5, s.Float64()/10, s.Float64()/10
	s.After(s.awhile(), func() { n.Delay, n.Loss, n.Duplication, n.Straggling = time.Millisecond, 0, 0, 0 })
}

// forget stops a forgetful machine, and spoils its disk.
func (s *simulation) forget(spoil func(machine *world.Machine, old world.Image)) {
	which := s.IntN(len(s.faults.forgetful))
	s.crash(s.faults.forgetful[which], func(machine *world.Machine) {
		machine.Kill()
		spoil(machine, world.Pick(s.World, s.faults.images[which]...))
	})
}

func (s *simulation) damage(machine *world.Machine, _ world.Image) {
	if machine.Disk.Unsteady != "" && s.Chance(0.3) {
		machine.Disk.Shred()
		return
	}
	s.Note("damage: %s", machine.Disk.Damage())
}

// restoreWitness is the schedule in which plain Raft loses commits. A bare majority commits while the rest are cut
// off. One of that majority returns with an old disk, and the others go down, leaving it with those that were cut off.
func (s *simulation) restoreWitness() {
	restored := s.faults.forgetful[0]
	image, majority := restored.Disk.Copy(), []*world.Machine{}
	for _, n := range append([]*sequencerNode{s.leader()}, s.sequencers...) {
		if n.Machine != restored && !slices.Contains(majority, n.Machine) && len(majority) < s.shape.sequencers/2 {
			majority = append(majority, n.Machine)
		}
	}
	for _, n := range s.sequencers {
		if n.Machine != restored && !slices.Contains(majority, n.Machine) {
			for _, inside := range append(majority, restored) {
				s.Network.Cut(inside, n.Machine)
			}
		}
	}
	s.After(s.Between(time.Second, 2*time.Second), func() {
		s.Network.Heal()
		if s.faults.over {
			return
		}
		for _, machine := range majority {
			s.crash(machine, (*world.Machine).Kill)
		}
		restored.Kill()
		restored.Disk.Restore(image)
		s.restart(restored)
	})
}

// setTrap starts an 800-file commit, and has a crash wait for one of its steps.
func (s *simulation) setTrap() {
	if s.faults.trap == "" && s.Events[wideCrash] <= 3 {
		// Only some seeds stage the bodies, so those aim at staging more often.
		steps := slices.Concat(commitSteps[:2], commitSteps)
		if s.shape.inlineBytes > 0 {
			steps = commitSteps[2:]
		}
		s.faults.trap = world.Pick(s.World, steps...)
		s.offer(s.wideRun())
	}
}

// reached springs the trap if it waits for this step: power fails where the step is, on some other machine, or everywhere.
func (s *simulation) reached(step Step, where *world.Machine, size int) {
	if step != s.faults.trap || size < wideBytes || s.faults.over {
		return
	}
	s.faults.trap = ""
	s.Events[step.crash()]++
	s.Note("crash %s", step)
	s.After(0, world.Pick(s.World,
		func() { s.crash(where, (*world.Machine).LosePower) },
		func() { s.crash(s.leader().Machine, (*world.Machine).LosePower) },
		func() { s.crash(s.victim(), (*world.Machine).LosePower) },
		s.blackout,
	))
}

// replaceStore adds a store and drains another.
func (s *simulation) replaceStore() {
	if len(s.stores) > s.shape.stores {
		return
	}
	drained := world.Pick(s.World, s.stores...)
	s.addStore().Start()
	s.meddle(func() { s.drain(drained.Name) })
}

// replaceSequencer adds a voter, and then removes another and turns it off.
func (s *simulation) replaceSequencer() {
	if s.faults.regrouped {
		return
	}
	s.faults.regrouped = true
	old, fresh := world.Pick(s.World, s.sequencers...), s.addSequencer(false)
	fresh.Start()
	s.client.Spawn(func() {
		s.changeGroup(fresh, true)
		s.changeGroup(old, false)
		s.retireVoter(old)
	})
}

// retireVoter turns a removed sequencer off, once a majority of those that stay knows of its removal.
func (s *simulation) retireVoter(old *sequencerNode) {
	for knowing := 0; knowing <= (len(s.sequencers)-1)/2; s.Sleep(200 * time.Millisecond) {
		knowing = 0
		for _, n := range s.sequencers {
			if n != old && n.Up() && n.knowsRemoved(old) {
				knowing++
			}
		}
	}
	s.retire(old.Machine)
}

func (n *sequencerNode) knowsRemoved(old *sequencerNode) bool {
	members := n.core.Group().Status().Membership.GetMembers()
	return len(members) > 0 && !slices.ContainsFunc(members, old.is)
}

// changeGroup asks the leader until a sequencer is a voter, or until it is no member.
func (s *simulation) changeGroup(n *sequencerNode, add bool) {
	for ; ; s.Sleep(200 * time.Millisecond) {
		leader := s.leader()
		if !leader.leads() {
			continue
		}
		members := leader.core.Group().Status().Membership.GetMembers()
		at := slices.IndexFunc(members, n.is)
		if add && at >= 0 && !members[at].Learner || !add && at < 0 {
			s.Events[GroupChanged]++
			s.Note("the group has %d members", len(members))
			return
		}
		leader.After(0, func() {
			// A refusal lasts only while too many are down.
			if add {
				_ = leader.core.Group().Add(n.member())
			} else {
				_ = leader.core.Group().Remove(n.Name)
			}
		})
	}
}
