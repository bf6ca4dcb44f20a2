package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/sequencer/health"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Leases
//
// Only a node's arrival and its loss are logged. Leases live in the leader, and a new leader starts them all
// afresh, so an election kills nothing. Losing a lease ends the node's attempts in the log, and that alone fences
// it: a node that was only cut off may come back under the same incarnation, and finds them over.

const (
	roleSequencer = "sequencer"
	roleStore     = "store"
	roleGateway   = "gateway"
	roleWorker    = "worker"

	// runLease is for nodes that execute runs. Nothing is killed when another node's shorter lease runs out.
	runLease   = 10 * time.Second
	otherLease = 5 * time.Second
	// gatewaySilence is how long all gateways may be silent before workers, who speak through them, are excused.
	gatewaySilence = 3 * time.Second

	// forgetAfter is the silence after which a joined worker leaves the configuration. Its runs have started again by then.
	forgetAfter = 3 * runLease

	maxNodes = 4096
	// runsPerWork is how many runs runTable.on passes over in the time of a key lookup.
	runsPerWork = 128
)

// A nodeManager keeps the nodes' leases, judges their health and places the shards.
type nodeManager struct {
	*term
	loseWorker func(r *run, what string, withNotice bool)

	members   map[string]*member
	leasesDue bool   // some that have run out were left for the next batch
	diskLow   string // why new runs are refused
	lag       lag
	moves     map[int]move
	health    nodeHealth
	rollback  rollback
	pins      pins
	use       []*pb.TenantUse
	workloads workloads

	wholeConfigs, shortConfigs sentConfigs
	lastConfigTag              uint64
}

func newNodeManager(t *term) *nodeManager {
	config := t.state.config
	nm := &nodeManager{
		term: t, members: map[string]*member{}, moves: map[int]move{},
		health: newNodeHealth(config), rollback: newRollback(t), pins: newPins(t.state.marks),
		lastConfigTag: xxhash.Sum64String(fmt.Sprint(t.now.UnixNano(), t.state.index)),
	}
	for _, node := range config.Nodes {
		nm.members[node.Name] = &member{}
	}
	return nm
}

// A member is what the leader has heard from a node.
type member struct {
	heard        time.Duration
	heardAtIndex uint64
	heartbeat    *pb.Heartbeat   // nil until the first of this term
	cpuUs        []uint64        // a worker's totals, by tenant's number
	knowsUse     bool            // none is missing from those
	following    health.Progress // a sequencer's, in the log
	deaf         time.Duration   // for how long a sequencer has not heard from some other that serves
}

func (nm *nodeManager) heartbeat(beat *pb.Heartbeat) *pb.Response {
	s, node := nm.state, beat.Node
	if name := node.GetName(); name == "" || len(name) > limits.NameLength ||
		!slices.Contains([]string{roleSequencer, roleStore, roleGateway, roleWorker}, node.Role) {
		return invalid(fmt.Errorf("a node needs a name and a role, not %q and %q", name, node.GetRole()))
	}
	if node.Role == roleStore && !s.wasRemoved(node.Name) {
		nm.hearStore(beat)
	}
	known := s.nodes[node.Name]
	fresh := known == nil || known.Incarnation != node.Incarnation
	switch {
	case known == nil && s.wasRemoved(node.Name):
		return invalid(fmt.Errorf("%s was removed from the cluster: stop it, and use `branchyard node add` for a new node", node.Name))
	case node.Generation < s.config.Trust.GetOldestGeneration(): // whoever took its call may not have heard yet
		return invalid(fmt.Errorf("the certificate of %s has been retired: start it with its new file, or a new join token", node.Name))
	case fresh && (!beat.First || known != nil && beat.Replaces != known.Incarnation):
		return &pb.Response{Status: pb.Response_FENCED, Incarnation: known.GetIncarnation()}
	case !fresh && known.Lost && known.Role == roleWorker && !beat.First:
		// Kills have passed over its queue meanwhile, so it must begin again with an empty one.
		return &pb.Response{Status: pb.Response_FENCED, Incarnation: known.Incarnation, Draining: known.Draining}
	case known != nil && known.Role != node.Role:
		return invalid(fmt.Errorf("%s is already the name of a %s", node.Name, known.Role))
	case known == nil && len(s.nodes) >= maxNodes:
		return invalid(fmt.Errorf("a cluster may have at most %d nodes: remove some that are gone", maxNodes))
	case fresh && s.checkRelease(node) != nil:
		return invalid(s.checkRelease(node))
	case fresh:
		if !nm.loseRunsOf(known, "restarted") {
			nm.health.monitor.Restarted(node.Name)
		}
		nm.members[node.Name] = &member{}
	}
	// A restart ends a drain, except that a store's lasts until it is removed.
	draining := node.Draining || known.GetDraining() && (!fresh || node.Role == roleStore)
	node = node.CloneVT()
	node.Lost, node.Draining = false, draining
	node.Stopping = beat.Stopping || !fresh && known.Stopping
	node.Stall, node.Excluded, node.SecondsAtFault = known.GetStall(), known.GetExcluded(), known.GetSecondsAtFault()
	node.Schedules = node.Schedules && !nm.yieldsQueues(node)
	node.ForeignVersion = nm.rollback.foreignVersion(node.Name)
	if !node.EqualVT(known) {
		nm.reconfigure(&pb.Reconfigured{SetNode: node})
		if node.Role == roleStore {
			nm.placeFirstShards()
		}
	}
	nm.completeUpgrade()
	m := nm.members[node.Name]
	nm.countCPU(m, beat)
	nm.pins.hear(node.Incarnation, beat.PinnedVersion, nm.clock)
	wasLow := m.heartbeat.GetDiskLow()
	// A worker that is stuck gets no more time on its lease, so that its runs start again on one that is not.
	if !beat.Stuck || m.heartbeat == nil || !node.Excluded {
		m.heard = nm.clock
	}
	if m.heardAtIndex, m.heartbeat = s.index, beat; beat.DiskLow != wasLow {
		nm.diskLow = nm.findLowDisks()
	}
	response := &pb.Response{KnowsUse: m.knowsUse, Stall: node.Stall, Draining: node.Draining}
	if node.Role == roleGateway {
		response.Use = nm.recentUse()
	}
	if node.Role == roleWorker {
		response.Workloads = nm.workloads.hear(beat.Demands, s.tenants, nm.clock)
	}
	// What is counted is dropped, or each step of shares and each collection would look through it all.
	beat.Use, beat.Demands = nil, slices.DeleteFunc(beat.Demands, func(d *pb.Demand) bool { return d.GetWaitingRuns() == 0 })
	if beat.ConfigEpoch < s.config.Epoch {
		nm.sendConfig(beat, response)
	}
	return response
}

// expireLeases loses at least one node whose lease has run out, and leaves to the next batch those that would make this one long.
// A node and its runs are lost in one batch, so a new leader finds either both lost or neither.
func (nm *nodeManager) expireLeases() {
	nodes := nm.state.config.Nodes
	gateways, heard, lost := 0, 0, 0
	nm.leasesDue = false
	for _, node := range nodes {
		if node.Role == roleGateway {
			gateways++
			if nm.clock-nm.members[node.Name].heard < gatewaySilence {
				heard++
			}
		}
	}
	for _, node := range nodes {
		m, lease := nm.members[node.Name], runLease
		switch {
		case node.Role == roleWorker && gateways > 0 && heard == 0:
			m.heard = nm.clock
		case node.Role == roleStore || node.Role == roleSequencer:
			lease = otherLease
		}
		if node.Lost && node.Joined && nm.clock-m.heard > forgetAfter {
			nm.forget(&pb.Reconfigured{ForgetNode: node.Name})
		}
		if node.Lost || nm.clock-m.heard <= lease {
			continue
		}
		if lost > 0 && nm.draft.work >= flushWork {
			nm.leasesDue = true
			return
		}
		if !nm.state.runs.byNode.has(node.Name) {
			nm.indexSilentNodes()
		}
		nm.loseRunsOf(node, "stopped answering")
		next := node.CloneVT()
		next.Lost = true
		nm.reconfigure(&pb.Reconfigured{SetNode: next})
		lost++
	}
	if lost == 0 {
		nm.state.runs.byNode = nil
	}
}

// indexSilentNodes prepares for the loss of the nodes whose leases have run out, or may soon.
func (nm *nodeManager) indexSilentNodes() {
	var silent []string
	for _, node := range nm.state.config.Nodes {
		if !node.Lost && nm.clock-nm.members[node.Name].heard > otherLease {
			silent = append(silent, node.Name)
		}
	}
	nm.state.runs.byNode = nm.state.runs.indexNodes(silent...)
}

// loseRunsOf reports whether the node had runs, and if so counts a crash against a worker.
func (nm *nodeManager) loseRunsOf(node *pb.Node, what string) bool {
	if node.GetRole() != roleWorker && node.GetRole() != roleGateway {
		return false
	}
	runs := nm.state.runs.on(node.Name)
	withNotice := node.Role == roleWorker && node.Stopping
	for _, r := range runs {
		nm.loseWorker(r, what, withNotice)
	}
	nm.draft.work += uint64(callWork*len(runs) + nm.state.runs.count/runsPerWork)
	if len(runs) > 0 && node.Role == roleWorker {
		nm.health.monitor.Crashed(node.Name)
	}
	return len(runs) > 0
}

// countCPU adds what a worker has used since its last heartbeat, or since it started.
func (nm *nodeManager) countCPU(m *member, beat *pb.Heartbeat) {
	m.knowsUse = m.knowsUse || beat.WholeUse
	if len(beat.Use) > 0 {
		m.cpuUs = append(m.cpuUs, make([]uint64, len(nm.state.tenants)-len(m.cpuUs))...)
	}
	for _, use := range beat.Use {
		t := nm.state.tenants[use.GetTenant()]
		if t != nil && use.GetCpuUs() > m.cpuUs[t.number] {
			t.cpuUs += use.CpuUs - m.cpuUs[t.number]
			m.cpuUs[t.number] = use.CpuUs
		}
	}
}

// findLowDisks says why the cluster cannot take more data, if it cannot. A minority of full disks stops nothing.
func (nm *nodeManager) findLowDisks() string {
	var sequencers []string
	for _, node := range nm.state.config.Nodes {
		if node.Role == roleSequencer {
			sequencers = append(sequencers, node.Name)
		}
	}
	groups := [][]string{sequencers}
	for _, shard := range nm.state.config.Shards {
		groups = append(groups, shard.Replicas)
	}
	for _, group := range groups {
		if low := nm.lowMajority(group); len(low) > 0 {
			return fmt.Sprintf("the disks of %v are nearly full: free space, or add stores", low)
		}
	}
	return ""
}

// yieldsQueues reports whether a gateway must leave the scheduling to others.
func (nm *nodeManager) yieldsQueues(gateway *pb.Node) bool {
	stays := func(other *pb.Node) bool { return other.Schedules && !other.Lost && !other.Draining }
	return gateway.Excluded || gateway.Stopping || gateway.Draining && slices.ContainsFunc(nm.state.config.Nodes, stays)
}
