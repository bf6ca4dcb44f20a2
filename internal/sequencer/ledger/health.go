package ledger

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/sequencer/health"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Evidence of health
//
// Package health judges the nodes. Its evidence is their leases, their crashes, the problems that they report of
// themselves, whom the gateways reach, and the progress of each store's shards and each sequencer's log.
// A verdict is logged, so gateways and the next leader know it.

// shardStallAfter is how long a shard with work left may make no progress on a store. Stores sync every 5 seconds.
const shardStallAfter = 15 * time.Second

// followerStallAfter is how long a sequencer that says it serves may acknowledge nothing.
const followerStallAfter = 10 * time.Second

// A store's time at fault is logged in steps of faultStep, since every node is sent each change.
const faultStep = 5 * time.Second

// A Group is the sequencers that follow a leader.
type Group interface {
	// Following returns how much of the log one has acknowledged, and whether it owes an answer.
	Following(sequencer string) (index uint64, owes bool)
}

type nodeHealth struct {
	monitor  health.Monitor
	verdicts map[string]health.Verdict // those that are not the zero value
	shards   map[holding]health.Progress
	reach    map[string]storeReach
}

// A holding is one store's copy of one shard.
type holding struct {
	store string
	shard int
}

func newNodeHealth(config *pb.Config) nodeHealth {
	var h nodeHealth
	for _, node := range config.Nodes {
		h.monitor.Resume(node.Name, time.Duration(node.SecondsAtFault)*time.Second)
		if node.Excluded {
			h.monitor.Exclude(node.Name, node.Stall)
		}
	}
	return h
}

func (nm *nodeManager) judgeHealth(elapsed time.Duration) {
	nodes, stalled := nm.state.config.Nodes, nm.watchShards(elapsed)
	nm.watchFollowers(elapsed, stalled)
	nm.watchFollowerLinks(elapsed, stalled)
	nm.watchReach(stalled)
	nm.watchStoreReach(elapsed, stalled)
	observations := make([]health.Observation, len(nodes))
	for i, node := range nodes {
		observations[i] = nm.observe(node, stalled[node.Name])
	}
	nm.health.verdicts = map[string]health.Verdict{}
	for i, verdict := range nm.health.monitor.Judge(elapsed, observations) {
		node := nodes[i]
		if verdict != (health.Verdict{}) {
			nm.health.verdicts[node.Name] = verdict
		}
		var atFault uint32
		if node.Role == roleStore {
			atFault = uint32(nm.health.monitor.TimeAtFault(node.Name).Truncate(faultStep).Seconds())
		}
		if node.Stall != verdict.Stall || node.Excluded != verdict.Excluded || node.SecondsAtFault != atFault {
			node = node.CloneVT()
			node.Stall, node.Excluded, node.SecondsAtFault = verdict.Stall, verdict.Excluded, atFault
			nm.reconfigure(&pb.Reconfigured{SetNode: node})
		}
	}
}

// observe completes what others see of a node with its lease and its own report.
func (nm *nodeManager) observe(node *pb.Node, o health.Observation) health.Observation {
	m := nm.members[node.Name]
	switch {
	case node.Lost:
		o = health.Observation{Silent: true, Lasted: nm.clock - m.heard}
	case m.heartbeat.GetProblem() != "":
		o = health.Observation{Problem: m.heartbeat.Problem}
	}
	o.Name, o.Role = node.Name, node.Role
	switch node.Role {
	case roleStore:
		o.CanReplace = true
	case roleGateway:
		o.CanReplace = !node.Draining && !node.Stopping && m.heartbeat.GetReady() && !m.heartbeat.GetInDoubt()
	case roleWorker:
		o.CanReplace = !node.Draining && m.heartbeat.GetReady() && !m.heartbeat.GetDiskLow() && !m.heartbeat.GetInDoubt()
	}
	return o
}

// watchFollowers adds an observation of each sequencer that the leader cannot count on, though its heartbeats arrive.
func (nm *nodeManager) watchFollowers(elapsed time.Duration, stalled map[string]health.Observation) {
	for _, node := range nm.state.config.Nodes {
		if node.Role != roleSequencer || nm.options.Group == nil {
			continue
		}
		following := &nm.members[node.Name].following
		index, owes := nm.options.Group.Following(node.Name)
		if following.Note(elapsed, index, owes && nm.serves(node)); following.Waited() >= followerStallAfter {
			stalled[node.Name] = health.Observation{Problem: "the leader gets no acknowledgements from it", Lasted: following.Waited()}
		}
	}
}

// watchFollowerLinks adds an observation of each follower that could not elect a leader with some other, though that one is sound.
func (nm *nodeManager) watchFollowerLinks(elapsed time.Duration, stalled map[string]health.Observation) {
	var sound []*pb.Node
	for _, node := range nm.state.config.Nodes {
		if node.Role == roleSequencer && nm.serves(node) && stalled[node.Name].Problem == "" {
			sound = append(sound, node)
		} else {
			nm.members[node.Name].deaf = 0
		}
	}
	for _, node := range sound {
		m := nm.members[node.Name]
		unheard := slices.IndexFunc(sound, func(other *pb.Node) bool { return m.heartbeat.Silences[other.Incarnation] > 0 })
		if m.deaf += elapsed; unheard < 0 {
			m.deaf = 0
		} else if m.deaf >= followerStallAfter {
			stalled[node.Name] = health.Observation{Problem: "it does not hear from " + sound[unheard].Name}
		}
	}
}

// serves reports whether a node is up by its own account.
func (nm *nodeManager) serves(node *pb.Node) bool {
	return !node.Lost && !node.Stopping && nm.members[node.Name].heartbeat.GetReady()
}

// watchShards returns an observation of each store on which a shard has stalled. It is excused unless another replica
// of that shard makes progress: the cause may be the log, or a body that none of them has.
func (nm *nodeManager) watchShards(elapsed time.Duration) map[string]health.Observation {
	watched, stalled := make(map[holding]health.Progress, len(nm.health.shards)), map[string]health.Observation{}
	isUp := func(name string) bool { return !nm.state.nodes[name].GetLost() }
	for i, shard := range nm.state.config.Shards {
		if !slices.ContainsFunc(shard.Replicas, isUp) && !slices.ContainsFunc(shard.Leaving, isUp) {
			continue // a joiner has nothing to copy from
		}
		holders := slices.Concat(shard.Replicas, shard.Joining)
		holders = slices.DeleteFunc(holders, func(name string) bool { return !isUp(name) })
		excused := true
		for _, name := range holders {
			progress := nm.noteProgress(elapsed, holding{name, i})
			watched[holding{name, i}] = progress
			if progress.Waited() < shardStallAfter/2 && slices.Contains(shard.Replicas, name) {
				excused = false
			}
		}
		for _, name := range holders {
			waited := watched[holding{name, i}].Waited()
			if known, found := stalled[name]; waited < shardStallAfter || found && !known.Excused {
				continue
			}
			o := health.Observation{Problem: "its copy of a shard does not advance", Hidden: true, Excused: excused}
			if slices.Contains(shard.Replicas, name) {
				o = health.Observation{Problem: "it does not apply and sync the log", Lasted: waited, Excused: excused}
			}
			stalled[name] = o
		}
	}
	nm.health.shards = watched
	return stalled
}

func (nm *nodeManager) noteProgress(elapsed time.Duration, h holding) health.Progress {
	progress, report := nm.health.shards[h], nm.progress(h.store, h.shard)
	if report == nil {
		progress.Wait(elapsed)
		return progress
	}
	shard := nm.state.config.Shards[h.shard]
	moving := len(shard.Joining)+len(shard.Leaving) > 0
	left := report.DurableIndex < nm.state.dataIndex || moving && !nm.caughtUp(h.shard, h.store)
	progress.Note(elapsed, report.DurableIndex+report.Steps, left)
	return progress
}
