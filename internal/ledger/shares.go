package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/keys"
)

// Shares outrank reservations
//
// A tenant may lose a fifth of its commits in a window before its share is broken. The leader counts the
// commits that each tenant has parked behind each other tenant's holders, and kills the worst holder well
// before that. There are two signs. Runs that keep arriving pile up, until they are a tenth of the window's
// commits, or for a slow tenant more than all of them.
// A fixed set of agents just stops, so most of the tenant's runs are parked for a second.
//
// Killing throws paid work away, so small numbers prove nothing, and commits that race each other for one
// file count once: only one of them could have landed anyway.

const (
	shareWindow = 10 * time.Second
	guardPeriod = 200 * time.Millisecond

	parkedShare  = 0.1
	fewestParked = 20
	longestStall = time.Second
	fewestRecent = 50
)

// A grievance counts one tenant's commits that are parked behind another's holders.
type grievance struct {
	victim, culprit *tenant
	parked, recent  int
	holders         map[*run]int
	worst           *run
}

func (l *Leader) guardShares() {
	elapsed := l.clock - l.guarded
	if elapsed < guardPeriod {
		return
	}
	l.guarded = l.clock
	kept := max(0, 1-float64(elapsed)/float64(shareWindow))
	for _, t := range l.state.tenants {
		t.recentCommits *= kept
		t.stalled = time.Duration(float64(t.stalled) * kept)
	}
	for _, g := range l.grievances() {
		victim := g.victim
		stalls := 2*g.parked >= victim.live && victim.recentCommits >= fewestRecent
		if stalls {
			victim.stalled += elapsed
		}
		piles := g.recent >= fewestParked && float64(g.recent) > parkedShare*(victim.recentCommits+float64(g.recent)) ||
			g.parked >= fewestParked && float64(g.parked) > victim.recentCommits
		if (piles || stalls && victim.stalled >= longestStall || g.culprit.Paused) && g.worst.owner.Count() > 0 {
			g.culprit.barredUntil = l.clock + shareWindow
			l.killRun(g.worst, api.ReasonFairness, fmt.Sprintf(
				"Its reservation held back %d commits of tenant %s. Read less, or use --dry-run and then apply.", g.parked, victim.Name))
		}
	}
}

func (l *Leader) grievances() (all []*grievance) {
	type race struct {
		tenant *tenant
		key    keys.Key
	}
	races, byPair := map[race]bool{}, map[[2]*tenant]*grievance{}
	for _, r := range l.waiting {
		blocker, key := r.owner.Blocker()
		if !r.wait.parked() || blocker == nil || l.clock-r.wait.since < guardPeriod {
			continue
		}
		holder := l.state.runs.logged(blocker.Serial)
		if holder.tenant == r.tenant || races[race{r.tenant, key}] {
			continue
		}
		if slices.Contains(r.wait.call.request.GetSubmit().Commit.Reads, key) {
			races[race{r.tenant, key}] = true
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
