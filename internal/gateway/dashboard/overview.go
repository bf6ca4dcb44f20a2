package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

const (
	// Run times and conflicts come from the runs that ended within recentSpan, or from the newest recentRuns of them.
	recentSpan, recentRuns = 5 * time.Minute, 1000
	rowsShown              = 8
)

// An overview has parts that are known or unknown each by itself, since an outage takes only some.
type overview struct {
	Status        *api.Status
	Nodes         []nodeRow
	HiddenWorkers int
	NotUp         int
	LiveRuns      uint32

	Figures      part[*figures]
	Recent       part[*recent]
	Reservations part[[]*api.Reservation]
	Links        runLinks

	MoreReservations bool
}

type part[T any] struct {
	Value   T
	Problem string
}

func (p *part[T]) set(value T, err error) { p.Value, p.Problem = value, problem(err) }

type recent struct {
	Span        time.Duration
	Median, P99 time.Duration
	Contended   []contention
	// MorePaths have conflicts too, and come after these. Earlier and Later link to other pages of them.
	MorePaths      int
	Earlier, Later string
	// MoreQueued says that there may be more than Queued.
	Queued     int
	MoreQueued bool
	Live       []*api.LiveRun
	Ended      []*api.Receipt
}

type contention struct {
	Path      string
	Conflicts []*api.Conflict
	losers    []*api.Receipt // of each conflict; nil while the run is live
	Advice    advice
}

type nodeRow struct {
	*api.NodeStatus
	Shards int
	Lag    uint64
	// Unheard says that not even a last lag is known.
	Unheard bool
}

// QueuedRuns says how many runs wait for their turn.
func (r *recent) QueuedRuns() string {
	if r.MoreQueued {
		return fmt.Sprint(r.Queued, " or more")
	}
	return fmt.Sprint(r.Queued)
}

// Reports says whether the node's lag is known.
func (n nodeRow) Reports() bool { return n.State != "down" && n.State != "unknown" }

func overviewOf(r *http.Request, v *viewer, caller *api.Caller) (any, error) {
	status, err := v.cluster.Status(r.Context())
	if err != nil {
		return nil, err
	}
	page := &overview{Status: status}
	page.addNodes()
	if status.Note != "" { // no leader answers, so the rest would only wait
		page.Figures.set(nil, client.ErrUnavailable)
		page.Recent.set(nil, client.ErrUnavailable)
		page.Reservations.set(nil, client.ErrUnavailable)
		return page, nil
	}
	for _, tenant := range status.Tenants {
		page.LiveRuns += tenant.LiveRuns
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	skipped, _ := strconv.ParseUint(r.FormValue("skip"), 10, 20) // anything else is the first page
	var parts sync.WaitGroup
	parts.Go(func() { page.Figures.set(figuresOf(v.cluster.Activity(ctx))) })
	parts.Go(func() { page.Recent.set(recentOf(ctx, v, int(skipped))) })
	parts.Go(func() {
		reservations, err := v.cluster.Reservations(ctx)
		if errors.Is(err, client.ErrIncomplete) { // the page shows fewer still
			err = nil
		}
		reservations = slices.DeleteFunc(reservations, func(r *api.Reservation) bool { return !caller.Operator && r.Tenant != caller.Tenant })
		page.Reservations.set(first(reservations), err)
		page.MoreReservations = len(reservations) > rowsShown
		var awaited []string
		for _, reservation := range page.Reservations.Value {
			awaited = append(awaited, reservation.WaitsFor...)
		}
		page.Links = findRuns(ctx, v.cluster, awaited)
	})
	parts.Wait()
	return page, nil
}

func recentOf(ctx context.Context, v *viewer, skipped int) (*recent, error) {
	since := time.Now().Add(-recentSpan).UnixNano()
	runs, err := v.cluster.RunsPage(ctx, &api.ListRunsRequest{Limit: recentRuns, SinceUnixNs: since, StartedOnly: true})
	if err != nil {
		return nil, err
	}
	paths := contended(runs)
	skipped = min(skipped, max(len(paths)-1, 0)/rowsShown*rowsShown)
	paths = paths[skipped:]
	r := &recent{Span: recentSpan, Contended: first(paths), Queued: len(runs.Queued), Live: runs.Live[:min(len(runs.Live), rowsShown/2)]}
	r.MorePaths, r.MoreQueued = len(paths)-len(r.Contended), runs.QueuedOmitted || r.Queued >= recentRuns
	if skipped > 0 {
		r.Earlier = fmt.Sprintf("/?skip=%d#contended", max(skipped-rowsShown, 0))
	}
	if r.MorePaths > 0 {
		r.Later = fmt.Sprintf("/?skip=%d#contended", skipped+rowsShown)
	}
	r.Ended = runs.Ended[:min(len(runs.Ended), rowsShown-len(r.Live))]
	if runs.Next != "" {
		r.Span = max(0, time.Since(time.Unix(0, runs.ReachedUnixNs)))
	}
	var times []time.Duration
	for _, receipt := range runs.Ended {
		times = append(times, time.Duration(receipt.EndedUnixNs-receipt.AcceptedUnixNs))
	}
	if slices.Sort(times); len(times) > 0 {
		r.Median, r.P99 = times[len(times)/2], times[len(times)*99/100]
	}
	v.adviser.advise(ctx, r.Contended)
	return r, nil
}

func first[T any](rows []T) []T { return rows[:min(len(rows), rowsShown)] }

// contended returns the paths that lost attempts, the most first.
func contended(runs *api.RunList) []contention {
	byPath := map[string]contention{}
	tally := func(conflicts []*api.Conflict, loser *api.Receipt) {
		for _, conflict := range conflicts {
			c := byPath[conflict.Path]
			byPath[conflict.Path] = contention{Path: conflict.Path, Conflicts: append(c.Conflicts, conflict), losers: append(c.losers, loser)}
		}
	}
	for _, receipt := range runs.Ended {
		tally(receipt.Conflicts, receipt)
	}
	for _, run := range runs.Live {
		tally(run.Conflicts, nil)
	}
	return slices.SortedFunc(maps.Values(byPath), func(a, b contention) int {
		return cmp.Or(len(b.Conflicts)-len(a.Conflicts), cmp.Compare(a.Path, b.Path))
	})
}

// StuckShards counts the shards on which nothing can be staged.
func (o *overview) StuckShards() (count int) {
	lost := map[string]bool{}
	for _, node := range o.Status.Nodes {
		lost[node.Name] = node.State == "down" || node.State == "stalled"
	}
	for _, shard := range o.Status.Shards {
		margin := 0
		for _, replica := range shard.Replicas {
			if replica.State == "serving" && lost[replica.Node] {
				margin--
			} else if replica.State == "serving" {
				margin++
			}
		}
		if margin <= 0 {
			count++
		}
	}
	return count
}

// addNodes leaves out healthy workers past the first few, since there may be a thousand.
func (o *overview) addNodes() {
	workers := 0
	for _, node := range o.Status.Nodes {
		if node.State != "up" {
			o.NotUp++
		} else if node.Role == "worker" {
			if workers++; workers > rowsShown {
				o.HiddenWorkers++
				continue
			}
		}
		row := nodeRow{NodeStatus: node}
		for _, shard := range o.Status.Shards {
			for _, replica := range shard.Replicas {
				if replica.Node == node.Name {
					row.Shards, row.Lag, row.Unheard = row.Shards+1, max(row.Lag, replica.Lag), replica.LagUnknown
				}
			}
		}
		o.Nodes = append(o.Nodes, row)
	}
}
