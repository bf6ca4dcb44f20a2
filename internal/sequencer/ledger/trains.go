package ledger

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/sequencer/train"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// idleTrain is how long a train with no runs keeps what it knows of its tenant's checks.
const idleTrain = 24 * time.Hour

// trains has each tenant's train, and the calls that wait for a turn. No commit's validity depends on the plan.
type trains struct {
	*term
	all     []*tenantTrain // in a fixed order
	byOwner map[trainOwner]*tenantTrain
	waiting map[uint64]*call // by serial
	held    []*call          // those calls, soonest due first
	holders []uint64         // the waiters that have reservations
	// landing is set while a batch does, so that nobody is sent a version within it.
	landing bool
}

// The operator's runs have a train of their own, since the tenant does not see them.
type trainOwner struct {
	tenant    string
	operators bool
}

type tenantTrain struct {
	train.Train
	owner    trainOwner
	heard    time.Duration
	standing offerBook
}

func newTrains(t *term) *trains {
	return &trains{term: t, byOwner: map[trainOwner]*tenantTrain{}, waiting: map[uint64]*call{}}
}

// of returns nil if the run's tenant has no train.
func (ts *trains) of(r *run) *tenantTrain { return ts.byOwner[trainOwner{r.Tenant, r.Operators}] }

func (ts *trains) hear(r *run, c *call, turn *pb.Turn) {
	number := uint64(r.LastMove)<<32 | uint64(turn.Number)
	if number < r.turnHeard {
		ts.answer(c, &pb.Response{})
		return
	}
	t := ts.of(r)
	if t == nil {
		t = &tenantTrain{owner: trainOwner{r.Tenant, r.Operators}}
		t.Try = func(under []*pb.Cargo) func(uint64) bool { return ts.newTrial(t).assume(under).accepts }
		ts.all, ts.byOwner[t.owner] = append(ts.all, t), t
	}
	ts.release(r.Serial, &pb.Response{Status: pb.Response_WAITING})
	r.turnHeard, t.heard = number, ts.clock
	if again := t.standing.take(ts.term, r, turn); again != nil {
		ts.answer(c, again)
		return
	}
	t.Most = int(r.tenant.CheckBatch)
	t.Hear(ts.clock, r.Serial, turn)
	if ts.state.nodes[r.Node].GetStopping() { // a call that waits is soon heard again
		t.Hurry(ts.clock, r.Serial)
	}
	holds := r.owner.Count() > 0
	if holds && ts.isPressed(r) && (turn.Step == pb.Turn_ASKS || turn.Step == pb.Turn_WAITS) {
		t.Admit(ts.clock, r.Serial)
	}
	response := ts.tell(t, r.Serial)
	if holds && turn.Step == pb.Turn_CHECKS { // others may be waiting for it
		response.NotYourTurn = false
	}
	if turn.Step == pb.Turn_WAITS {
		r.since = ts.state.swept // the wait uses none of its time
	}
	if turn.Step != pb.Turn_WAITS || endsWait(response) {
		ts.answer(c, response)
	} else {
		ts.waiting[r.Serial] = c
		if ts.holdCall(&ts.held, c); holds && !slices.Contains(ts.holders, r.Serial) {
			ts.holders = append(ts.holders, r.Serial)
		}
	}
	ts.wake(t)
}

// tell returns the train's answer, with any changes in it as they would land on the head.
func (ts *trains) tell(t *tenantTrain, serial uint64) *pb.Response {
	response := t.Answer(ts.clock, serial)
	if endsWait(response) {
		t.standing.drop(serial)
	}
	if response.Ahead != nil {
		ts.newTrial(t).rebaseAhead(response.Ahead)
	}
	return response
}

func endsWait(response *pb.Response) bool { return !response.NotYourTurn || response.Ahead != nil }

// isPressed reports whether a run that has reservations must not wait for its turn. It has the token, or it keeps
// another tenant waiting, or a run that it may itself be waiting for.
func (ts *trains) isPressed(r *run) bool {
	if r.began.GetToken() {
		return true
	}
	for _, owner := range r.owner.Dependents() {
		waiter := ts.state.runs.logged(owner.Serial)
		if place, _, _ := ts.of(r).Place(waiter.Serial); place > 0 || waiter.tenant != r.tenant {
			return true
		}
	}
	return false
}

// leave is told of each run that ends.
func (ts *trains) leave(r *run, receipt *api.Receipt) {
	if r.turnHeard == 0 {
		return
	}
	ts.release(r.Serial, &pb.Response{Status: pb.Response_ENDED, Receipt: receipt})
	if t := ts.of(r); t != nil {
		t.standing.drop(r.Serial)
		t.Leave(ts.clock, r.Serial, receipt.Outcome == api.Committed)
		ts.wake(t)
	}
}

func (ts *trains) wake(t *tenantTrain) {
	if ts.landing {
		return
	}
	for woken := t.Woken(); len(woken) > 0; woken = append(woken[1:], t.Woken()...) {
		if c := ts.waiting[woken[0]]; c == nil || c.reply == nil {
			continue
		}
		if response := ts.tell(t, woken[0]); endsWait(response) {
			ts.release(woken[0], response)
		}
	}
}

// release answers the call in which a run waits, if there is one.
func (ts *trains) release(serial uint64, response *pb.Response) {
	if c := ts.waiting[serial]; c != nil {
		delete(ts.waiting, serial)
		ts.answer(c, response)
	}
}

func (ts *trains) tick() {
	ts.held = ts.sendBack(ts.held, askAgainAtOnce)
	ts.holders = slices.DeleteFunc(ts.holders, func(serial uint64) bool {
		if ts.waiting[serial] == nil || ts.isGone(serial) {
			return true
		}
		if r := ts.state.runs.logged(serial); ts.isPressed(r) {
			ts.of(r).Admit(ts.clock, serial)
		}
		return false
	})
	ts.all = slices.DeleteFunc(ts.all, func(t *tenantTrain) bool {
		t.standing.dropGone(ts.isGone)
		t.Tick(ts.clock, ts.isGone)
		ts.wake(t)
		idle := t.Empty() && ts.clock-t.heard > idleTrain
		if idle {
			delete(ts.byOwner, t.owner)
		}
		return idle
	})
}

// isGone reports whether a run has lost its worker, or goes on under another serial.
func (ts *trains) isGone(serial uint64) bool {
	r := ts.state.runs.bySerial(serial)
	return r == nil || r.orphaned
}

// describe is the function of that name, with the run's place in its train.
func (ts *trains) describe(r *run) *api.LiveRun {
	live := describe(r)
	if t := ts.of(r); t != nil && r.turnHeard > 0 && !r.orphaned {
		place, waitsFor, checking := t.Place(r.Serial)
		if live.Place = uint32(place); place > 0 && !checking {
			live.State = "waiting"
		}
		if waitsFor != 0 && !ts.isGone(waitsFor) {
			live.WaitsFor = ts.state.runs.logged(waitsFor).Run
		}
	}
	return live
}
