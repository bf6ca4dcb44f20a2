package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/pb"
)

// Shares outrank reservations
//
// A tenant may lose a fifth of its commits in a window before its share is broken. The leader counts the
// commits that each tenant has parked behind each other tenant's holders, and kills the worst holder at about
// half of that. There are two signs. Runs that keep arriving pile up. A fixed set of agents just stops: as many
// runs as the tenant usually has are parked, and from then on its commits fall well short of their recent rate.
//
// Killing throws paid work away, so small numbers prove nothing, and commits that race each other
// count once: only one of them could have landed anyway.

const (
	shareWindow = 10 * time.Second
	guardPeriod = 200 * time.Millisecond
	pacedFor    = time.Minute
	// A tenant that lands nothing for longer than this may then catch up in a burst.
	shortestStall = time.Second

	// For each commit that a flood parks, others land this many before it reserves again, up to mostParked.
	landedPerParked, mostParked = 500, 32

	wideFootprint = 64
	lostShare     = 0.1
	fewestLost    = 20
	fewestStopped = 4
	// A tenant that lands this part of its usual rate has not stopped, however long chance keeps it there.
	goingOn = 0.8
)

// A pace describes about the last window of a tenant's work. Its sums decay instead of sliding.
type pace struct {
	commits     float64
	cost        float64
	shortfall   float64 // commits fewer than going on would give, since several were parked
	live        float64 // mean
	counted     uint64  // its total of commits at the last update
	countedCost uint64
	// settled is like commits, but soon forgets the start of the term, or of the time for which commits have been flowing.
	settled         float64
	flowing, silent time.Duration
}

// updatePace scales up what a leader younger than a window has seen, or every tenant would look idle to it.
func (t *tenant) updatePace(elapsed, termAge time.Duration) {
	p, commits := &t.pace, float64(t.commits-t.pace.counted)
	share, weight := float64(elapsed)/float64(shareWindow), min(1, float64(elapsed)/float64(min(termAge, shareWindow)))
	if elapsed < longestStep { // or else it was the leader that stopped
		p.shortfall = max(0, p.shortfall*(1-weight)+goingOn*p.commits*share-commits)
	}
	p.commits += weight * (commits/share - p.commits)
	p.live += weight * (float64(t.live) - p.live)
	p.cost += weight * (float64(t.cost-p.countedCost)/share - p.cost)
	p.counted, p.countedCost = t.commits, t.cost
	p.noteFlow(elapsed, commits/share)
}

func (p *pace) noteFlow(elapsed time.Duration, commits float64) {
	if p.silent += elapsed; commits > 0 {
		if p.silent > shortestStall {
			p.flowing = 0
		}
		p.silent = 0
	}
	p.flowing += elapsed
	p.settled += min(1, float64(elapsed)/float64(min(p.flowing/3, shareWindow))) * (commits - p.settled)
}

// usual returns the tenant's commits in a window, leaving out most of a burst that made up for a stall.
func (p *pace) usual() float64 {
	if p.flowing < shortestStall {
		return p.commits
	}
	return min(p.commits, max(p.settled, p.commits/4))
}

// A grievance counts one tenant's commits that are parked behind another's holders.
type grievance struct {
	victim, culprit *tenant
	parked, recent  int
	holders         map[*run]int
	worst           *run
}

func (g *grievance) costsAShare() bool {
	p, parked, recent := g.victim.pace, float64(g.parked), float64(g.recent)
	piles := recent >= max(fewestLost, lostShare*(p.usual()+recent))
	pilesSlowly := parked >= fewestLost && recent >= max(fewestStopped, p.commits)
	stopped := parked >= max(fewestStopped, p.live/2, float64(g.victim.live)/2)
	return piles || pilesSlowly || stopped && p.shortfall >= goingOn*max(fewestLost, lostShare*p.commits)
}

// mustWaitToReserve keeps a flood from slowing other tenants' commits long before it could cost them a share.
// A tenant that is over its own share starts one reserving attempt in each window, if it has lately parked
// another's commit, or if it wants so many keys that it soon would. While others are committing, it also waits
// until the commits that it has parked are too few among theirs to show in their 99th percentile.
func (l *Leader) mustWaitToReserve(t *tenant, retry *pb.Retry) bool {
	amongOthers := l.allCommits-t.pace.commits >= fewestLost
	harmful := l.clock < t.pacedUntil || amongOthers && footprintSize(retry.Footprint) > wideFootprint
	return l.clock < t.barredUntil || l.overShare(t, retry) && harmful && (l.clock < t.nextPaced || amongOthers && t.debt > 0)
}

// overShare takes a worker's word, unless the saturation is plainly others' doing. A worker remembers any backlog for
// many seconds, and after a stall every tenant has had one.
func (l *Leader) overShare(t *tenant, retry *pb.Retry) bool { return retry.OverShare && !l.modest(t) }

func (l *Leader) noteParked(r *run) {
	if blocker, _ := r.owner.Blocker(); blocker != nil && !r.wait.charged {
		if culprit := l.state.runs.logged(blocker.Serial).tenant; culprit != r.tenant {
			r.wait.charged = true
			culprit.pacedUntil, culprit.debt = l.clock+pacedFor, min(culprit.debt+landedPerParked, mostParked*landedPerParked)
		}
	}
}

func (l *Leader) guardShares() {
	elapsed := l.clock - l.guarded
	if elapsed < guardPeriod {
		return
	}
	l.guarded = l.clock
	l.allCommits = 0
	for _, settings := range l.state.config.Tenants {
		t := l.state.tenants[settings.Name]
		t.updatePace(elapsed, l.clock)
		l.allCommits += t.pace.commits
	}
	for _, settings := range l.state.config.Tenants {
		t := l.state.tenants[settings.Name]
		t.debt = max(0, t.debt-(l.allCommits-t.pace.commits)*float64(elapsed)/float64(shareWindow))
	}
	l.noteSaturation()
	l.promoteLargeCommits()
	grievances := l.grievances()
	l.forgetShortfalls(grievances)
	for _, g := range grievances {
		if (g.costsAShare() || g.culprit.Paused) && g.worst.owner.Count() > 0 {
			g.culprit.barredUntil = l.clock + shareWindow
			l.killRun(g.worst, api.ReasonFairness, fmt.Sprintf(
				"Its reservation held back %d commits of tenant %s. Read less, or use --dry-run and then apply.", g.parked, g.victim.Name))
		}
	}
}

// forgetShortfalls clears those of tenants with too few commits parked to explain one.
func (l *Leader) forgetShortfalls(grievances []*grievance) {
	held := map[*tenant]bool{}
	for _, g := range grievances {
		held[g.victim] = held[g.victim] || g.parked >= fewestStopped
	}
	for _, t := range l.state.tenants {
		if !held[t] {
			t.pace.shortfall = 0
		}
	}
}

// parkedLong reports whether a commit has waited for a guardPeriod. A new leader takes that to be so of runs that it did not accept,
// or a holder would start afresh with each election.
func (l *Leader) parkedLong(r *run) bool {
	return l.clock-r.wait.since >= guardPeriod || r.wait.since < 2*guardPeriod && r.UnixNs <= l.began.UnixNano()
}

func (l *Leader) grievances() (all []*grievance) {
	counted, byPair := races{}, map[[2]*tenant]*grievance{}
	for _, r := range l.waiting {
		blocker, key := r.owner.Blocker()
		if !r.wait.parked() || blocker == nil || !l.parkedLong(r) {
			continue
		}
		holder := l.state.runs.logged(blocker.Serial)
		if holder.tenant == r.tenant || !counted.add(r.tenant, r.wait.call.request.GetSubmit().Commit, key) {
			continue
		}
		pair := [2]*tenant{r.tenant, holder.tenant}
		g := byPair[pair]
		if g == nil {
			g = &grievance{victim: r.tenant, culprit: holder.tenant, holders: map[*run]int{}}
			byPair[pair], all = g, append(all, g)
		}
		g.parked++
		if l.clock-r.wait.since < shareWindow {
			g.recent++
		}
		if g.holders[holder]++; g.holders[holder] > g.holders[g.worst] {
			g.worst = holder
		}
	}
	return all
}

// races holds keys that would be changed by the parked commits counted so far.
type races map[race]bool

type race struct {
	tenant *tenant
	key    keys.Key
}

// add reports whether a commit could land after its tenant's others, judging by the start of a large one.
func (counted races) add(t *tenant, commit *pb.Commit, contested keys.Key) bool {
	const looked = 64
	if slices.ContainsFunc(commit.Reads[:min(len(commit.Reads), looked)], func(key keys.Key) bool { return counted[race{t, key}] }) {
		return false
	}
	counted[race{t, contested}] = true
	for _, m := range commit.Mutations[:min(len(commit.Mutations), looked)] {
		if m.Op == pb.Mutation_PUT_FILE {
			counted[race{t, keys.File(m.Key)}] = true
		}
	}
	return true
}
