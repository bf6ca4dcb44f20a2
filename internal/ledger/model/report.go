package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/checker"
)

const (
	quarters = 4
	// slowCommit is the commit latency that the benchmark allows at p99.
	slowCommit = 100 * time.Millisecond
)

type tally struct {
	runs, landed, aborted int
	waits                 []float32 // added wait in seconds, infinite for a run that did not land
}

type report struct {
	classes            [classes]tally
	late               tally // for how long the lightest tenants' wide runs were overdue during the flood, as the checker counts it
	attempts, parked   int
	killed, breaches   int
	maxAborts          uint32
	tokenRuns          int
	seconds, tokenBusy int
	backlog, samples   [quarters]int // long and wide runs that are live, summed over each quarter's samples
	live               [quarters]int
	collapsedAt        time.Duration
	leaderBytes        uint64
	lastKill           string
	levelled, refused  int
	began              time.Duration
	history            checker.History
	verdict            *checker.Verdict
}

// count notes a run's receipt, or that it has none.
func (r *report) count(a *agent, receipt *api.Receipt) {
	if r.record(a, receipt); a.tenant == floodTenant {
		return
	}
	if receipt.GetLevelledUs() > 0 {
		r.levelled++
	}
	t, wait := &r.classes[a.class], float32(math.Inf(1))
	t.runs++
	if receipt.GetOutcome() == api.Committed {
		t.landed++
		wait = float32((a.now - a.born - a.think).Seconds())
	}
	t.waits = append(t.waits, wait)
	due, end := a.born+a.think*time.Duration(receipt.GetAttempts()), r.began+a.duration
	if a.class == wide && a.weights[a.tenant] == 1 && due > r.began+a.floodFrom && due < end {
		r.late.waits = append(r.late.waits, float32(max(min(a.now, end)-due, 0).Seconds()))
	}
	t.aborted += int(min(1, receipt.GetConflictAborts()))
	r.attempts += int(receipt.GetAttempts())
	r.maxAborts = max(r.maxAborts, receipt.GetConflictAborts())
	if time.Duration(receipt.GetParkedUs())*time.Microsecond > slowCommit {
		r.parked++
	}
	if receipt.GetOutcome() == api.Killed {
		r.killed++
		r.lastKill = fmt.Sprintf("after %v: %s", a.now.Round(time.Second), receipt.Detail)
	}
	if a.start.GetToken() {
		r.tokenRuns++
	}
}

func (r *report) refuse(a *agent) {
	r.refused++
	r.record(a, &api.Receipt{Outcome: checker.Refused})
}

// record keeps what a client would, if shares are to be judged.
func (r *report) record(a *agent, receipt *api.Receipt) {
	if !a.shares {
		return
	}
	r.history.Records = append(r.history.Records, &checker.Record{
		Tenant: a.tenant, ArrivalUs: (a.born - r.began).Microseconds(), EndedUs: (a.now - r.began).Microseconds(), OwnUs: a.think.Microseconds(),
		Doomed: a.class == failing, Outcome: receipt.GetOutcome(), Attempts: receipt.GetAttempts(), ConflictAborts: receipt.GetConflictAborts(), Cost: receipt.GetCost(),
	})
}

func (r *report) judge(w *world) {
	r.history.DurationUs, r.verdict = w.duration.Microseconds(), &checker.Verdict{Counts: map[string]int{}}
	checker.CheckFairness(w.tenants, &r.history, r.verdict)
}

func (r *report) printShares(out io.Writer) {
	fmt.Fprintf(out, "refused %d; %v\n", r.refused, r.verdict.Fairness)
	slices.Sort(r.late.waits)
	fmt.Fprintf(out, "%d wide runs of tenants of weight 1 were late by p50 %.1f s, p90 %.1f s, max %.1f s\n",
		len(r.late.waits), r.late.wait(0.5), r.late.wait(0.9), r.late.wait(1))
}

func (r *report) sample(w *world, quarter int) {
	r.seconds++
	r.samples[quarter]++
	r.live[quarter] += len(w.live)
	if w.token != 0 {
		r.tokenBusy++
	}
	for _, a := range w.live {
		if a.class == long || a.class == wide {
			r.backlog[quarter]++
		}
	}
}

// sum returns the tally of several classes together.
func (r *report) sum(of ...class) (total tally) {
	for _, c := range of {
		t := r.classes[c]
		total = tally{total.runs + t.runs, total.landed + t.landed, total.aborted + t.aborted, append(total.waits, t.waits...)}
	}
	slices.Sort(total.waits)
	return total
}

// valid returns the tally of all runs that ought to commit.
func (r *report) valid() tally { return r.sum(ordinary, appending, locking, long, wide) }

func (t tally) wait(quantile float64) float32 {
	if len(t.waits) == 0 {
		return 0
	}
	return t.waits[int(quantile*float64(len(t.waits)-1))]
}

func percent(part, whole int) float64 { return 100 * float64(part) / float64(max(whole, 1)) }

func (r *report) print(out io.Writer) {
	all, plain, hot := r.valid(), r.sum(ordinary), r.sum(appending, locking)
	if r.collapsedAt > 0 {
		fmt.Fprintf(out, "COLLAPSED after %v\n", r.collapsedAt.Round(time.Second))
	}
	fmt.Fprintf(out, "landed %d of %d, killed %d, worst aborts %d, attempts per commit %.3f, breaches %d\n",
		all.landed, all.runs, r.killed, r.maxAborts, float64(r.attempts)/float64(all.landed), r.breaches)
	fmt.Fprintf(out, "added wait p50 %.3f s, p99 %.1f s, p99.9 %.0f s, max %.0f s; commits parked %.2f%%, levelled %.2f%%\n",
		all.wait(0.5), all.wait(0.99), all.wait(0.999), all.wait(1), percent(r.parked, all.landed), percent(r.levelled, all.landed))
	fmt.Fprintf(out, "aborted at least once: ordinary %.1f%%, hot %.1f%%; token busy %.1f%%, for %d runs\n",
		percent(plain.aborted, plain.runs), percent(hot.aborted, hot.runs), percent(r.tokenBusy, r.seconds), r.tokenRuns)
	for i, t := range []tally{r.sum(long), r.sum(wide)} {
		fmt.Fprintf(out, "%s landed %d of %d, added wait p50 %.0f s, p90 %.0f s, max %.0f s\n",
			[]string{"long", "wide"}[i], t.landed, t.runs, t.wait(0.5), t.wait(0.9), t.wait(1))
	}
	fmt.Fprint(out, "mean live runs (long and wide) by quarter:")
	for i, samples := range r.samples {
		fmt.Fprintf(out, " %d (%d)", r.live[i]/max(samples, 1), r.backlog[i]/max(samples, 1))
	}
	fmt.Fprintln(out)
	if r.verdict != nil {
		r.printShares(out)
	}
	if r.killed > 0 {
		fmt.Fprintln(out, "the last kill came", r.lastKill)
	}
	if r.leaderBytes > 0 {
		fmt.Fprintf(out, "the leader holds %d MiB\n", r.leaderBytes>>20)
	}
}
