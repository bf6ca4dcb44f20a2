package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// fullProfile is "clauses" with searches, open branches, checks, applies and reverts that are asked for twice, small
// rewrites of a long file, and an operator who keeps changing a setting.
const fullProfile = "full"

const (
	searchAgents, driverAgents = 4, 4
	tableFile, tableLines      = "blob/table", 1000 // it has no merge rule
	dialTenant                 = "dial"
)

func (l *load) prepareFull() error {
	var lines []string
	for i := range tableLines {
		lines = append(lines, fmt.Sprintf("k%03d=0", i))
	}
	steps := append(firstStraws(), step{Op: "write", Key: tableFile, Text: strings.Join(lines, "\n")}, step{Op: "write", Key: "hot/open", Text: "0"})
	return l.mustCommit(&job{Label: "import", Tenant: mainTenant, Steps: steps})
}

func (l *load) offerFull(ctx context.Context, seed uint64) {
	for i := range uint64(searchAgents) {
		l.keepPlaying(ctx, rand.NewPCG(seed+1, i), searchJob)
	}
	for i := range uint64(driverAgents) {
		l.keepPlaying(ctx, rand.NewPCG(seed+2, i), driverJob)
	}
	l.group.Go(func() { l.turnDial(ctx) })
}

func driverJob(random *rand.Rand, id string) *job {
	think, count := step{Op: "sleep", N: 50 + random.IntN(150)}, step{Op: "counter_add", Key: "counter/once", N: 1 + random.IntN(20)}
	return draw(random, []choice{
		{8, "open", []step{{Op: "add", Key: "hot/open", N: 1}, think, count}},
		{5, "table", []step{{Op: "hash", Key: tableFile}, {Op: "bump", Key: tableFile, Text: fmt.Sprintf("k%03d", random.IntN(tableLines))}}},
		{3, "proposal", []step{{Op: "append", Key: "merged/tolerant", Text: id}, count}},
		{2, "regret", []step{count}},
	})
}

// twice asks for a job under two ids at once.
func (l *load) twice(j *job) {
	var both sync.WaitGroup
	for range 2 {
		both.Go(func() { l.run(l.newID(), j) })
	}
	both.Wait()
}

// drive takes a job's steps in an open branch. After a conflict it takes only the first again, so the others must be
// kept, once. It closes a branch in which a call fails, since it cannot tell how far that got.
func drive(ctx context.Context, cluster *client.Client, e *event) (*api.Receipt, error) {
	branch, err := cluster.Open(ctx, &api.RunSpec{Id: e.ID, Tenant: e.Job.Tenant})
	if err != nil {
		return nil, err
	}
	var output strings.Builder
	for steps := e.Job.Steps; ; {
		if code, err := branch.Exec(ctx, command(steps), nil, &output, nil); err != nil || code != 0 {
			e.Usage = fmt.Sprint("exec: ", code, err)
			return branch.Close(ctx)
		}
		e.Output = output.String()
		receipt, conflict, err := branch.Commit(ctx, "")
		switch {
		case err != nil:
			e.Usage = fmt.Sprint("commit: ", err)
			return branch.Close(ctx)
		case receipt != nil:
			return receipt, nil
		case conflict.Restarted:
			steps = e.Job.Steps
		default:
			steps = e.Job.Steps[:1]
		}
	}
}

// turnDial keeps raising a tenant's quota, and reads it back. A late copy of an earlier call would lower it.
func (l *load) turnDial(ctx context.Context) {
	for quota := uint32(1); ctx.Err() == nil; quota++ {
		e := &event{Kind: kindSetting, Sent: time.Now()}
		_, setErr := l.anyClient().SetTenant(ctx, &api.Tenant{Name: dialTenant, MaxLiveRuns: quota})
		time.Sleep(200 * time.Millisecond)
		tenants, err := l.anyClient().Tenants(ctx)
		if errors.Join(setErr, err) != nil {
			continue
		}
		e.Values = map[string]string{"set": strconv.Itoa(int(quota))}
		if i := slices.IndexFunc(tenants, func(t *api.Tenant) bool { return t.Name == dialTenant }); i >= 0 {
			e.Values["read"] = strconv.Itoa(int(tenants[i].MaxLiveRuns))
		}
		l.add(e, nil)
	}
}

// checkFull judges what replay cannot, and fails if the record gave it no occasion to.
func (c *checker) checkFull() {
	c.checkSearches()
	for _, e := range c.byKind[kindSetting] {
		if e.Values["set"] != e.Values["read"] {
			c.fail("1 setting", "%s: a quota was set to %s, and then read as %q", clock(e.Got), e.Values["set"], e.Values["read"])
		}
	}
	for _, r := range c.commits {
		if r.receipt.ConflictAborts > 0 && (r.job.Label == "open" || r.job.Label == "checked") {
			c.counts["commits after a conflict: "+r.job.Label]++
		}
	}
	c.checkOnce()
	c.requireOccasions("commits after a conflict: open", "commits after a conflict: checked", "events: "+kindSetting, "runs: aborted "+api.ReasonAlreadyDone)
}

// checkOnce checks that no run was applied or reverted twice, and that none was said to be unless it was.
func (c *checker) checkOnce() {
	done := map[string]int{}
	for _, r := range c.commits {
		if target := r.job.Applies + r.job.Reverts; target != "" {
			if done[target]++; done[target] > 1 {
				c.fail("1 once", "%s (%s) took effect again on %s", r.id, r.job.Label, target)
			}
		}
	}
	for _, r := range c.runs {
		if r.receipt.GetReason() == api.ReasonAlreadyDone && done[r.job.Applies+r.job.Reverts] == 0 {
			c.fail("1 once", "%s (%s) was told that another had done it, and none has: %v", r.id, r.job.Label, r.receipt)
		}
	}
}
