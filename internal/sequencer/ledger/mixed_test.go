package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var mixedSeeds = flag.Uint64("mixed-seeds", 6, "how many seeds TestEveryKindOfWaitTogether tries")

var mixedTenants = []string{api.DefaultTenant, "red", "blue"}

// A mixedRun makes a worker's calls for one run.
type mixedRun struct {
	*agent
	random        *rand.Rand
	reads, writes []string
	searches      bool
	searched      *pb.Searched
	due           time.Time
	next          *pb.Request // the one under way, or the next
	pending       *answer
}

func newMixedRun(c *cluster, random *rand.Rand, id string, paths int) *mixedRun {
	some := func(most int) (list []string) {
		for range random.IntN(most + 1) {
			list = append(list, fmt.Sprintf("%c/%d", "de"[random.IntN(2)], random.IntN(paths)))
		}
		return slices.Compact(slices.Sorted(slices.Values(list)))
	}
	a := &agent{cluster: c, tenant: mixedTenants[random.IntN(len(mixedTenants))], attempt: &pb.Attempt{Run: id}}
	r := &mixedRun{agent: a, random: random, reads: some(4), writes: some(2), searches: random.IntN(5) == 0}
	r.accept(false)
	return r
}

func (r *mixedRun) accept(restart bool) {
	r.next = r.acceptance(r.tenant, r.attempt.Run)
	accept := r.next.GetAccept()
	accept.Digest, accept.Nonce, accept.Restart, r.attempt.Incarnation = testDigest, r.random.Uint64(), restart, accept.Incarnation
}

func (r *mixedRun) footprint() *pb.Footprint {
	return &pb.Footprint{Reads: files(r.reads...), Writes: files(r.writes...)}
}

func (r *mixedRun) thinkAndSubmit() {
	r.due = r.now.Add(time.Duration(r.random.IntN(2)*r.random.IntN(4000)) * time.Millisecond)
	submit := &pb.Submit{Commit: &pb.Commit{Fork: r.fork, Reads: files(r.reads...)}}
	for _, path := range r.writes {
		submit.Commit.Mutations = append(submit.Commit.Mutations, put(path))
	}
	if r.searches {
		r.searched = &pb.Searched{Version: r.fork, Scope: []keys.Key{keys.Tree("d")}}
		submit.Commit.Searches, submit.Searched = []*pb.Search{{}}, r.searched
	}
	r.next = &pb.Request{Call: &pb.Request_Submit{Submit: submit}}
}

func (r *mixedRun) begin(reply *answer) {
	r.began(reply)
	wanted := r.footprint()
	switch {
	case r.next.GetAccept().GetRestart():
		r.next = &pb.Request{Call: &pb.Request_Retry{Retry: &pb.Retry{}}}
		return
	case r.start.Token && r.searches:
		wanted.Reads = append(wanted.Reads, keys.Tree("d"))
	case r.start.Reserving:
	case r.random.IntN(4) == 0:
		wanted.Writes = nil
	default:
		r.thinkAndSubmit()
		return
	}
	r.next = &pb.Request{Call: &pb.Request_Reserve{Reserve: &pb.Reserve{Since: r.fork, Wanted: wanted}}}
}

// step acts on a reply, if there is one, and makes the next call when it is due.
func (r *mixedRun) step() {
	if reply := r.pending; reply != nil && reply.Response != nil {
		r.pending = nil
		r.hear(reply)
	}
	if r.pending == nil && !r.now.Before(r.due) {
		if r.next.Tenant = r.tenant; r.next.GetAccept() == nil {
			r.next.Attempt = r.attempt
		}
		r.pending = r.enqueue(r.next)
	}
}

func (r *mixedRun) hear(reply *answer) {
	switch reply.Status {
	case pb.Response_WAITING, pb.Response_NOT_LEADER, pb.Response_ENDED:
	case pb.Response_FENCED, pb.Response_REFUSED, pb.Response_LOOK_AGAIN, pb.Response_DUPLICATE:
		r.accept(r.follower.runs.byID(r.attempt.Run) != nil)
	case pb.Response_SEARCH_AGAIN:
		r.searched.Version, r.searched.PauseMs = reply.Head, 100
	case pb.Response_CONFLICT:
		if r.follower.runs.byID(r.attempt.Run) != nil && r.start.Token {
			r.Fatalf("run %s lost while it had the token", r.attempt.Run)
		}
		retry := &pb.Retry{Footprint: r.footprint(), Conflicts: []*api.Conflict{{Path: "lost", Version: reply.Stale[0].Version}}}
		retry.Footprint.Lost = []keys.Key{reply.Stale[0].Key}
		r.next = &pb.Request{Call: &pb.Request_Retry{Retry: retry}}
	default:
		if r.next.GetReserve() == nil {
			r.begin(reply)
		} else {
			r.fork = reply.ok().Head
			r.thinkAndSubmit()
		}
	}
}

func (c *cluster) disturb(random *rand.Rand, live []*mixedRun) {
	tenant := mixedTenants[random.IntN(len(mixedTenants))]
	switch chance := random.IntN(2000); {
	case chance < 2:
		c.failOver()
	case chance < 3:
		demands := c.beats[0].Demands
		c.rebootWorker()
		c.beats[0].Demands = demands
	case chance < 12:
		c.setTenant(&api.Tenant{Name: tenant, Paused: chance < 4})
	case chance < 20:
		c.queue(tenant, random.IntN(3)*1000)
	case chance < 25 && len(live) > 0:
		c.send(&pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: live[random.IntN(len(live))].attempt.Run}}})
	}
}

// checkCommits replays the commits in order, against what each run says that it read.
func (c *cluster) checkCommits(all []*mixedRun) {
	all = slices.DeleteFunc(all, func(r *mixedRun) bool { return c.ends[r.attempt.Run].Commit == nil })
	slices.SortFunc(all, func(a, b *mixedRun) int { return int(c.ends[a.attempt.Run].Head) - int(c.ends[b.attempt.Run].Head) })
	changed := map[string]uint64{}
	for _, r := range all {
		end := c.ends[r.attempt.Run]
		stale := slices.ContainsFunc(r.reads, func(path string) bool { return changed[path] > r.fork })
		if stale || r.searches && changed["d"] > r.searched.Version || end.Receipt.ConflictAborts >= limits.Attempts {
			c.Fatalf("wrongly committed: %v", end)
		}
		for _, path := range r.writes {
			changed[path], changed[keys.Parent(path)] = end.Head, end.Head
		}
	}
}

// Reservations, pacing, searches, paused tenants and restarts each make a call wait in their own way.
func TestEveryKindOfWaitTogether(t *testing.T) {
	// Runs that share a few files land one at a time, so what is bounded is the time between receipts.
	const tick, arrivals, stallLimit = 25 * time.Millisecond, 2400, 15 * time.Second
	for seed := range *mixedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := newCluster(t, Options{}), rand.New(rand.NewPCG(seed, 0))
			c.addTwin(seed)
			resume := func() {
				for _, name := range mixedTenants {
					c.setTenant(&api.Tenant{Name: name})
				}
			}
			resume()
			paths, every := 2<<random.IntN(7), 1+random.IntN(6)
			var all, live []*mixedRun
			for i, ended, progressed := 0, 0, c.now; i <= arrivals || len(live) > 0; i++ {
				if i <= arrivals || len(c.ends) > ended {
					ended, progressed = len(c.ends), c.now
				}
				switch {
				case c.now.Sub(progressed) > stallLimit:
					t.Fatalf("%d runs are stuck, such as %v", len(live), live[0].next)
				case i == arrivals:
					resume()
				case i < arrivals:
					if c.disturb(random, live); random.IntN(every) == 0 {
						r := newMixedRun(c, random, fmt.Sprint("r", i), paths)
						all, live = append(all, r), append(live, r)
					}
				}
				for range 3 {
					live = slices.DeleteFunc(live, func(r *mixedRun) bool { return c.ends[r.attempt.Run] != nil })
					for _, r := range live {
						r.step()
					}
					c.flush()
				}
				c.pass(tick)
			}
			c.checkCommits(all)
		})
	}
}
