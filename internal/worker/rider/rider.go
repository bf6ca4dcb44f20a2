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

	"github.com/branchyard/branchyard/internal/worker/blame"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/searchers"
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
	// Nobody checks ahead on a change that is larger than this.
	cargoBytes = 256 << 10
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
	// Irreplaceable is as in pb.Turn.
	Irreplaceable bool

	mu     sync.Mutex
	number uint32
	// standing is the latest that is known, and is nil outside the train.
	standing *pb.Turn
	onTurn   bool
	// ahead is what the run has been told to check with, and isAhead says that it has been since it asked.
	ahead   *pb.Ahead
	isAhead bool
	// searches has those of the passengers in ahead.
	searches *searchers.Batch
	// cargo has the changes of sealed, unless they are too large.
	sealed *branch.Effects
	cargo  *pb.Cargo
	// unstaged says that the leader no longer takes the word of the stores that have its last offer.
	unstaged bool
	// steppedBack is set once a check has been stopped for ErrTooSoon. Only one at its turn is, so that the run gets somewhere.
	steppedBack bool
}

// Board has the run ask for turns to check a sealed branch with some commands, unless it does so already.
// Only a single check is ever made ahead, or shared.
func (r *Rider) Board(sealed *branch.Branch, effects *branch.Effects, commands int, last []string, mayShare bool) {
	if r == nil {
		return
	}
	if r.standing == nil {
		kind, area := xxhash.Sum64String(strings.Join(last, "\x00")), uint64(0)
		stake := branch.StakeOf(sealed)
		for dir := range stake.Dirs {
			area += xxhash.Sum64String(dir)
		}
		r.standing = &pb.Turn{Kind: kind, Area: area, GoesAhead: commands == 1, Changes: sample(stake.Changes, mostChanges), Reads: sample(stake.Reads, mostReads)}
	}
	if r.sealed != effects {
		r.sealed = effects
		r.cargo, _ = branch.CargoOf(sealed, cargoBytes) // without that, the others wait
	}
	r.standing.Shares = mayShare && r.cargo != nil && r.standing.GoesAhead
}

// Await returns once the run has the turn, has something for Ahead, or must make its offer again.
// If that may take a wait, it first calls stepOut.
func (r *Rider) Await(ctx context.Context, offer func(stageAgain bool) (*pb.Submit, error), stepOut func()) error {
	if r == nil || r.onTurn {
		return nil
	}
	response, err := &pb.Response{NotYourTurn: true}, error(nil)
	if !r.isAhead { // or it has a place already
		response, err = r.Call(ctx, r.asking(pb.Turn_ASKS))
	}
	if err == nil && response.NotYourTurn && response.Ahead == nil {
		turn := r.asking(pb.Turn_WAITS)
		if turn.Shares {
			if turn.Offer, err = offer(r.unstaged); err != nil {
				return err
			}
			turn.Cargo = r.cargo
		}
		stepOut()
		response, err = r.Call(ctx, turn)
	}
	if r.unstaged = response.GetStatus() == pb.Response_STAGE_AGAIN; err != nil || response.Status != pb.Response_OK {
		return err
	}
	r.ahead, r.isAhead = response.Ahead, response.Ahead != nil
	r.onTurn, r.standing.Lost, r.standing.Early = !response.NotYourTurn, false, pb.Turn_NONE
	r.standing.Named, r.standing.Near = nil, nil
	return nil
}

// asking returns a Turn that may be answered with a check to make, for which the leader rebases the run's edits.
func (r *Rider) asking(step pb.Turn_Step) *pb.Turn {
	turn := r.next(step)
	if turn.GoesAhead {
		turn.Cargo = pb.EditsOf(&pb.Cargo{Mutations: r.sealed.Mutations})
	}
	return turn
}

// Ahead returns the others' changes that the run has been told to check with, until Ended.
func (r *Rider) Ahead() *pb.Ahead {
	if r == nil {
		return nil
	}
	return r.ahead
}

// Load comes before a check, and lets others check on top of the run's changes.
// missed says that a check which it made ahead was of no use.
func (r *Rider) Load(ctx context.Context, missed bool) {
	if r != nil {
		turn := r.next(pb.Turn_CHECKS)
		turn.Cargo, turn.Missed = r.cargo, missed
		_, _ = r.Call(ctx, turn) // the check's own calls meet any error
	}
}

// Ended says what came of a check with others' changes, and what it printed if it failed. Its branch is nil if it never began.
func (r *Rider) Ended(check *branch.Branch, result pb.Turn_Early, output string) {
	if result == pb.Turn_WENT_BADLY && len(r.ahead.GetPassengers()) > 0 {
		own := []*pb.Cargo{{Mutations: r.sealed.Mutations}}
		r.standing.Named, r.standing.Near = blame.Of(output, slices.Concat(r.ahead.Cargoes, own, r.ahead.Passengers))
	}
	if check != nil {
		r.learn(check)
	}
	r.ahead, r.searches, r.onTurn, r.standing.Early = nil, nil, false, result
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
		if !ended && response.GetNotYourTurn() && (r.isAhead || !r.steppedBack) {
			stopped, r.steppedBack = ErrTooSoon, r.steppedBack || !r.isAhead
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
func (r *Rider) Passed(ctx context.Context, check *branch.Branch, replayable bool) {
	if r != nil {
		r.learn(check)
		turn := r.next(pb.Turn_PASSED)
		turn.Replayable = replayable
		_, _ = r.Call(ctx, turn) // the commit meets any error
	}
}

// Lost ends the turn, because what a check read has changed.
func (r *Rider) Lost(check *branch.Branch) {
	if r != nil {
		r.learn(check)
		r.onTurn, r.standing.Lost, r.standing.GoesAhead, r.standing.Shares = false, true, false, false
	}
}

// Leave takes the run out of the train, if it is in.
func (r *Rider) Leave(ctx context.Context) {
	if r != nil && r.standing != nil {
		r.standing = &pb.Turn{}
		_, _ = r.Call(ctx, r.next(pb.Turn_LEAVES)) // or its turn lapses
		r.standing, r.onTurn, r.ahead, r.isAhead, r.sealed, r.cargo, r.searches = nil, false, nil, false, nil, nil, nil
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
	turn.Step, turn.Number, turn.Irreplaceable = step, r.number, r.Irreplaceable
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
