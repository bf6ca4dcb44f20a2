package main

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/branchyard/branchyard/api"
)

// A verdict holds the violations by the rule that they break, and counts of what was checked.
type verdict struct {
	violations map[string][]string
	counts     map[string]int
	notes      []string
}

func (v *verdict) fail(rule, format string, arguments ...any) {
	v.violations[rule] = append(v.violations[rule], fmt.Sprintf(format, arguments...))
}

func (v *verdict) print(w io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Fprintf(w, "%8d %s\n", v.counts[name], name)
	}
	fmt.Fprintln(w, strings.Join(v.notes, "\n"))
	for _, rule := range slices.Sorted(maps.Keys(v.violations)) {
		cases := v.violations[rule]
		fmt.Fprintf(w, "VIOLATION %s, %d times:\n", rule, len(cases))
		for _, text := range cases[:min(len(cases), 20)] {
			fmt.Fprintf(w, "    %.600s\n", text)
		}
	}
}

// A run gathers all that the record says about one id.
type run struct {
	id       string
	job      *job
	requests []*event
	receipt  *api.Receipt
	output   string
	// sent is when it was first asked for, and answered when its receipt first came.
	sent, answered time.Time
	// earliest is the soonest that it can have committed: when the last of it and all earlier commits was sent.
	earliest time.Time
}

// executions returns what each start of the agent printed.
func (r *run) executions() [][]string {
	var all [][]string
	for _, text := range strings.Split(r.output, beginLine+"\n")[1:] {
		lines := strings.Split(text, "\n")
		all = append(all, lines[:len(lines)-1])
	}
	return all
}

type checker struct {
	verdict
	byKind map[string][]*event
	runs   map[string]*run
	// commits are by version, from the receipts alone.
	commits map[uint64]*run
	end     *event
	profile string
}

// newChecker sorts a record's events by kind. Its end is nil if the record is not whole.
func newChecker(events []*event) *checker {
	c := &checker{
		verdict: verdict{violations: map[string][]string{}, counts: map[string]int{}},
		byKind:  map[string][]*event{}, runs: map[string]*run{}, commits: map[uint64]*run{}, profile: basicProfile,
	}
	for _, e := range events {
		if e.Error != "" && e.Kind != kindRun {
			c.fail("3 answers", "%s: %s of %s%s: %s", clock(e.Got), e.Kind, e.ID, e.Area, e.Error)
			continue
		}
		c.byKind[e.Kind] = append(c.byKind[e.Kind], e)
		c.counts[strings.TrimSpace("events: "+e.Kind+" "+e.Fault)]++
	}
	for _, e := range c.byKind[kindProfile] {
		c.profile = e.ID
	}
	if ends := c.byKind[kindEnd]; len(ends) > 0 {
		c.end = ends[0]
	} else {
		c.fail("1 history", "the record does not end with the cluster's head")
	}
	return c
}

// check judges a record. Its events are in the order in which they were answered.
func check(events []*event) *verdict {
	c := newChecker(events)
	if c.end == nil {
		return &c.verdict
	}
	c.gatherRuns()
	for _, r := range c.runs {
		c.checkRefusals(r)
		if r.receipt != nil {
			c.checkEnding(r)
			c.checkEveryAttempt(r)
		}
	}
	c.checkHistory()
	c.checkRealTime(events)
	c.replay()
	c.checkStalls()
	c.checkShares()
	if profiles[c.profile].neighbours {
		c.checkNeighbours()
	}
	if profiles[c.profile].clauses {
		c.checkClauses()
	}
	if profiles[c.profile].full {
		c.checkFull()
	}
	return &c.verdict
}

// requireOccasions fails for each count that is zero, since its check then showed nothing.
func (c *checker) requireOccasions(names ...string) {
	for _, name := range names {
		if c.counts[name] == 0 {
			c.fail("0 coverage", "there were no %s", name)
		}
	}
}

func clock(t time.Time) string { return t.Format("15:04:05.000") }

// gatherRuns checks that every answer about one id gives the same receipt, and that no two receipts share a version.
func (c *checker) gatherRuns() {
	for _, e := range slices.Concat(c.byKind[kindRun], c.byKind[kindLookup]) {
		r := c.runs[e.ID]
		if r == nil {
			r = &run{id: e.ID, job: e.Job, sent: e.Sent}
			c.runs[e.ID] = r
		}
		if e.Kind == kindRun {
			r.requests = append(r.requests, e)
			if e.Sent.Before(r.sent) {
				r.sent = e.Sent
			}
		}
		switch {
		case e.Receipt == nil && e.Kind == kindLookup && r.receipt != nil:
			c.fail("3 one receipt", "%s is unknown after it had the receipt %v", r.id, r.receipt)
		case e.Receipt == nil:
		case r.receipt == nil:
			r.receipt, r.output, r.answered = e.Receipt, e.Output, e.Got
		case !proto.Equal(r.receipt, e.Receipt):
			c.fail("3 one receipt", "%s had %v and then %v", r.id, r.receipt, e.Receipt)
		}
	}
	for _, r := range c.runs {
		if r.receipt.GetOutcome() != api.Committed {
			continue
		}
		if other := c.commits[r.receipt.Version]; other != nil || r.receipt.Version > c.end.Version {
			c.fail("1 history", "%s was acknowledged as version %d, which is another run's or is gone", r.id, r.receipt.Version)
		}
		c.commits[r.receipt.Version] = r
	}
	var earliest time.Time
	for _, version := range slices.Sorted(maps.Keys(c.commits)) {
		r := c.commits[version]
		if r.sent.After(earliest) {
			earliest = r.sent
		}
		r.earliest = earliest
	}
}

// checkHistory compares the receipts, the watcher and the final log.
func (c *checker) checkHistory() {
	log := c.byKind[kindLog]
	if uint64(len(log)) != c.end.Version {
		c.fail("1 history", "the log has %d commits and the head is %d", len(log), c.end.Version)
	}
	for i, e := range log {
		if r := c.commits[e.Version]; e.Version != uint64(i+1) || r == nil || r.id != e.ID {
			c.fail("1 history", "the log's entry %d is version %d by %s, which no receipt says", i+1, e.Version, e.ID)
		}
	}
	for i, e := range c.byKind[kindWatch] {
		if i >= len(log) || e.Version != log[i].Version || e.ID != log[i].ID || !bytes.Equal(e.Hash, log[i].Hash) {
			c.fail("1 watch", "%s: the watcher's commit %d was version %d by %s, unlike the log's", clock(e.Got), i+1, e.Version, e.ID)
			return
		}
	}
}

// checkRealTime checks that a run or a read starts from no older a version than any client had seen before sending it.
func (c *checker) checkRealTime(events []*event) {
	var sightings []*event
	for _, e := range events {
		if version := max(e.Version, e.Receipt.GetVersion()); version > 0 {
			sightings = append(sightings, &event{Got: e.Got, Version: version})
		}
	}
	slices.SortFunc(sightings, func(a, b *event) int { return a.Got.Compare(b.Got) })
	for i := 1; i < len(sightings); i++ {
		sightings[i].Version = max(sightings[i].Version, sightings[i-1].Version)
	}
	require := func(what string, sent time.Time, version uint64) {
		i := sort.Search(len(sightings), func(i int) bool { return !sightings[i].Got.Before(sent) })
		if i > 0 && version < sightings[i-1].Version {
			c.fail("2 real time", "%s: %s saw version %d after %d was known", clock(sent), what, version, sightings[i-1].Version)
		}
	}
	for _, r := range c.runs {
		if r.receipt.GetOutcome() == api.Committed || r.exited() {
			require(r.id, r.sent, r.receipt.Fork)
		}
	}
	for _, e := range c.byKind[kindSnapshot] {
		if !e.Past {
			require("a read of "+e.Area, e.Sent, e.Version)
		}
	}
}

// exited says whether the agent ran to its end and yet did not commit. All that it saw must hold at its fork.
func (r *run) exited() bool {
	return r.receipt.GetReason() == api.ReasonExit || r.receipt.GetReason() == api.ReasonDryRun
}

// replay executes the committed jobs one at a time in version order. Each must have seen what it sees here, and each
// snapshot must equal the model at its version; so a run that did not commit can have left nothing.
func (c *checker) replay() {
	snapshots, exits := map[uint64][]*event{}, map[uint64][]*run{}
	for _, e := range c.byKind[kindSnapshot] {
		snapshots[e.Version] = append(snapshots[e.Version], e)
		if e.Version > c.end.Version {
			c.fail("2 snapshot", "%s: a reader saw version %d, which is gone", clock(e.Got), e.Version)
		}
	}
	for _, r := range c.runs {
		if r.exited() {
			exits[r.receipt.Fork] = append(exits[r.receipt.Fork], r)
		}
	}
	model, changed := workspace{}, map[string]uint64{}
	for version := uint64(1); version <= c.end.Version; version++ {
		if r := c.commits[version]; r != nil {
			c.checkExcuses(r, changed)
			parts := []*run{r}
			if r.job.Applies != "" {
				parts = []*run{c.runs[r.job.Applies], r} // it may land only where the dry run would do the same again
			}
			for _, part := range parts {
				x := c.execute(model, part, version-1)
				for key := range x.changes {
					changed[key] = version
				}
				x.commit()
			}
		}
		for _, r := range exits[version] {
			c.execute(model, r, version)
		}
		for _, e := range snapshots[version] {
			want := map[string]string{}
			for key, value := range model[e.Area] {
				want[key] = abridge(value)
			}
			if !maps.Equal(want, e.Values) {
				got := maps.Clone(e.Values)
				maps.DeleteFunc(got, func(key, value string) bool { return want[key] == value })
				maps.DeleteFunc(want, func(key, value string) bool { return e.Values[key] == value })
				c.fail("2 snapshot", "%s: version %d has %q in place of %q", clock(e.Got), version, got, want)
			}
		}
	}
}

// checkExcuses checks that a receipt lists each file that its agent read, and that changed before it committed.
func (c *checker) checkExcuses(r *run, changed map[string]uint64) {
	for _, s := range r.job.Steps {
		if s.Op != "bump" && s.Op != "skim" || changed[s.Key] <= r.receipt.Fork {
			continue
		}
		c.counts["stale reads that were excused: "+s.Key]++
		if !slices.Contains(r.receipt.Excused, s.Key) {
			c.fail("2 excuses", "%s changed in version %d, and %s does not list its read: %v", s.Key, changed[s.Key], r.id, r.receipt)
		}
	}
}

func (c *checker) execute(model workspace, r *run, version uint64) *execution {
	x := model.execute(r.job.Steps, int(r.receipt.Attempts))
	var seen []string
	if all := r.executions(); len(all) > 0 {
		seen = all[len(all)-1]
	}
	c.counts["values that agents read"] += len(x.seen)
	if !slices.Equal(seen, x.seen) || x.exit != int(r.receipt.ExitCode) {
		c.fail("2 reads", "%s: %s (%s) exited %d and saw %q; version %d gives %d and %q",
			clock(r.answered), r.id, r.job.Label, r.receipt.ExitCode, seen, version, x.exit, x.seen)
	}
	return x
}

// checkEveryAttempt holds attempts that lost to what is true of every prefix.
func (c *checker) checkEveryAttempt(r *run) {
	for _, seen := range r.executions() {
		switch {
		case r.job.Label == "wide_read":
			if len(slices.Compact(slices.Clone(seen))) > 1 {
				c.fail("2 one prefix", "an attempt of %s saw half a commit: %q", r.id, seen)
			}
		case r.job.Label == "total" && len(seen) == accounts:
			total := "0"
			for _, line := range seen {
				amount, _ := strconv.Atoi(line)
				total = plus(total, amount)
			}
			if total != strconv.Itoa(accounts*balance) {
				c.fail("2 one prefix", "an attempt of %s saw accounts that add up to %s", r.id, total)
			}
		}
	}
}
