package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A cause is one reason for added wait.
type cause struct {
	doing string
	// behind is the label of the running attempt at the end of the chain of waits.
	behind string
}

var (
	rerunning  = cause{doing: "rerunning"}
	leaderless = cause{doing: "without a leader"}
)

func (c cause) String() string {
	if c.behind == "" {
		return c.doing
	}
	return c.doing + " behind " + c.behind
}

// A delay says where a run's added wait went, to the nearest second.
type delay struct {
	total  float32
	causes map[cause]float32
}

func (a *agent) blame(c cause) {
	if a.causes == nil {
		a.causes = map[cause]float32{}
	}
	a.causes[c]++
}

// sampleWaits asks the leader who waits for whom, and charges each waiter a second.
func (w *world) sampleWaits() {
	if w.now < w.leaderless {
		for _, a := range w.live {
			if w.now-a.born > a.own {
				a.blame(leaderless)
			}
		}
		return
	}
	w.send(&pb.Request{Call: &pb.Request_Inspect{Inspect: &pb.Inspect{Reservations: true}}}, func(response *pb.Response) {
		next := map[string]string{}
		for _, r := range response.Reservations {
			if len(r.WaitsFor) > 0 {
				next[r.Run] = r.WaitsFor[0]
			}
		}
		for _, r := range response.Reservations {
			if a := w.live[r.Run]; a != nil && next[r.Run] != "" {
				a.blame(cause{doing(a, r), w.endOfChain(r.Run, next)})
			}
		}
	})
}

func doing(a *agent, r *api.Reservation) string {
	switch {
	case r.Parked:
		return "parked"
	case !a.current.over:
		return "waiting for a late key"
	case a.current.start.Attempt == 5:
		return "waiting for the token"
	case len(a.current.mutations) > 0 && a.current.start.Attempt < a.policy.ReserveAfter && len(a.current.served) < manyKeys:
		return "waiting to write"
	}
	return "waiting to reserve"
}

func (w *world) endOfChain(run string, next map[string]string) string {
	const longestChain = 64
	for i := 0; i < longestChain && next[run] != ""; i++ {
		run = next[run]
	}
	if a := w.live[run]; a != nil {
		return label(a.Run)
	}
	return ""
}

// explain names the largest causes of the added wait of a tally's slowest hundredth.
func (t *tally) explain() string {
	const shown = 3
	var all float32
	p99, sums := t.wait(0.99), map[cause]float32{}
	for _, d := range t.delays {
		if d.total < p99 {
			continue
		}
		rest := d.total
		for c, seconds := range d.causes {
			sums[c], rest = sums[c]+seconds, rest-seconds
		}
		sums[rerunning], all = sums[rerunning]+max(rest, 0), all+d.total
	}
	causes := slices.SortedFunc(maps.Keys(sums), func(a, b cause) int {
		return cmp.Or(cmp.Compare(sums[b], sums[a]), cmp.Compare(a.String(), b.String()))
	})
	var parts []string
	for _, c := range causes[:min(len(causes), shown)] {
		if share := 100 * sums[c] / all; share >= 5 {
			parts = append(parts, fmt.Sprintf("%.0f%% %v", share, c))
		}
	}
	return strings.Join(parts, ", ")
}

// leastDelay is the added wait below which no cause is kept.
const leastDelay = time.Second / 4
