package sim

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Stories
//
// Some faults matter only in a row, each after the last has run its course, and chance almost never lines them up.
// A story does, and draws its details from the seed. The random faults go on around it, and may cut it short.

const longestStory = 2 * time.Minute

// A story's number is what its seeds leave when divided by storyCycle. The other seeds have none.
type story uint64

const (
	rotThenLoss story = iota
	setAsideThenLoss
	moveThenLoss
	copyCutOff
	groupShrinks
	ordersUndone
	blackouts
	witnessRestored
	wideCrashes
	lostWorkerReturns
	floodIsPaced
	floodYields
	zoneIsLost
	familiesRace
	campaignsRun
	toolsRace
	shardIsCutOff
	trainRuns
	storyCount
	storyCycle = 24
)

// storyOf gives the last three numbers to floodIsPaced too, since few of its seeds reach its rarest events.
// toolsRace gets a second one, since it has the most code to reach.
func storyOf(seed uint64) story {
	switch number := story(seed % storyCycle); {
	case number >= storyCycle-3:
		return floodIsPaced
	case number == storyCount:
		return toolsRace
	default:
		return number
	}
}

func (s *simulation) startStory() {
	tell := [storyCount]func(){
		rotThenLoss:       func() { s.lossAfterLoss(func(_ int, n *storeNode) { n.rot() }) },
		setAsideThenLoss:  func() { s.lossAfterLoss(func(_ int, n *storeNode) { n.setAside() }) },
		moveThenLoss:      func() { s.lossAfterLoss(s.moveAwayAndBack) },
		copyCutOff:        s.cutOffWhileCopying,
		groupShrinks:      s.shrinkGroup,
		ordersUndone:      s.undoOrders,
		blackouts:         func() { s.underLoad(s.blackout) },
		witnessRestored:   func() { s.underLoad(s.restoreWitness) },
		wideCrashes:       s.crashAtEachStepInTurn,
		lostWorkerReturns: s.loseWorkerForAWhile,
		floodIsPaced:      s.killWhilePacing,
		floodYields:       s.killWhileHoldersYield,
		zoneIsLost:        s.loseZone,
		familiesRace:      s.raceFamilies,
		campaignsRun:      s.runCampaigns,
		toolsRace:         s.useTools,
		shardIsCutOff:     s.cutOffAShard,
		trainRuns:         s.rideTheTrain,
	}[storyOf(s.Seed)]
	s.faults.inStory = true
	s.meddle(func() {
		tell()
		s.faults.inStory = false
	})
}

// until waits for a condition, and reports whether it held before the faults were over.
func (s *simulation) until(condition func() bool) bool {
	for !s.faults.over && !condition() {
		s.Sleep(100 * time.Millisecond)
	}
	return !s.faults.over
}

func (s *simulation) forgetfulStore() *storeNode {
	return s.stores[slices.IndexFunc(s.stores, func(n *storeNode) bool { return n.Machine == s.faults.forgetful[1] })]
}

// lossAfterLoss parks commits whose bodies are on two replicas of a shard. One loses them and heals, and then the other loses its disk.
func (s *simulation) lossAfterLoss(lose func(shard int, first *storeNode)) {
	first := s.forgetfulStore()
	shard := slices.IndexFunc(s.link.config.Shards, func(shard *pb.Shard) bool { return slices.Contains(shard.Replicas, first.Name) })
	if shard < 0 {
		return
	}
	others := slices.DeleteFunc(s.holders(s.link.config, shard), func(n *storeNode) bool { return n == first })
	second, absent := others[0], others[1]
	s.Note("story: shard %d is staged on %s and %s", shard, first.Name, second.Name)
	var mends []func()
	for _, worker := range s.workers {
		mends = append(mends, s.Network.Sever(worker.Machine, absent.Machine))
	}
	resume := s.park()
	defer resume()
	for _, mend := range mends {
		mend()
	}
	if s.faults.over {
		return
	}
	lose(shard, first)
	if s.awaitHealed(first) {
		s.Events[LostInTurn]++
		s.faults.forgetful[1], s.faults.images[1] = second.Machine, []world.Image{second.Disk.Copy()}
		second.Kill()
		second.Disk.Erase()
		s.After(s.Between(0, 10*time.Second), func() { s.restart(second.Machine) })
	}
}

// awaitHealed waits until a store has found and repaired whatever happened to it, the leader has heard, and every replica has caught up.
func (s *simulation) awaitHealed(n *storeNode) bool {
	for !s.faults.over {
		harms := n.harms
		// A scrub sees a staged piece only once it has a row, which takes two syncs.
		s.until(func() bool {
			return n.Up() && n.scrubbedAt >= n.harmedAt+2 && !n.replica.Condition().Suspect && len(n.replica.Damaged()) == 0 &&
				s.auditor.registered[n.Name].incarnation == n.vouch()
		})
		head, syncs := s.sequence(getHead()), n.syncs
		synced := s.until(func() bool {
			return n.syncs > syncs && s.link.config.Epoch >= head.ConfigEpoch && s.caughtUp(head.Index)
		})
		if synced && n.harms == harms {
			return true
		}
	}
	return false
}

// within is until, for a limited time.
func (s *simulation) within(limit time.Duration, condition func() bool) bool {
	end := s.Elapsed() + limit
	return s.until(func() bool { return condition() || s.Elapsed() > end }) && condition()
}

// silence keeps the sequencers from hearing a running store, and reports whether that brought a condition about.
func (s *simulation) silence(n *storeNode, condition func() bool) bool {
	var sequencers []*world.Machine
	for _, sequencer := range s.sequencers {
		sequencers = append(sequencers, sequencer.Machine)
	}
	defer s.Network.Sever(n.Machine, sequencers...)()
	return s.within(time.Minute, condition)
}

func (s *simulation) moveAwayAndBack(number int, n *storeNode) {
	if len(s.stores) == 3 {
		s.addStore().Start()
	}
	shard := func() *pb.Shard { return s.link.config.Shards[number] }
	original := shard().Replicas
	if !s.silence(n, func() bool { return !slices.Contains(storeapi.Holders(shard()), n.Name) }) {
		return
	}
	epoch := s.link.config.Epoch
	s.until(func() bool { return n.placedBy >= epoch })
	for drained := slices.Clone(original); !slices.Contains(shard().Replicas, n.Name); s.Sleep(time.Second) {
		if s.faults.over {
			return
		}
		if i := slices.IndexFunc(shard().Replicas, func(name string) bool { return !slices.Contains(drained, name) }); i >= 0 {
			drained = append(drained, shard().Replicas[i])
			s.drain(shard().Replicas[i])
		}
	}
	s.Events[ShardReturned]++
}

// cutOffWhileCopying has a new store wait in the middle of a copy, and fall silent until its shards are taken away. It then gets them again.
func (s *simulation) cutOffWhileCopying() {
	if s.Sleep(s.shape.faultyFor - time.Second); s.faults.over {
		return
	}
	drained, fresh := world.Pick(s.World, s.stores...), s.addStore()
	s.Note("story: %s is cut off while it copies", fresh.Name)
	fresh.stallCopies = true
	fresh.Start()
	s.until(func() bool { return fresh.Up() && fresh.link.registered })
	s.drain(drained.Name)
	joining := func() bool { return slices.Contains(s.link.config.Shards[fresh.stalled[0]].Joining, fresh.Name) }
	if s.within(20*time.Second, func() bool { return len(fresh.stalled) > 0 }) && s.silence(fresh, func() bool { return !joining() }) {
		s.within(20*time.Second, joining)
		s.Sleep(s.Between(0, 5*time.Second))
	}
	fresh.stallCopies = false
}

// undoOrders has the operator give many orders, while calls come late.
func (s *simulation) undoOrders() {
	s.shape.lateCopies = max(s.shape.lateCopies, 0.005)
	for range 10 {
		s.changeOnesMind()
		s.Sleep(s.Between(0, 2*time.Second))
	}
}

// underLoad repeats a fault, each time while runs commit.
func (s *simulation) underLoad(inject func()) {
	for range 3 {
		for range 10 {
			s.After(s.Between(0, 2*time.Second), func() { s.offer(s.mergingRun()) })
		}
		if s.Sleep(s.Between(0, time.Second)); !s.faults.over {
			inject()
		}
		s.Sleep(4 * time.Second)
	}
}

// crashAtEachStepInTurn aims at the next step in each of its seeds, with a first commit of 800 files, whose bodies are all staged.
func (s *simulation) crashAtEachStepInTurn() {
	s.shape.inlineBytes, s.faults.trap = 0, commitSteps[s.Seed/storyCycle%uint64(len(commitSteps))]
	s.offer(s.wideRun())
	s.within(20*time.Second, func() bool { return s.faults.trap == "" })
}

// loseWorkerForAWhile pauses or cuts off a worker that has runs until they have started again elsewhere, and has it race the new attempts.
func (s *simulation) loseWorkerForAWhile() {
	for range 6 {
		s.offer(s.countingRun())
	}
	for range 20 {
		s.offer(s.hotRun())
		s.offer(s.mergingRun())
	}
	s.Sleep(s.Between(0, 300*time.Millisecond))
	worker, before := world.Pick(s.World, s.workers...), s.Events[RestartBegan]
	var mends []func()
	if s.IntN(2) == 0 {
		s.Note("story: %s is paused until its runs start again", worker.Name)
		worker.Pause()
		mends = append(mends, worker.Resume)
	} else {
		s.Note("story: %s hears no sequencer until its runs start again", worker.Name)
		for _, sequencer := range s.sequencers {
			mends = append(mends, s.Network.Sever(worker.Machine, sequencer.Machine))
		}
	}
	s.within(30*time.Second, func() bool { return s.Events[RestartBegan] > before })
	s.Sleep(s.Between(0, 500*time.Millisecond))
	for _, mend := range mends {
		mend()
	}
	s.Sleep(time.Second)
}

// A removal is who takes which part in shrinkGroup. The rest is for a planted bug.
type removal struct {
	leader, stayer, leaver *sequencerNode

	asked    bool
	stamp    *pb.Stamp
	stayerID *uint64
}

// shrinkGroup removes one follower while another hears nothing from the leader, which then loses its disk.
func (s *simulation) shrinkGroup() {
	r, leader := &s.faults.removal, s.leader()
	if s.faults.regrouped || s.Events[emptyDisk]+s.Events[oldDisk]+s.Events[oldWitness]+s.Events[damagedFile] > 0 {
		return
	}
	s.faults.regrouped, s.faults.forgetful[0], s.faults.images[0] = true, leader.Machine, []world.Image{leader.Disk.Copy()}
	followers := slices.DeleteFunc(slices.Clone(s.sequencers), func(n *sequencerNode) bool { return n == leader })
	s.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	r.leader, r.stayer, r.leaver = leader, followers[0], followers[1]
	s.Note("story: %s is removed, and %s is behind", r.leaver.Name, r.stayer.Name)
	s.Sleep(s.Between(200*time.Millisecond, 2*time.Second))
	mend := s.Network.Sever(leader.Machine, r.stayer.Machine)
	s.After(s.Between(time.Second, 5*time.Second), mend)
	s.offer(s.hotRun())
	s.Sleep(s.Between(0, 500*time.Millisecond))
	r.asked = true
	s.changeGroup(r.leaver, false)
	if mend(); !s.faults.over {
		s.Events[GroupShrank]++
		leader.Kill()
		leader.Disk.Erase()
		s.restart(leader.Machine)
	}
	s.retireVoter(r.leaver)
}
