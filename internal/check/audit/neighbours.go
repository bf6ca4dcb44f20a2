package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
)

// neighboursProfile is "sandboxes" with four more tenants, which try what one run could do to another.
const neighboursProfile = "neighbours"

const (
	cappedTenant = "capped" // always at its quota of live runs
	litterTenant = "litter" // leaves all that it can in its sandbox, and commits nothing
	holderTenant = "holder" // reserves the broad files, or the calm ones
	heldTenant   = "held"   // appends to each of them in turn, and seldom to a calm one

	broadFiles = 160 // a run that writes 128 keys is wide
	cappedRuns = 2
)

var neighbours = []*api.Tenant{
	{Name: cappedTenant, Weight: 1, MaxLiveRuns: cappedRuns},
	{Name: litterTenant, Weight: 1},
	{Name: holderTenant, Weight: 1},
	{Name: heldTenant, Weight: 16}, // so its share is all that it asks for
}

// neighbourAreas are the areas that they write in.
var neighbourAreas = []string{"broad", "calm", litterTenant, cappedTenant}

func (l *load) prepareNeighbours(ctx context.Context) error {
	for _, tenant := range neighbours {
		if _, err := l.anyClient().SetTenant(ctx, tenant); err != nil {
			return err
		}
	}
	steps := each(broadFiles, step{Op: "write", Key: "broad/%d", Text: "0"})
	steps = append(steps, each(broadFiles, step{Op: "write", Key: "calm/%d", Text: "0"})...)
	for _, path := range []string{"litter/file", "litter/gone", "litter/folder/file", "capped/0"} {
		steps = append(steps, step{Op: "write", Key: path, Text: "0"})
	}
	return l.mustCommit(&job{Label: "import", Tenant: mainTenant, Steps: steps})
}

func (l *load) offerNeighbours(ctx context.Context) {
	loop := func(rest time.Duration, call func(id string)) {
		l.group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rest) {
				call(l.newID())
			}
		})
	}
	for range 2 * cappedRuns {
		loop(200*time.Millisecond, func(id string) {
			l.resend(id, &job{Label: cappedTenant, Tenant: cappedTenant, Steps: []step{{Op: "sleep", N: 1000}, {Op: "append", Key: "capped/" + id, Text: id}}})
		})
	}
	for range 2 {
		loop(100*time.Millisecond, func(id string) {
			l.run(id, &job{Label: "crash", Tenant: litterTenant, Steps: []step{{Op: "inspect", Key: "litter"}, {Op: "litter", Key: "litter"}, {Op: "exit", N: 3}}})
		})
	}

	// The first holder costs another tenant its share, the second may, and the others cannot.
	holders, turn := []*job{
		{Label: "squat", Tenant: holderTenant, Steps: []step{{Op: "sleep", N: 15_000}, {Op: "fold", Key: "broad/0"}}},
		{Label: "broad", Tenant: holderTenant, Steps: append([]step{{Op: "sleep", N: 500}}, each(broadFiles, step{Op: "fold", Key: "broad/%d"})...)},
		{Label: "calm", Tenant: holderTenant, Steps: append(each(broadFiles, step{Op: "fold", Key: "calm/%d"}), step{Op: "sleep", N: 1000})},
		{Label: "reserve", Tenant: holderTenant, Steps: []step{{Op: "add", Key: "capped/0", N: 1}, {Op: "sleep", N: 3000}}},
	}, 0
	loop(time.Second, func(id string) {
		l.run(id, holders[turn%len(holders)])
		turn++
	})
	var appends atomic.Uint64
	l.every(ctx, time.Second/30, func() {
		id, turn := l.newID(), appends.Add(1)
		path := fmt.Sprint("broad/", turn%broadFiles)
		if turn%19 == 0 {
			path = fmt.Sprint("calm/", turn%broadFiles)
		}
		l.run(id, &job{Label: heldTenant, Tenant: heldTenant, Piped: true, Steps: []step{{Op: "append", Key: path, Text: id}}})
	})
}

// offerResentSleepers is offerSleepers, but it resends one run in ten.
func (l *load) offerResentSleepers(ctx context.Context, tenant string, rate int) {
	l.every(ctx, time.Second/time.Duration(rate), func() {
		id, send := l.newID(), l.run
		if rand.IntN(10) == 0 {
			send = l.resend
		}
		send(id, pressJob(id, tenant, step{Op: "sleep", N: 1000}))
	})
}

// resend runs a job, and asks for it again when its agent has begun, and when it has its receipt.
func (l *load) resend(id string, j *job) *event {
	again := *j
	again.Resent = true
	j.begun = sync.OnceFunc(func() { l.group.Go(func() { l.run(id, &again) }) })
	e := l.run(id, j)
	if e.Receipt != nil {
		l.run(id, &again)
	}
	return e
}

// inspectShell prints what an earlier run could have left: names, modes, sizes, content, scratch files, a lock and a
// process. On standard error it prints its process id, which is higher in a sandbox that has been used.
const inspectShell = `echo $(stat -c '%n %a' KEY/* KEY/*/*; stat -c %s KEY/gone; cat KEY/file KEY/folder/file; ls KEY/new KEY/moved 2>/dev/null;
	find /tmp $HOME /dev/shm -name litter; flock -n KEY/file echo unlocked; grep -lx sleep /proc/[0-9]*/comm 2>/dev/null) && echo $$ >&2`

// litterShell changes each of those things. The file keeps its size, so only its cached pages differ.
const litterShell = `echo 1 >KEY/file && cat KEY/file >/dev/null && chmod 700 KEY/file && rm KEY/gone && mv KEY/folder KEY/moved &&
	ln -s file KEY/new && for d in /tmp $HOME /dev/shm; do : >$d/litter; done && exec 9<KEY/file && flock 9 && { sleep 600 >/dev/null 2>&1 & }`

func inspect(x *execution, s step) {
	x.see(strings.ReplaceAll("KEY/file 644 KEY/folder 755 KEY/gone 644 KEY/folder/file 644 2 0 0 unlocked", "KEY", s.Key))
}
