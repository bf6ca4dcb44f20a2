package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/bench/trace"
)

// How the tool knows its own data.
//
// A marker in the workspace would be seen by a trace that lists the root. So the marks are in the
// history: every commit that the tool causes has commitMessage, and its policy starts with
// policyMark. Each load begins a numbered session and ends with a run whose id holds that number.
// Everything before that run was checked then, so only the commits since need a look.
const (
	commitMessage = "bench"
	policyMark    = "# Set by branchyard bench.\n"
	logPage       = 1000
)

// ErrForeignData means that a cluster holds something that a benchmark would destroy.
var ErrForeignData = errors.New("the cluster holds data that bench did not put there")

// session is one load of a trace.
type session struct {
	number int
	// base is the version at which the load ended.
	base uint64
}

func loadID(number int) string { return "bench-load-" + strconv.Itoa(number) }

var plainID = lazy.Regexp(`^\w[\w.-]{0,199}$`)

// runID is a run's id in the cluster, where no id can be used twice. The first session keeps the trace's own.
func (s session) runID(run *trace.Run) string {
	id := run.ID
	if !plainID().MatchString(id) {
		id = "bench-run-at-" + strconv.FormatInt(run.Ref, 10)
	}
	if s.number == 1 {
		return id
	}
	return "bench" + strconv.Itoa(s.number) + "." + id
}

// lastSession returns the zero session for a cluster that was never loaded.
func lastSession(ctx context.Context, c *client.Client) (session, error) {
	var last session
	for number := 1; ; number++ {
		state, err := c.GetRun(ctx, loadID(number), true)
		if errors.Is(err, client.ErrNotFound) {
			return last, nil
		}
		if err != nil {
			return last, err
		}
		if last.number = number; state.Receipt.Outcome == api.Committed {
			last.base = state.Receipt.Version
		}
	}
}

// checkOwnership refuses a cluster that is in use, or that anyone else has changed since a version.
func checkOwnership(ctx context.Context, c *client.Client, since uint64) error {
	runs, err := c.Runs(ctx, &api.ListRunsRequest{LiveOnly: true, Limit: 1})
	if err != nil {
		return err
	}
	if len(runs.Live) > 0 {
		return fmt.Errorf("the cluster is in use: run %q is live; wait for it, or end it with `branchyard kill`", runs.Live[0].Id)
	}
	policy, err := c.Policy(ctx)
	if err != nil {
		return err
	}
	if policy.Text != "" && !strings.HasPrefix(policy.Text, policyMark) {
		return fmt.Errorf("%w: a merge policy", ErrForeignData)
	}
	head, err := c.Head(ctx)
	if err != nil {
		return err
	}
	pages, ctx := errgroup.WithContext(ctx)
	pages.SetLimit(8)
	for newest := head; newest > since && ctx.Err() == nil; newest -= min(logPage, newest) {
		pages.Go(func() error {
			commits, err := c.Log(ctx, "", &newest, int(min(logPage, newest-since)))
			if i := slices.IndexFunc(commits, isForeign); i >= 0 {
				return fmt.Errorf("%w: version %d, by run %q", ErrForeignData, commits[i].Version, commits[i].Run)
			}
			return err
		})
	}
	return pages.Wait()
}

func isForeign(commit *api.Commit) bool {
	changesData := slices.ContainsFunc(commit.Changes, func(change *api.Change) bool { return change.Kind != "policy" })
	return commit.Message != commitMessage && (changesData || commit.ChangesOmitted)
}
