// Package schedule decides which of a campaign's runs starts next. It has no goroutine, clock or socket.
//
// Receipts are the truth, and a run id starts at most once. So a Campaign may be rebuilt at any time from stored
// outcomes that are out of date: it then sends some runs again, and learns from their receipts how they ended.
package schedule

import (
	"container/heap"
	"fmt"
	"sort"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An outcome is stored: see pb.QueueOutcomes.
type outcome uint8

const (
	unended outcome = iota
	committed
	dryRun
	aborted
	killed
	outcomeBits = 3
)

func outcomeOf(receipt *api.Receipt, mustCommit bool) outcome {
	switch {
	case receipt.Outcome == api.Committed:
		return committed
	case receipt.DryRunSucceeded() && !mustCommit:
		return dryRun
	case receipt.Outcome == api.Aborted:
		return aborted
	}
	return killed
}

func (o outcome) failed() bool { return o >= aborted }

type entry struct {
	id       string // of its first try
	retries  uint32
	blockers int32 // predecessors that have not succeeded
	outcome  outcome
	doomed   bool // a predecessor has failed
	taken    bool // it was handed out, and has neither ended nor been returned
}

// A Run is one try of one of a campaign's runs.
type Run struct {
	ID     string
	Number int32
	// Batch holds its spec, at Offset.
	Batch, Offset int
	// Restored says that it may have started before, in a cluster that was backed up.
	Restored bool
}

// A Campaign is not safe for concurrent use.
type Campaign struct {
	header  *pb.CampaignHeader
	entries []entry
	numbers map[string]int32
	batches []batch
	bytes   int64
	// predecessors and dependents leave out the runs that have none.
	predecessors, dependents map[int32][]int32
	links                    int   // in each of those
	linked                   int32 // the runs below this number are counted in both

	// These three may hold runs that have moved on since.
	ready        numberHeap
	doomed       []int32
	cancelCursor int32

	started   map[int32]bool // taken to be started; true once seen to be accepted
	counts    [killed + 1]uint32
	cancelled uint32 // runs that have not ended
}

type batch struct {
	first      int32
	unixNs     int64
	mustCommit bool
	unsaved    bool // its outcomes have changed
}

// New returns a campaign with none of its runs. Append each batch that the header counts, then call Link.
func New(header *pb.CampaignHeader) *Campaign {
	return &Campaign{
		header: header.CloneVT(), numbers: map[string]int32{}, started: map[int32]bool{},
		predecessors: map[int32][]int32{}, dependents: map[int32][]int32{},
	}
}

// Name returns the campaign's name.
func (c *Campaign) Name() string { return c.header.Status.Name }

// Append adds a batch, with its stored outcomes if it has any.
func (c *Campaign) Append(index *pb.QueueIndex, outcomes *pb.QueueOutcomes) {
	c.batches = append(c.batches, batch{first: int32(len(c.entries)), unixNs: index.UnixNs, mustCommit: index.MustCommit})
	after := index.After
	c.links, c.bytes = c.links+len(after), c.bytes+BytesOf(index)
	for i, id := range index.Ids {
		number, e := int32(len(c.entries)), entry{id: id}
		if stored := outcomes.GetRuns(); len(stored) > 0 {
			e.retries, e.outcome = stored[i]>>outcomeBits, outcome(stored[i]%(1<<outcomeBits))
		}
		c.entries, c.numbers[id] = append(c.entries, e), number
		c.counts[e.outcome]++
		if e.outcome == unended && c.isCancelled(number) {
			c.cancelled++
		}
		for _, predecessor := range after[:index.AfterCounts[i]] {
			c.predecessors[number] = append(c.predecessors[number], int32(predecessor))
			c.dependents[int32(predecessor)] = append(c.dependents[int32(predecessor)], number)
		}
		after = after[index.AfterCounts[i]:]
	}
}

// Link lets the runs that were appended since the last call start. A run may wait for one of a later batch.
func (c *Campaign) Link() {
	for ; int(c.linked) < len(c.entries); c.linked++ {
		e := &c.entries[c.linked]
		e.blockers, e.doomed = 0, false
		for _, number := range c.predecessors[c.linked] {
			before := c.entries[number].outcome
			if before == unended || before.failed() {
				e.blockers++
			}
			e.doomed = e.doomed || before.failed()
		}
		c.offer(c.linked)
	}
}

// offer puts a run where NextStart or NextEnd will find it, if either should.
func (c *Campaign) offer(number int32) {
	switch e := &c.entries[number]; {
	case e.outcome != unended || e.taken:
	case c.isCancelled(number):
		c.cancelCursor = min(c.cancelCursor, number)
	case e.doomed:
		c.doomed = append(c.doomed, number)
	case e.blockers == 0:
		heap.Push(&c.ready, number)
	}
}

// NoteStarted tells a backup's copy of the campaign that a run had started. It and all before it become Restored.
func (c *Campaign) NoteStarted(run Run) {
	c.header.RestoredBelow = max(c.header.RestoredBelow, uint32(run.Number)+1)
}

// Hold notes that some of its runs need a version.
func (c *Campaign) Hold(version uint64) {
	if held := c.header.HeldVersion; held == nil || version < *held {
		c.header.HeldVersion = &version
	}
}

func (c *Campaign) isCancelled(number int32) bool { return uint32(number) < c.header.CancelledBelow }

// retrySuffix and a count follow the id of a run's first try, in those of the others.
const retrySuffix = ".retry"

// splitID returns the id of a run's first try, given that of any, and the count that follows it.
func splitID(id string) (first string, retries uint32) {
	at := strings.LastIndex(id, retrySuffix)
	if at < 0 {
		return id, 0
	}
	count, err := strconv.ParseUint(id[at+len(retrySuffix):], 10, 32)
	if err != nil {
		return id, 0
	}
	return id[:at], uint32(count)
}

// FirstID returns the id of a run's first try, given that of any.
func FirstID(id string) string {
	first, _ := splitID(id)
	return first
}

// NextTry returns the id of the try after one, and the count in it.
func NextTry(id string) (string, uint32) {
	first, retries := splitID(id)
	return first + retrySuffix + strconv.Itoa(int(retries+1)), retries + 1
}

// FirstID returns the id of the first try of the run with a number.
func (c *Campaign) FirstID(number int) string { return c.entries[number].id }

func (c *Campaign) run(number int32) Run {
	at := sort.Search(len(c.batches), func(i int) bool { return c.batches[i].first > number }) - 1
	e := &c.entries[number]
	run := Run{ID: e.id, Number: number, Batch: at, Offset: int(number - c.batches[at].first)}
	run.Restored = uint32(number) < c.header.RestoredBelow
	if e.retries > 0 {
		run.ID += retrySuffix + strconv.Itoa(int(e.retries))
	}
	return run
}

// Find returns the run whose latest try has an id, unless that is known to have ended.
func (c *Campaign) Find(id string) (Run, bool) {
	number, found := c.numbers[id]
	if !found {
		number, found = c.numbers[FirstID(id)]
	}
	if !found || c.entries[number].outcome != unended {
		return Run{}, false
	}
	run := c.run(number)
	return run, run.ID == id
}

func (c *Campaign) isCurrent(run Run) bool {
	return c.entries[run.Number].outcome == unended && c.run(run.Number).ID == run.ID
}

// NextStart hands out the lowest run that may start. Call Ended or Return for it.
func (c *Campaign) NextStart() (Run, bool) {
	parallel := int(c.header.Status.Parallel)
	if c.header.Paused || parallel > 0 && len(c.started) >= parallel {
		return Run{}, false
	}
	for len(c.ready) > 0 {
		number := heap.Pop(&c.ready).(int32)
		if e := &c.entries[number]; e.outcome == unended && !e.taken && !c.isCancelled(number) {
			e.taken, c.started[number] = true, false
			return c.run(number), true
		}
	}
	return Run{}, false
}

// Adopt hands out a run that an earlier scheduler started, as NextStart would, unless it is handed out already.
func (c *Campaign) Adopt(run Run) bool {
	e := &c.entries[run.Number]
	if e.taken {
		return false
	}
	e.taken, c.started[run.Number] = true, true
	return true
}

// NextEnd hands out a run that must get its receipt without starting. Call Ended or Return for it.
func (c *Campaign) NextEnd() (Run, bool) {
	for len(c.doomed) > 0 || c.isCancelled(c.cancelCursor) {
		number := c.cancelCursor
		if len(c.doomed) > 0 {
			number, c.doomed = c.doomed[0], c.doomed[1:]
		} else {
			c.cancelCursor++
		}
		if e := &c.entries[number]; e.outcome == unended && !e.taken {
			e.taken = true
			return c.run(number), true
		}
	}
	return Run{}, false
}

// Ending returns how a run must end if it may never start, and otherwise nil.
func (c *Campaign) Ending(run Run) *api.Receipt {
	if c.isCancelled(run.Number) {
		detail := "It was cancelled. Nothing that it did was kept."
		return &api.Receipt{Outcome: api.Killed, Reason: api.ReasonCancelled, Detail: detail}
	}
	if !c.entries[run.Number].doomed {
		return nil
	}
	for _, number := range c.predecessors[run.Number] {
		if c.entries[number].outcome.failed() {
			detail := fmt.Sprintf(
				"It had to wait for run %s, which failed. `branchyard campaign retry %s --tenant %s` tries both again.",
				c.run(number).ID,
				c.Name(),
				c.header.Status.Tenant,
			)
			return &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonPredecessorFailed, Detail: detail}
		}
	}
	return nil
}

// MayStart reports whether a run that was handed out may still be given to a worker.
func (c *Campaign) MayStart(run Run) bool {
	return !c.header.Paused && !c.isCancelled(run.Number) && c.isCurrent(run)
}

// Return takes back a run that was handed out, and that the cluster has not accepted.
func (c *Campaign) Return(run Run) {
	if c.isCurrent(run) {
		c.entries[run.Number].taken = false
		delete(c.started, run.Number)
		c.offer(run.Number)
	}
}

// Accepted notes that a run which was handed out to start is live.
func (c *Campaign) Accepted(run Run) {
	if _, started := c.started[run.Number]; started && c.isCurrent(run) {
		c.started[run.Number] = true
	}
}

// Ended notes a run's receipt, whether or not it was handed out. It may be repeated, however late.
func (c *Campaign) Ended(run Run, receipt *api.Receipt) {
	if !c.isCurrent(run) {
		return
	}
	e := &c.entries[run.Number]
	e.outcome, e.taken, c.batches[run.Batch].unsaved = outcomeOf(receipt, c.batches[run.Batch].mustCommit), false, true
	delete(c.started, run.Number)
	c.counts[unended]--
	c.counts[e.outcome]++
	if c.isCancelled(run.Number) {
		c.cancelled--
	}
	if e.outcome.failed() {
		c.countFailure(run.ID, receipt)
	}
	for _, number := range c.dependents[run.Number] {
		dependent := &c.entries[number]
		if !e.outcome.failed() {
			dependent.blockers--
		} else if dependent.doomed {
			continue
		}
		dependent.doomed = dependent.doomed || e.outcome.failed()
		if dependent.blockers == 0 || e.outcome.failed() {
			c.offer(number)
		}
	}
}

// numberHeap implements heap.Interface.
type numberHeap []int32

func (h numberHeap) Len() int           { return len(h) }
func (h numberHeap) Less(i, j int) bool { return h[i] < h[j] }
func (h numberHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *numberHeap) Push(number any)   { *h = append(*h, number.(int32)) }

func (h *numberHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
