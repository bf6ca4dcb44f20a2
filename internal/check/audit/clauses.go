package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// clausesProfile is "neighbours" with more agents of the main tenant, which try the promises' finer clauses.
const clausesProfile = "clauses"

const (
	clauseAgents  = 5
	fewerAttempts = 2
	// So many runs queue for one file, and so wait for longer than their time limit.
	turnTakers, turnLength, turnLimit = 8, 500 * time.Millisecond, 3 * time.Second

	clausePolicy = `
[[merge]]
path = "merged/lines"
rule = "lines"
[[merge]]
path = "merged/changes"
rule = "changelog"
[[merge]]
path = "merged/tolerant"
rule = "append"
readers = "tolerate"
`
)

func (l *load) prepareClauses() error {
	var lines []string
	for i := range entries {
		lines = append(lines, fmt.Sprintf("k%02d=0\nbetween %d", i, i))
	}
	steps := []step{
		{Op: "write", Key: "merged/lines", Text: strings.Join(lines, "\n")},
		{Op: "write", Key: "merged/changes", Text: "# Changes\n\n## Unreleased\n\n- first"},
	}
	for _, path := range []string{"merged/tolerant", "hot/sized", "hot/moded", "hot/turn", "hot/hasty", "slots/swing/left/file"} {
		steps = append(steps, step{Op: "write", Key: path, Text: "0"})
	}
	return l.mustCommit(&job{Label: "import", Tenant: mainTenant, Steps: steps})
}

func (l *load) offerClauses(ctx context.Context, seed uint64) {
	for i := range uint64(clauseAgents) {
		l.keepPlaying(ctx, rand.NewPCG(seed, agents+i), clauseJob)
	}
	for i := range uint64(turnTakers) {
		l.keepPlaying(ctx, rand.NewPCG(seed, i), func(*rand.Rand, string) *job {
			return &job{Label: "turn", Tenant: mainTenant, Steps: []step{{Op: "add", Key: "hot/turn", N: 1}, {Op: "sleep", N: int(turnLength.Milliseconds())}}}
		})
	}
}

// clauseJob draws a job. Each reader writes only what commutes, so nothing but its recorded read can make it lose.
func clauseJob(random *rand.Rand, id string) *job {
	think, count := step{Op: "sleep", N: 50 + random.IntN(150)}, step{Op: "counter_add", Key: "counter/clauses", N: 1}
	member := fmt.Sprint("context/range/", random.IntN(spread))
	return draw(random, []choice{
		{3, "size", []step{{Op: "size", Key: "hot/sized"}, think, count}},
		{2, "resize", []step{{Op: "fill", Key: "hot/sized", Text: id, N: 1 + random.IntN(100)}}},
		{3, "mode", []step{{Op: "mode", Key: "hot/moded"}, think, count}},
		{2, "chmod", []step{{Op: "chmod", Key: "hot/moded", Text: fmt.Sprint(6+random.IntN(2), "4", random.IntN(8))}}},
		{3, "range", []step{{Op: "context_list", Key: "context/range/"}, think, count}},
		{2, "join", []step{{Op: "context_put", Key: member, Text: id}}},
		{1, "leave", []step{{Op: "context_delete", Key: member}}},
		{2, "messages", []step{{Op: "messages", Key: "mailbox/0"}, think, count}},
		{2, "swing", []step{{Op: "swing", Key: "slots/swing"}, think}},
		{6, "line", []step{{Op: "bump", Key: "merged/lines", Text: fmt.Sprintf("k%02d", random.IntN(spread))}, think}},
		{4, "item", []step{{Op: "append", Key: "merged/changes", Text: "- " + id}, think}},
		{4, "skim", []step{{Op: "skim", Key: "merged/tolerant"}, think, count}},
		{5, "extend", []step{{Op: "append", Key: "merged/tolerant", Text: id}}},
		{2, "restart", []step{{Op: "write", Key: "merged/tolerant", Text: id}}},
		{6, "hasty", []step{{Op: "add", Key: "hot/hasty", N: 1}, think}},
		{3, "hasty", []step{{Op: "counter_get", Key: "counter/pulse", Attempt: 1}, {Op: "counter_get", Key: count.Key, Attempt: 2}, think, think, count}},
	})
}

// modeOf is where the model keeps a file's permissions. No snapshot reads that area.
func modeOf(path string) string { return "mode/" + path }

func contextList(x *execution, s step) {
	var words []string
	for _, key := range slices.Sorted(maps.Keys(x.base[areaOf(s.Key)])) {
		if strings.HasPrefix(key, s.Key) {
			words = append(words, key, x.get(key))
		}
	}
	x.see(strings.Join(words, " "))
}

func countMessages(x *execution, s step) {
	messages := append([]string{"none"}, strings.Fields(x.get(s.Key))...)
	x.see(strconv.Itoa(len(messages)-1) + " " + messages[len(messages)-1])
}

func swing(x *execution, s step) {
	from, to := s.Key+"/left/file", s.Key+"/right/file"
	if x.get(from) == "" {
		from, to = to, from
	}
	x.set(to, plus(x.see(x.get(from)), 1)+"\n")
	x.set(from, "")
}

// checkClauses judges what replay cannot, and fails if the record gave it no occasion to.
func (c *checker) checkClauses() {
	c.checkTurns()
	c.requireOccasions("turns that waited past their time limit", "runs that used up their own number of attempts",
		"stale reads that were excused: merged/lines", "stale reads that were excused: merged/tolerant")
}

// checkTurns checks that waiting for a reservation is not an abort, and is reported.
func (c *checker) checkTurns() {
	var earlier []*run
	for _, version := range slices.Sorted(maps.Keys(c.commits)) {
		r := c.commits[version]
		if r.job.Label != "turn" || !r.dated() {
			continue
		}
		ahead := -1 // the first may have begun before this one was accepted
		for i := len(earlier) - 1; i >= 0 && earlier[i].landed().After(r.accepted().Add(slide)); i-- {
			ahead++
		}
		earlier = append(earlier, r)
		waited := time.Duration(r.receipt.WaitedUs+r.receipt.ParkedUs) * time.Microsecond
		if waited > turnLimit {
			c.counts["turns that waited past their time limit"]++
		}
		// A fault can delay a run in ways that are no wait for a reservation.
		if r.receipt.ConflictAborts > 0 || waited < time.Duration(ahead)*turnLength && c.faultsAt(r.sent, r.answered) == "" {
			c.fail("5 waiting", "%s: %s waited for %d whole turns: %v", clock(r.answered), r.id, ahead, r.receipt)
		}
	}
}
