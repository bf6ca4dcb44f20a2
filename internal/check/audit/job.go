package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/branchyard/branchyard/api"
)

// A job is what a run was asked to do. Its label says how it is sent, and which endings it may have.
type job struct {
	Label  string `json:"label"`
	Tenant string `json:"tenant"`
	Steps  []step `json:"steps,omitempty"`
	// Applies is the dry run that an "apply" lands. The job's steps are then its check.
	Applies string `json:"applies,omitempty"`
	// Reverts is the run that a "revert" undoes. The job's steps then say what that comes to.
	Reverts string `json:"reverts,omitempty"`
	// Piped jobs have no agent, like a pulse, and go through a pipeline.
	Piped bool `json:"piped,omitempty"`
	// Resent marks a request that was sent after its run was known to be accepted.
	Resent bool `json:"resent,omitempty"`
	// begun, if set, is called with each piece of the agent's output.
	begun func()
}

// The main tenant stays within its share. The other two are busy, as a profile says.
const (
	mainTenant   = "main"
	steadyTenant = "steady"
	floodTenant  = "flood"
)

const (
	accounts, balance = 8, 100
	wideFiles         = 40
	entries, rooms    = 12, 13
	spread            = 3 // how many there are of most other things
	policy            = "[[merge]]\npath = \"merged/news\"\nrule = \"append\"\n[[merge]]\npath = \"merged/keys\"\nrule = \"keys\"\n"
)

// sharedAreas are the areas that runs compete for. The two busy tenants each write in one more, named after them.
var sharedAreas = []string{"bank", "list", "slots", "wide", "blob", "merged", "hot", "maze", "counter", "context", "mailbox"}

// each returns a step for every key of a numbered family.
func each(count int, s step) []step {
	steps := make([]step, count)
	for i := range steps {
		steps[i] = s
		steps[i].Key = fmt.Sprintf(s.Key, i)
	}
	return steps
}

// firstFiles are imported before the load. Each wide file has a directory of its own, so they lie on every shard.
func firstFiles() []step {
	table := "k00=0"
	for i := 1; i < entries; i++ {
		table += fmt.Sprintf("\nk%02d=0", i)
	}
	steps := []step{{Op: "write", Key: "merged/news", Text: "news"}, {Op: "write", Key: "merged/keys", Text: table}}
	steps = append(steps, each(accounts, step{Op: "write", Key: "bank/%d", Text: strconv.Itoa(balance)})...)
	steps = append(steps, each(wideFiles, step{Op: "write", Key: "wide/%d/file", Text: "0"})...)
	steps = append(steps, each(rooms, step{Op: "write", Key: "maze/%d", Text: "0"})...)
	for _, family := range []string{"list/%d", "slots/%d/z", "blob/%d/file", "hot/%d", "hot/duel%d", "flood/%d", "steady/%d"} {
		steps = append(steps, each(spread, step{Op: "write", Key: family, Text: "0"})...)
	}
	return steps
}

// randomJob draws one of the main tenant's jobs.
func randomJob(random *rand.Rand, id string) *job {
	pick := func(family string, count int) string { return fmt.Sprintf(family, random.IntN(count)) }
	think := step{Op: "sleep", N: random.IntN(100)}
	amount := 1 + random.IntN(20)
	debit, credit := step{Op: "add", Key: pick("bank/%d", accounts), N: -amount}, step{Op: "add", Key: pick("bank/%d", accounts), N: amount}
	list, blob, hot := pick("list/%d", spread), pick("blob/%d/file", spread), step{Op: "add", Key: pick("hot/%d", spread), N: 1}
	context, news := pick("context/%d", spread), step{Op: "append", Key: "merged/news", Text: id}
	count := step{Op: "counter_add", Key: pick("counter/%d", spread), N: amount}
	send := step{Op: "send", Key: pick("mailbox/%d", spread), Text: id}
	wide := each(wideFiles, step{Op: "write", Key: "wide/%d/file", Text: id})
	var maze []step // such runs take the same files in different orders, and so drive each other to their last attempt
	for range 4 {
		maze = append(maze, step{Op: "wander", Key: "maze", Text: strconv.Itoa(rooms), N: 1 + random.IntN(rooms-1)}, think)
	}
	lines := 1 + random.IntN(2000)
	if random.IntN(20) == 0 {
		lines = 150_000 // over 1 MiB, so that the body has several pieces
	}
	return draw(random, []choice{
		{8, "transfer", []step{debit, think, credit}},
		{2, "twice", []step{debit, credit, count, send}},
		{2, "total", each(accounts, step{Op: "read", Key: "bank/%d"})},
		{3, "wander", maze},
		{1, "duel", duel(0)},
		{1, "slow", []step{{Op: "context_get", Key: context}, {Op: "sleep", N: 1500}, news}},
		{4, "list", []step{{Op: "hash", Key: list}, think, {Op: "append", Key: list, Text: id}}},
		{4, "claim", []step{{Op: "claim", Key: pick("slots/%d", spread), Text: id, N: 3}, think}},
		{2, "toggle", []step{{Op: "toggle", Key: pick("slots/flag%d", spread), Text: id}, think}},
		{2, "wide", wide},
		{1, "import", wide},
		{3, "wide_read", each(wideFiles, step{Op: "read", Key: "wide/%d/file"})},
		{3, "blob", []step{{Op: "hash", Key: blob}, {Op: "fill", Key: blob, Text: id, N: lines}}},
		{3, "news", []step{news, think}},
		{2, "socket_news", []step{{Op: "socket_append", Key: news.Key, Text: id}, think}},
		{1, "news_read", []step{{Op: "hash", Key: news.Key}, hot}},
		{4, "bump", []step{{Op: "bump", Key: "merged/keys", Text: pick("k%02d", entries)}, think}},
		{2, "count", []step{{Op: "counter_get", Key: count.Key}, think, count}},
		{2, "context", []step{{Op: "context_get", Key: context}, think, {Op: "context_put", Key: context, Text: id}}},
		{2, "send", []step{send, count}},
		{4, "receive", []step{{Op: "receive", Key: send.Key}, think, news}},
		{2, "reserve", []step{hot, think}},
		{3, "repair", []step{hot, news, count, think}},
		{2, "dry_run", []step{hot, news}},
		{2, "crash", []step{debit, news, send, count, {Op: "exit", N: 3}}},
		{2, "kill", []step{debit, send, credit, think}},
		{1, "hang", []step{debit, news, count, {Op: "sleep", N: 3_600_000}}},
	})
}

// A choice is a job of the main tenant, and how likely it is, from 1 to 8.
type choice struct {
	weight int
	label  string
	steps  []step
}

func draw(random *rand.Rand, choices []choice) *job {
	for {
		if choice := choices[random.IntN(len(choices))]; random.IntN(8) < choice.weight {
			return &job{Label: choice.label, Tenant: mainTenant, Steps: choice.steps}
		}
	}
}

// duel returns the steps of one of two runs that drive each other to a sixth attempt. Each loses four times to
// increments of the counters that it reads in turn. Then they take two files in opposite orders, so one has to lose again.
func duel(side int) []step {
	take := func(file, attempt int) step {
		return step{Op: "add", Key: fmt.Sprint("hot/duel", file%2), N: 1, Attempt: attempt}
	}
	var steps []step
	for attempt := 1; attempt <= 4; attempt++ {
		steps = append(steps, step{Op: "counter_get", Key: fmt.Sprint("counter/duel", attempt%2), Attempt: attempt})
	}
	return append(steps, take(side, 5), take(side, 6), step{Op: "sleep", N: 300}, take(side+1, 5), take(side+1, 6))
}

// spec returns the request for a job. An import has none.
func (j *job) spec(id string) *api.RunSpec {
	spec := &api.RunSpec{Id: id, Tenant: j.Tenant, Command: command(j.Steps)}
	if j.Label == "pulse" || j.Piped {
		spec.Command = nil
		for _, s := range j.Steps {
			effect := &api.Effect{Kind: api.Effect_KIND_COUNTER_ADD, Key: s.Key, Amount: int64(s.N)}
			if s.Op == "append" {
				effect = &api.Effect{Kind: api.Effect_KIND_APPEND, Key: s.Key, Value: []byte(s.Text + "\n")}
			}
			spec.Effects = append(spec.Effects, effect)
		}
	}
	switch j.Label {
	case "apply":
		spec.Command, spec.Apply = nil, &api.Apply{Run: j.Applies}
	case "checked":
		spec.Command, spec.Apply = nil, &api.Apply{Run: j.Applies, Check: spec.Command}
	case "revert":
		spec.Command, spec.Revert = nil, &api.Revert{Run: j.Reverts}
	case "reserve":
		spec.Reserve = []string{j.Steps[0].Key}
	case "turn":
		spec.Reserve, spec.TimeoutMs = []string{j.Steps[0].Key}, uint32(turnLimit.Milliseconds())
	case "hasty":
		spec.MaxAttempts = fewerAttempts
	case "squat":
		spec.Reserve = []string{"broad/*"}
	case "repair":
		spec.RepairCommand = command(j.Steps[:1]) // the other steps commute, so they must be kept, once
	case "dry_run", "proposal":
		spec.DryRun = true
	case "hang":
		spec.TimeoutMs = 500
	}
	return spec
}
