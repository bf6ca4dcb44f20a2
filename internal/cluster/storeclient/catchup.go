package storeclient

import (
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A new branch forks at the head, which the cache has yet to hear of. Each reply brings news of only one store's shards,
// so a program's first reads would each wait for a store to say that the cached copy still holds. The cache asks
// while the program starts instead, and those calls overlap. journal/inside-an-attempt.md has the gain.

const (
	// A call is made if it is expected to answer this many of the branch's reads.
	leastReuse = 0.5
	// reuseMemory is about how many branches that expectation rests on.
	reuseMemory = 16
	// With this many lookups waiting, the stores are slow or the worker is busy. More calls would then cost throughput.
	crowdedLookups = 3
)

// reuse estimates how many items a branch reads that were cached at an earlier version. Folders do not count, since
// they come with the files in them. The cache's mutex guards it.
type reuse struct {
	lately    int
	perBranch float64
}

// note is for a read of an open item.
func (r *reuse) note(f *file, version uint64) {
	if version > max(f.through, f.reusedAt) && f.entry.Kind != pb.Entry_DIRECTORY {
		f.reusedAt = version
		r.lately++
	}
}

// behind is for a new branch. It returns the cursors, and how many of its reads the news of one shard would answer.
func (c *pathCache) behind() (cursors []uint64, reusePerShard float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &c.reuse
	r.perBranch, r.lately = r.perBranch+(float64(r.lately)-r.perBranch)/reuseMemory, 0
	if r.perBranch < leastReuse || c.budget.isSpent() {
		return nil, 0
	}
	return c.positions(), r.perBranch / float64(len(c.cursors))
}

// CatchUp is for a branch that will soon read at a version. It does not wait, and a call that fails is not made again.
func (c *Client) CatchUp(tenant string, version uint64) {
	cursors, reusePerShard := c.files.behind()
	if c.lookups.Load() >= crowdedLookups {
		return
	}
	var lagging []*group // for each such shard
	for shard, g := range c.currentRoutes().groups {
		if shard < len(cursors) && cursors[shard] < version {
			lagging = append(lagging, g)
		}
	}
	request := &pb.LookupRequest{Tenant: tenant, Version: version, ChangesAfter: cursors}
	for len(lagging) > 0 {
		best, shards := c.widestReplica(lagging)
		if float64(shards)*reusePerShard < leastReuse || best.catchingUp.Swap(true) {
			return
		}
		lagging = slices.DeleteFunc(lagging, func(g *group) bool { return g.hasReplica(best) })
		send(storeapi.Lookup, best.wire, request, func(reply *pb.LookupReply, _ error) {
			changes := reply.GetChanges()
			c.files.apply(changes)
			if slices.ContainsFunc(changes.GetThrough(), func(through uint64) bool { return through >= version }) {
				c.noteAnswer(best, version, c.runtime.Since(c.started))
			}
			best.catchingUp.Store(false)
		})
	}
}

// widestReplica returns the free store that is in the most of the groups, and in how many. It looks only at the
// replicas of one of them, or every worker would choose the same.
func (c *Client) widestReplica(groups []*group) (best *store, most int) {
	order, sound := c.order(groups[c.runtime.Uint64()%uint64(len(groups))], 0, c.runtime.Since(c.started))
	for _, s := range order[:sound] {
		count := 0
		for _, g := range groups {
			if g.hasReplica(s) {
				count++
			}
		}
		if count > most && !s.catchingUp.Load() {
			best, most = s, count
		}
	}
	return best, most
}

func (g *group) hasReplica(s *store) bool { return slices.Contains(g.stores[:g.replicas], s) }
