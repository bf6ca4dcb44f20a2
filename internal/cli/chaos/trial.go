package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
	"github.com/branchyard/branchyard/internal/local"
)

// calm separates the effects of one fault from the next.
const calm = time.Second

// trial is a cluster under load and faults.
type trial struct {
	ctx      context.Context
	cluster  *local.Cluster
	network  *network
	gates    syncGates
	client   *client.Client
	progress io.Writer
	start    time.Time

	// newestSentUs is when the newest run to have committed was sent.
	newestSentUs atomic.Int64
	injector     *inject.Injector
}

func (t *trial) now() time.Duration { return time.Since(t.start) }

func (t *trial) sleep(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-t.ctx.Done():
		return context.Cause(t.ctx)
	}
}

// awaitCommit waits for the commit of a run that was sent after a time.
func (t *trial) awaitCommit(after time.Duration) error {
	return inject.Await(t.ctx, func() (string, error) {
		if t.newestSentUs.Load() <= after.Microseconds() {
			return "nothing commits", nil
		}
		return "", nil
	})
}

// strike takes some faults from their start until the cluster is whole again.
func (t *trial) strike(faults []*Fault) (err error) {
	var hold time.Duration
	for _, f := range faults {
		f.Nodes, f.StartedS = t.choose(f, t.injector.Leader), t.now().Seconds()
		fmt.Fprintf(t.progress, "%.0fs: %s %s\n", f.StartedS, f.Kind, strings.Join(f.Nodes, " "))
		f.blow = &inject.Blow{Fault: f.action.name, Nodes: f.Nodes, Outage: f.target == everyone, Random: f.random}
		err = errors.Join(err, t.injector.Strike(f.blow, f.action.Action))
		f.Detail, hold = f.blow.Detail, max(hold, f.hold())
	}
	injected := t.now()
	if err == nil {
		err = t.sleep(hold)
	}
	if err == nil && faults[0].target != everyone {
		err = t.awaitCommit(injected) // The majority must go on while the faults last.
	}
	for _, f := range faults {
		f.HealedS = t.now().Seconds()
		err = errors.Join(err, t.injector.Mend(f.blow))
	}
	if err == nil {
		err = t.settle()
	}
	for _, f := range faults {
		f.SettledS = t.now().Seconds()
	}
	if err != nil {
		return err
	}
	return t.sleep(calm)
}

// settle waits until runs commit, every node serves, and every replica holds those commits.
func (t *trial) settle() error {
	if err := t.awaitCommit(t.now()); err != nil {
		return err
	}
	return t.injector.Settle(t.ctx)
}

// allowances tells the judge of shares about the faults that the promise allows for.
func (t *trial) allowances(faults []*Fault, records []*checker.Record) (allowed []fairness.Fault) {
	for _, f := range faults {
		allowed = append(allowed, f.blow.Allowances(t.start, func(yield func(time.Time) bool) {
			for _, r := range records {
				if r.Outcome == api.Committed && !yield(t.start.Add(time.Duration(r.EndedUs)*time.Microsecond)) {
					return
				}
			}
		})...)
	}
	return allowed
}
