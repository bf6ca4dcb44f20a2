package consensus

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/check/sim/world"
)

var seeds = flag.Uint64("seeds", 40, "how many random schedules of faults to try")

func TestFailoverTakesUnderASecond(t *testing.T) {
	var gaps []time.Duration
	for seed := range uint64(50) {
		c := newCluster(t, seed, 3+2*int(seed%2))
		c.awaitCommits()
		c.leader().Kill()
		c.Run(20 * time.Millisecond)
		start, goal := c.Elapsed()-20*time.Millisecond, c.highest+3
		c.await("a new leader", time.Second, func() bool { return c.highest >= goal })
		gaps = append(gaps, c.Elapsed()-start)
	}
	slices.Sort(gaps)
	t.Logf("median %v, worst %v", gaps[len(gaps)/2], gaps[len(gaps)-1])
	if gaps[len(gaps)-1] > (campaignTicks+3*turnTicks)*TickInterval {
		t.Error("voters did not stand in turn:", gaps)
	}
}

// runTelling lets time pass, while some members are told at each tick that nothing listens at an address.
func (c *cluster) runTelling(length time.Duration, address string, told ...*member) {
	for range length / TickInterval {
		c.Run(TickInterval)
		for _, m := range told {
			m.node.NoteGone(address)
		}
	}
}

func TestALeaderWhoseProcessHasEndedIsReplacedWithinItsLease(t *testing.T) {
	var gaps []time.Duration
	for seed := range uint64(50) {
		c := newCluster(t, seed, 3+2*int(seed%2))
		c.awaitCommits()
		old, followers, start, terms := c.leader(), c.followers(), c.Elapsed(), len(c.leaders)
		for old.Kill(); len(c.leaders) == terms && c.Elapsed()-start < time.Second; {
			c.runTelling(TickInterval, old.Name, followers...)
		}
		gaps = append(gaps, c.Elapsed()-start)
	}
	if slices.Sort(gaps); gaps[len(gaps)/2] >= leaseTicks*TickInterval || gaps[len(gaps)-1] >= time.Second {
		t.Error("the elections took", gaps)
	}
}

func TestALeaderThatIsWronglySaidToBeGoneStays(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	leader, followers, terms := c.leader(), c.followers(), len(c.leaders)
	c.runTelling(2*time.Second, leader.Name, followers...)
	c.Network.Cut(leader.Machine, followers[0].Machine)
	c.runTelling(2*time.Second, leader.Name, followers...)
	c.Network.Heal()
	if c.awaitCommits(); len(c.leaders) != terms {
		c.fatalf("there was an election")
	}
}

func TestAFollowerThatPausesOrRestartsCausesNoElection(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	terms, follower := len(c.leaders), c.followers()[0]
	follower.Pause()
	c.Run(5 * time.Second)
	follower.Resume()
	c.awaitCommits()
	follower.Kill()
	follower.Disk.Erase()
	follower.Start()
	goal := c.highest + 1
	c.await("the empty disk to catch up", time.Second, func() bool { return follower.node.Applied() >= goal && follower.node.stall() == "" })
	if len(c.leaders) != terms {
		c.fatalf("there was an election")
	}
}

func TestABusyLeaderIsKeptAndAStuckOneReplaced(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	leader, terms := c.leader(), len(c.leaders)
	for _, busy := range []time.Duration{3 * time.Second, maxPulse + time.Second} {
		leader.Pause()
		for since := leader.Now(); leader.Now().Sub(since) < busy; c.Run(PulseInterval) {
			leader.pulse.Repeat(leader.Now(), since, leader.transmit)
		}
		leader.Resume()
		c.awaitCommits()
		if replaced := len(c.leaders) > terms; replaced != (busy > maxPulse) {
			c.fatalf("after %v, replaced: %t", busy, replaced)
		}
	}
}

func TestResigningHandsOverAtOnce(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	old := c.leader()
	c.await("a successor", 50*time.Millisecond, func() bool { return old.node.Resign() && c.leader() != nil && c.leader() != old })
}

// The leader and one follower commit while the third is cut off. That follower returns with an old disk, and the
// leader dies. Plain Raft would now elect one of the two that lack the entries.
func TestAnOldDiskStallsInsteadOfLosingEntries(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	leader, restored, behind := c.leader(), c.followers()[0], c.followers()[1]
	image := restored.Disk.Copy()
	c.isolate(behind)
	c.awaitCommits()
	leader.Kill()
	restored.Kill()
	restored.Disk.Restore(image)
	restored.Start()
	c.Network.Heal()
	c.Run(10 * time.Second)
	if stall := restored.node.Status().Stall; c.leader() != nil || !strings.Contains(stall, "1 more of "+leader.Name) {
		c.fatalf("it should wait for the old leader, and says %q", stall)
	}
	leader.Start()
	c.awaitCommits()
}

// Three of five commit entries. One of them then loses its disk, another's disk forgets what it synced, and all restart.
func TestOneSurvivingCopyWinsWhenAllRestartTogether(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, seed, 5)
		c.awaitCommits()
		leader, followers := c.leader(), c.followers()
		followers[0].Kill()
		followers[1].Kill()
		image := followers[2].Disk.Copy()
		c.awaitCommits()
		for _, m := range c.members {
			m.Kill()
		}
		leader.Disk.Erase()
		followers[2].Disk.Restore(image)
		c.startAll()
		c.awaitCommits()
	}
}

func TestNobodyHoldsOutForLongForALogThatCannotWin(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.awaitCommits()
	longest := c.leader()
	c.isolate(longest)
	c.Run(100 * time.Millisecond)
	for _, m := range c.members {
		m.Kill()
	}
	c.Network.Heal()
	c.startAll()
	longest.After(0, func() { longest.node.SetPrepared(false) })
	c.await("another leader", 3*time.Second, func() bool { return c.leader() != nil && c.leader() != longest })
}

// One of five acknowledges an entry, and loses it. Its witnesses have not seen the entry, so it rejoins without it.
// When one of them then acknowledges, the leader has three acknowledgements and only two copies.
func TestAnEarlierLifesAcknowledgementStopsCounting(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.awaitCommits()
	c.writing = false
	c.Run(time.Second)
	leader, followers := c.leader(), c.followers()
	restored, image := followers[0], followers[0].Disk.Copy()
	cutOff := func(members ...*member) {
		c.Network.Heal()
		for _, m := range members {
			c.Network.Cut(leader.Machine, m.Machine)
			c.Network.Cut(m.Machine, leader.Machine)
		}
	}
	cutOff(followers[1:]...)
	leader.After(0, func() { leader.node.Propose([]byte("entry")) })
	c.Run(20 * time.Millisecond)
	cutOff(followers...)
	restored.Kill()
	restored.Disk.Restore(image)
	restored.Start()
	c.await("it to rejoin", 100*time.Millisecond, restored.node.caughtUp)
	cutOff(followers[:3]...)
	c.await("the late copy", 200*time.Millisecond, func() bool { return followers[3].node.Log.Last().Index == leader.node.Last() })
	c.Run(100 * time.Millisecond)
	if term, committed := leader.node.Leading(); term == 0 || committed == leader.node.Last() {
		c.fatalf("it should still lead, and not have committed")
	}
}

func TestADiskFromBeforeTheGroupGrewDoesNotLeadAlone(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.awaitCommits()
	first, image := c.members[0], c.members[0].Disk.Copy()
	c.grow()
	c.grow()
	first.Kill()
	first.Disk.Restore(image)
	c.isolate(first)
	first.Start()
	if c.Run(5 * time.Second); first.node.CanPropose() {
		c.fatalf("it leads a cluster of its own")
	}
	c.Network.Heal()
	c.await("it to catch up", 5*time.Second, func() bool { return len(voters(first.node.Membership())) == 3 })
}

func TestTheOperatorCanVouchForADisk(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	follower := c.followers()[0]
	c.leader().Kill()
	follower.LosePower()
	follower.Start()
	if c.Run(5 * time.Second); c.leader() != nil {
		c.fatalf("a leader was elected without the override")
	}
	follower.node.TrustDisk()
	c.awaitCommits()
}

func TestEmptyDisksNeverFoundACluster(t *testing.T) {
	c := newCluster(t, 1, 3)
	for _, m := range c.members {
		m.Kill()
		m.Disk.Erase()
	}
	c.startAll()
	if c.Run(10 * time.Second); c.leader() != nil || !strings.Contains(c.members[0].node.stall(), "empty") {
		c.fatalf("they should stall")
	}
}

func TestEveryVoterIsReplacedWhileEntriesCommit(t *testing.T) {
	for _, size := range []int{1, 3} {
		c := newCluster(t, 1, size)
		c.awaitCommits()
		for _, old := range slices.Clone(c.members) {
			c.grow()
			c.change("a removal", func(leader *Node) (bool, error) {
				return !slices.Contains(voters(leader.Membership()), old.Name), leader.Remove(old.Name)
			})
			old.Kill()
			c.founders = c.leader().node.Membership().Members
			c.awaitCommits()
		}
	}
}

func (c *cluster) grow() {
	c.t.Helper()
	fresh := c.add()
	fresh.Start()
	c.change("a new voter", func(leader *Node) (bool, error) {
		return slices.Contains(voters(leader.Membership()), fresh.Name), leader.Add(fresh.identity())
	})
	c.founders = c.leader().node.Membership().Members
}

func (c *cluster) change(what string, ask func(leader *Node) (bool, error)) {
	c.t.Helper()
	var done bool
	var err error
	for try := 0; !done; try++ {
		if try == 20 {
			c.fatalf("waited for %s: %v", what, err)
		}
		if c.Run(100 * time.Millisecond); c.leader() != nil {
			done, err = ask(c.leader().node)
		}
	}
}

func TestARemovalSurvivesPowerLossOnAnIdleLog(t *testing.T) {
	c := newCluster(t, 1, 4)
	c.awaitCommits()
	c.writing = false
	gone := c.followers()[0]
	c.change("a removal", func(leader *Node) (bool, error) {
		return len(leader.Status().Membership.Members) == 3, leader.Remove(gone.Name)
	})
	for _, m := range c.members {
		if m.LosePower(); m != gone {
			m.Start()
		}
	}
	c.writing = true
	c.awaitCommits()
}

func TestRemovalKeepsAMajorityRunning(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	c.followers()[0].Kill()
	c.Run(time.Second)
	if err := c.leader().node.Remove(c.followers()[1].Name); err == nil || !strings.Contains(err.Error(), "would stop commits") {
		c.fatalf("got %v", err)
	}
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seeds {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 3+2*int(seed%2))
			c.awaitCommits()
			c.Network = world.Network{Delay: world.Pick(c.World, time.Millisecond, 30*time.Millisecond), Loss: c.Float64() / 10, Duplication: 0.05, Straggling: c.Float64() / 10}
			forgetful := world.Pick(c.World, c.members...)
			images := []world.Image{world.NewDisk(c.World).Copy()}
			for range 100 {
				images = append(images, forgetful.Disk.Copy())
				c.injectFault(forgetful, world.Pick(c.World, images...))
				c.Run(c.Between(0, world.Pick(c.World, 20*time.Millisecond, time.Second)))
			}
			c.Network = world.Network{Delay: time.Millisecond}
			for _, m := range c.members {
				m.Disk.Mend()
				m.Resume()
			}
			c.startAll()
			c.awaitCommits()
			goal := c.highest
			c.await("every node to catch up", 10*time.Second, func() bool {
				return !slices.ContainsFunc(c.members, func(m *member) bool { return m.node.Applied() < goal || m.node.stall() != "" })
			})
		})
	}
}

func (c *cluster) injectFault(forgetful *member, image world.Image) {
	m := world.Pick(c.World, c.members...)
	switch c.IntN(12) {
	case 0:
		m.LosePower()
	case 1:
		m.Disk.FailAfter(c.IntN(20), world.Pick(c.World, world.ErrPowerLost, world.ErrSync, world.ErrFull))
	case 2:
		m.Pause()
	case 3:
		c.isolate(m)
	case 4:
		c.Network.Cut(m.Machine, world.Pick(c.World, c.members...).Machine)
	case 5:
		m.Disk.Slow = c.Between(time.Millisecond, 500*time.Millisecond)
	case 6, 7:
		forgetful.Kill()
		forgetful.Disk.Restore(image)
		forgetful.Start()
	case 8, 9:
		c.Network.Heal()
	default:
		for _, m := range c.members {
			m.Resume()
		}
		c.startAll()
	}
}

func (c *cluster) removes(leader, gone *member) bool {
	_ = leader.node.Remove(gone.Name) // the caller asks again
	return !slices.Contains(voters(leader.node.Membership()), gone.Name)
}

// One follower of three hears nothing from the leader, but is heard. The other is to be removed.
func TestARemovalWaitsForThoseThatStay(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	leader, behind, gone := c.leader(), c.followers()[0], c.followers()[1]
	c.Network.Cut(leader.Machine, behind.Machine)
	c.awaitCommits()
	for range 20 {
		if c.Run(100 * time.Millisecond); c.removes(leader, gone) {
			c.fatalf("%s was removed while %s lacked entries", gone.Name, behind.Name)
		}
	}
	c.awaitCommits()
	c.Network.Heal()
	c.change("a removal", func(*Node) (bool, error) { return c.removes(leader, gone), nil })
	c.awaitCommits()
	gone.Kill()
	leader.Kill()
	leader.Disk.Erase()
	leader.Start()
	c.awaitCommits()
}

// The voter that stays is cut off at some moment around the removal, and the leader may change.
func TestWhatCommitsDuringARemovalIsOnThoseThatStay(t *testing.T) {
	for seed := range uint64(60) {
		c := newCluster(t, seed, 3)
		c.Network.Delay = 10 * time.Millisecond
		c.awaitCommits()
		leader, behind, gone := c.leader(), c.followers()[0], c.followers()[1]
		c.Network.Cut(leader.Machine, behind.Machine)
		c.Network.Cut(gone.Machine, behind.Machine)
		c.Run(c.Between(0, 200*time.Millisecond))
		c.removes(leader, gone)
		if c.Run(c.Between(0, 30*time.Millisecond)); seed%2 == 0 {
			leader.node.Resign()
		}
		c.Run(3 * time.Second)
		for _, m := range c.members {
			if len(voters(m.node.Membership())) == 2 && behind.node.Log.Last().Index < c.highest {
				c.fatalf("%s applied the removal, and %s lacks committed entries", m.Name, behind.Name)
			}
		}
		c.Network.Heal()
		c.awaitCommits()
	}
}

// A follower begins a term that elects nobody, and dies once another has restarted and heard of that term.
// The only log that the restarted one may vote for is then on a node which is still in the term before.
func TestARestartedVoterTellsACandidateOfItsTerm(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	longest, others, term := c.leader(), c.followers(), c.leader().node.term()
	c.isolate(longest)
	inNextTerm := func(m *member) bool { return m.node.term() > term }
	c.await("a campaign", 2*time.Second, func() bool { return slices.ContainsFunc(others, inNextTerm) })
	if !inNextTerm(others[0]) {
		slices.Reverse(others)
	}
	candidate, restarted := others[0], others[1]
	restarted.Kill()
	c.Run(3 * time.Second)
	c.Network.Heal()
	c.Network.Cut(candidate.Machine, longest.Machine)
	c.Network.Cut(longest.Machine, candidate.Machine)
	restarted.Start()
	c.await("it to rejoin", time.Second, func() bool { return restarted.node.rejoin.informed })
	candidate.Kill()
	c.awaitCommits()
}

// The sequencer uses an entry's buffer again, and counts on the Raft library for the copy.
func TestAProposalIsCopied(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	leader, data := c.leader().node, []byte("proposed")
	leader.Propose(data)
	index := leader.Last()
	clear(data)
	c.await("the entry to commit", time.Second, func() bool { return leader.Applied() >= index })
	if entries, err := leader.Log.Entries(index, index, 0); err != nil || string(entries[0].Data) != "proposed" {
		c.fatalf("the log has %v: %v", entries, err)
	}
}
