package ledger

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/branchyard/branchyard/internal/base/fairqueue"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Stores that fall behind
//
// The log is kept until a majority of each shard's replicas has it, and one quick replica is enough for runs to go on.
// So two slow ones would let it grow until a disk is low. Instead new runs are refused once a majority has lost a
// certain amount of ground. That is counted from the closest that a store has been since it started or came back.
// One that is far behind and gaining has lost none, nor has one that came back and has to copy
// its shards. But a store that was keeping up copies because it is slow, so that is no excuse.
//
// A store that is down has lost all that it lacks, since the log waits for it as for one that is slow or stuck.
//
// The tenant that commits the most for its weight is refused first. Lighter ones follow as more ground is lost, and at twice the amount all.

const (
	defaultLagBytes = 512 << 20
	// recordBytes is about what a record takes in the log, apart from bodies and values.
	recordBytes = 128
)

// lag is what a leader knows of how far behind the stores are.
type lag struct {
	logged  uint64   // bytes, in this term
	offsets []offset // back to where the log can be trimmed
	closest map[*member]uint64
	loads   map[*tenant]load

	slow     []string // the replicas of one shard, if they are a majority
	lost     uint64   // the least ground that a majority of those has lost
	heaviest float64
}

// An offset says how many bytes had been logged by an index.
type offset struct{ index, logged uint64 }

// A load is a tenant's recent commit cost for its weight.
type load struct {
	recent  float64
	counted uint64
}

// behind returns how many of this term's bytes lie between two indexes.
func (g *lag) behind(applied, head uint64) uint64 {
	loggedBy := func(index uint64) uint64 {
		after := sort.Search(len(g.offsets), func(i int) bool { return g.offsets[i].index > index })
		return g.offsets[max(after-1, 0)].logged
	}
	return loggedBy(max(applied, head)) - loggedBy(applied)
}

func (nm *nodeManager) measureLag(elapsed time.Duration) {
	g, s := &nm.lag, nm.state
	if count := len(g.offsets); count == 0 || g.logged-g.offsets[count-1].logged > nm.options.LagBytes/256 {
		g.offsets = append(g.offsets, offset{s.index, g.logged})
	}
	for len(g.offsets) > 1 && g.offsets[1].index <= s.marks.DurableIndex {
		g.offsets = g.offsets[1:]
	}
	lost := nm.groundLost()
	g.slow, g.lost = nil, 0
	for i, shard := range s.config.Shards {
		lostBy := func(name string) uint64 {
			if s.nodes[name].GetLost() {
				return g.behind(nm.progress(name, i).GetAppliedIndex(), s.index)
			}
			return lost[name]
		}
		slow := slices.DeleteFunc(slices.Clone(shard.Replicas), func(name string) bool { return lostBy(name) <= nm.options.LagBytes })
		spare := len(shard.Replicas) / 2 // how many a majority can do without
		if len(slow) > spare {
			sort.SliceStable(slow, func(i, j int) bool { return lostBy(slow[i]) > lostBy(slow[j]) })
			if least := lostBy(slow[spare]); least > g.lost {
				g.slow, g.lost = slow, least
			}
		}
	}
	nm.weighLoads(elapsed)
}

// groundLost returns how many bytes further behind each store is than it has been.
func (nm *nodeManager) groundLost() map[string]uint64 {
	lost, closest := map[string]uint64{}, map[*member]uint64{}
	placed := nm.state.config.Shards
	for _, node := range nm.state.config.Nodes {
		m := nm.members[node.Name]
		shards := m.heartbeat.GetShards()
		best, known := nm.lag.closest[m]
		keptUp := known && best <= nm.options.LagBytes/8 && m.heartbeat.GetReady()
		if node.Lost || len(shards) == 0 || !keptUp && slices.ContainsFunc(shards, copying) {
			continue
		}
		var behind uint64 // as of its heartbeat, so that silence adds nothing
		for _, shard := range shards {
			if i := int(shard.GetShard()); i < len(placed) && slices.Contains(placed[i].Replicas, node.Name) {
				behind = max(behind, nm.lag.behind(shard.GetAppliedIndex(), m.heardAtIndex))
			}
		}
		if !known || behind < best {
			best = behind
		}
		closest[m], lost[node.Name] = best, behind-best
	}
	nm.lag.closest = closest
	return lost
}

func copying(shard *pb.ShardProgress) bool { return shard.GetAppliedIndex() <= shard.GetCopiedIndex() }

func (nm *nodeManager) weighLoads(elapsed time.Duration) {
	loads := make(map[*tenant]load, len(nm.lag.loads))
	var heaviest float64
	for _, t := range nm.state.tenants {
		now, kept := load{counted: t.cost}, max(0, 1-float64(elapsed)/float64(fairqueue.Horizon))
		if nm.mustWaitForStores(t) {
			kept = 1 // or the lightest would in time be the heaviest
		}
		if before, known := nm.lag.loads[t]; known {
			now.recent = before.recent*kept + float64(t.cost-before.counted)/float64(max(t.Weight, 1))
		}
		loads[t], heaviest = now, max(heaviest, now.recent)
	}
	nm.lag.loads, nm.lag.heaviest = loads, heaviest
}

// mustWaitForStores reports whether a tenant's new runs are refused for the sake of slow stores.
func (nm *nodeManager) mustWaitForStores(t *tenant) bool {
	g := &nm.lag
	return g.slow != nil && g.loads[t].recent >= g.heaviest*(2-float64(g.lost)/float64(nm.options.LagBytes))
}

func (g *lag) describe() string {
	return fmt.Sprintf("the stores %v have fallen %d MiB behind the log: look at their disks and CPU, or add stores", g.slow, g.lost>>20)
}
