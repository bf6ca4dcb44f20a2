// Package rider is a worker's side of the train: it tells the leader what one run changes and what its checks read, and
// waits for the run's turn. See package train. Like lifecycle, it blocks only in its ports.
package rider

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// A running check is reported after a quarter of its age, within these bounds.
	soonestReport, latestReport = 200 * time.Millisecond, 2 * time.Second
	// It has settled once it has read nothing new for this long.
	settledAfter = time.Second
	// These bound the leader's work. A larger set is sampled, so a run may then miss one that it meets.
	mostChanges, mostReads = 128, 1 << 18
)

// ErrTooSoon stops a check that has turned out to meet an earlier one. It runs again at its turn.
var ErrTooSoon = errors.New("the check waits for one that began before it")

// Clock is lifecycle's.
type Clock interface {
	Now() time.Time
	AfterFunc(d time.Duration, f func()) (stop func() bool)
}

// A Rider speaks for one run. A nil Rider stays out of the train, and never waits.
type Rider struct {
	Clock Clock
	// Call takes a Turn to the leader.
	Call func(context.Context, *pb.Turn) (*pb.Response, error)

	mu     sync.Mutex
	number uint32
	// standing is the latest that is known, and is nil outside the train.
	standing *pb.Turn
	onTurn   bool
	// steppedBack is set once a check has been stopped for ErrTooSoon. Only one is, so that the run gets somewhere.
	steppedBack bool
}

// Board has the run ask for turns to check a sealed branch, unless it does so already. command is the last of its checks.
func (r *Rider) Board(sealed *branch.Branch, command []string) {
	if r == nil || r.standing != nil {
		return
	}
	kind, area := xxhash.Sum64String(strings.Join(command, "\x00")), uint64(0)
	stake := branch.StakeOf(sealed)
	for dir := range stake.Dirs {
		area += xxhash.Sum64String(dir)
	}
	r.standing = &pb.Turn{Kind: kind, Area: area, Changes: sample(stake.Changes, mostChanges), Reads: sample(stake.Reads, mostReads)}
}

// Await returns once the run has the turn. If that takes a wait, it first calls stepOut.
func (r *Rider) Await(ctx context.Context, stepOut func()) error {
	if r == nil || r.onTurn {
		return nil
	}
	response, err := r.Call(ctx, r.next(pb.Turn_ASKS))
	if err == nil && response.NotYourTurn {
		stepOut()
		_, err = r.Call(ctx, r.next(pb.Turn_WAITS))
	}
	r.onTurn, r.standing.Lost = err == nil, false
	return err
}

// HasTurn reports whether others may be waiting for the run.
func (r *Rider) HasTurn() bool { return r != nil && r.onTurn }

// Report tells the leader what a check reads, until the result is called. It may call stop, with the error that the result returns.
func (r *Rider) Report(ctx context.Context, check *branch.Branch, stop func(error)) (end func() error) {
	if r == nil {
		return func() error { return nil }
	}
	began := r.Clock.Now()
	grew, reads, ended := began, 0, false
	var stopped error
	var report func()
	report = func() {
		now, read := r.Clock.Now(), sample(branch.StakeOf(check).Reads, mostReads)
		r.mu.Lock()
		if ended {
			r.mu.Unlock()
			return
		}
		if r.standing.Reads = read; len(read) != reads {
			grew, reads = now, len(read)
		}
		turn := r.nextLocked(pb.Turn_CHECKS)
		r.mu.Unlock()
		turn.Settled = now.Sub(grew) >= settledAfter
		response, _ := r.Call(ctx, turn) // the check's own calls meet any error
		r.mu.Lock()
		defer r.mu.Unlock()
		if !ended && response.GetNotYourTurn() && !r.steppedBack {
			stopped, r.steppedBack = ErrTooSoon, true
			stop(stopped)
		} else if !ended {
			r.Clock.AfterFunc(min(max(now.Sub(began)/4, soonestReport), latestReport), report)
		}
	}
	cancel := r.Clock.AfterFunc(soonestReport, report)
	return func() error {
		cancel()
		r.mu.Lock()
		defer r.mu.Unlock()
		ended, r.onTurn = true, r.onTurn && stopped == nil
		return stopped
	}
}

// Passed says that the last check has passed on a branch, which is sealed.
func (r *Rider) Passed(ctx context.Context, check *branch.Branch) {
	if r != nil {
		r.learn(check)
		_, _ = r.Call(ctx, r.next(pb.Turn_PASSED)) // the commit meets any error
	}
}

// Lost ends the turn, because what a check read has changed.
func (r *Rider) Lost(check *branch.Branch) {
	if r != nil {
		r.learn(check)
		r.onTurn, r.standing.Lost = false, true
	}
}

// Leave takes the run out of the train, if it is in.
func (r *Rider) Leave(ctx context.Context) {
	if r != nil && r.standing != nil {
		r.standing = &pb.Turn{}
		_, _ = r.Call(ctx, r.next(pb.Turn_LEAVES)) // or its turn lapses
		r.standing, r.onTurn = nil, false
	}
}

func (r *Rider) learn(check *branch.Branch) {
	stake := branch.StakeOf(check)
	if r.standing.Reads = sample(stake.Reads, mostReads); len(stake.Changes) > 0 {
		r.standing.Changes = sample(stake.Changes, mostChanges)
	}
}

func (r *Rider) next(step pb.Turn_Step) *pb.Turn {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.nextLocked(step)
}

func (r *Rider) nextLocked(step pb.Turn_Step) *pb.Turn {
	r.number++
	turn := r.standing.CloneVT()
	turn.Step, turn.Number = step, r.number
	return turn
}

// sample returns the lowest few of some keys' short forms, in order.
func sample(all []keys.Key, most int) []uint32 {
	short := make([]uint32, len(all))
	for i, key := range all {
		short[i] = keys.Short(key)
	}
	slices.Sort(short)
	short = slices.Compact(short)
	return short[:min(len(short), most)]
}
