package main

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/limits"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/reserve"
)

const (
	checkPeriod = time.Second
	// fileTime is how long it takes to read and rewrite one file, and filesPerCheck take as long as a check stays fresh.
	fileTime      = time.Millisecond
	filesPerCheck = 250
)

// An agent is one run and its worker. Each method is a stage of an attempt, and schedules the next.
type agent struct {
	*world
	script
	id        string
	born      time.Duration
	attempt   *pb.Attempt
	start     *pb.Start
	fork      uint64
	served    []keys.Key
	footprint pb.Footprint // of all attempts
	held      map[keys.Key]bool
	deferred  bool          // it has yet to ask for its footprint
	doomed    bool          // it goes on only to show what it touches
	thought   time.Duration // when the thinking ends
}

// call sends a request until it has a final answer. It handles the run's end and its conflicts itself.
func (a *agent) call(request *pb.Request, then func(*pb.Response)) {
	request.Tenant, request.Attempt = a.tenant, a.attempt
	a.send(request, func(response *pb.Response) {
		switch status := response.Status; {
		case status == pb.Response_ENDED:
		case status == pb.Response_WAITING || status == pb.Response_NOT_LEADER:
			a.call(request, then)
		case status == pb.Response_OK || status == pb.Response_CONFLICT && request.GetCheck() != nil:
			then(response)
		case status == pb.Response_CONFLICT:
			a.lose(response.Stale)
		default:
			panic(fmt.Sprintf("run %s sent %v and got %v", a.id, request, response))
		}
	})
}

func (a *agent) accept() {
	accept := &pb.Accept{Run: a.id, Node: workerName, Incarnation: incarnation, AbsentAtIndex: a.index, PlainRetry: a.plain}
	a.call(&pb.Request{Call: &pb.Request_Accept{Accept: accept}}, a.begin)
}

func (a *agent) repairs() bool { return a.repair > 0 && a.start.Attempt > 1 }

func (a *agent) begin(response *pb.Response) {
	a.start, a.fork, a.served, a.held, a.doomed = response.Start, response.Head, nil, nil, false
	a.attempt = &pb.Attempt{Run: a.id, Serial: a.start.Serial, Number: a.start.Attempt, Incarnation: incarnation}
	if a.start.Reserving {
		a.held = map[keys.Key]bool{}
		if a.deferred = a.start.Defers; !a.deferred {
			a.noteHeld(&a.footprint)
		}
	}
	think := a.think
	if a.repairs() {
		think = time.Duration(a.repair * float64(think))
	} else if a.start.Attempt > 1 {
		a.redrawPaths(&a.script)
	}
	a.serve(a.earlyKeys(&a.script), func() {
		a.thought = a.now + think
		a.ponder()
	})
}

// serve gives the agent keys, which a reserving attempt must hold first. A worker cannot tell
// which of them the agent will change, so it holds them shared.
func (a *agent) serve(read []keys.Key, then func()) {
	if a.served == nil {
		a.served = read
	} else {
		a.served = append(a.served, read...)
	}
	if a.start.Reserving {
		a.reserve(slices.Clone(read), then)
	} else {
		then()
	}
}

func (a *agent) reserve(read []keys.Key, then func()) {
	if read = slices.DeleteFunc(read, func(key keys.Key) bool { return a.held[key] }); len(read) == 0 {
		then()
		return
	}
	wanted := &pb.Footprint{Reads: read}
	if a.oneAtATime {
		wanted.Reads = read[:1]
	}
	if a.deferred && slices.Contains(a.footprint.Writes, read[0]) {
		wanted, a.deferred = &a.footprint, false
	}
	a.call(&pb.Request{Call: &pb.Request_Reserve{Reserve: &pb.Reserve{Wanted: wanted, Since: a.fork}}}, func(response *pb.Response) {
		a.fork = response.Head
		a.noteHeld(wanted)
		a.reserve(read, then)
	})
}

func (a *agent) noteHeld(footprint *pb.Footprint) {
	for _, key := range slices.Concat(footprint.Reads, footprint.Writes) {
		a.held[key] = true
	}
}

// check asks whether the attempt is still current, and if so moves its fork. If not, it stops the attempt,
// unless the agent will repair.
func (a *agent) check(then func()) {
	check := &pb.Check{Since: a.fork}
	if !a.start.Reserving {
		check.Keys = a.served
	}
	a.call(&pb.Request{Call: &pb.Request_Check{Check: check}}, func(response *pb.Response) {
		switch {
		case response.Status == pb.Response_OK:
			a.fork = response.Head
		case a.goOn && !a.start.Reserving && a.now > a.thought && len(a.served) >= reserve.BroadKeys:
			a.doomed = true
		case a.repair == 0 || a.start.Reserving:
			a.lose(response.Stale)
			return
		}
		then()
	})
}

func (a *agent) ponder() {
	left := a.thought - a.now
	switch {
	case a.plain || a.repairs():
		a.after(left, a.rewrite)
	case left > checkPeriod && a.repair == 0:
		a.after(checkPeriod, func() { a.check(a.ponder) })
	default:
		a.after(left, func() { a.check(a.rewrite) })
	}
}

func (a *agent) rewrite() {
	if a.class == failing {
		a.finish(&api.Receipt{Reason: api.ReasonExit})
		return
	}
	read, written := a.lateKeys(&a.script)
	if a.start.Token && a.class == locking {
		read = append(read, keys.File(lockfile))
	}
	a.work(append(written, read...), func() { a.submit(written) })
}

// work takes the agent through the keys that it touches after thinking.
func (a *agent) work(left []keys.Key, then func()) {
	some := left[:min(len(left), filesPerCheck)]
	next := func() { a.work(left[len(some):], then) }
	a.serve(some, func() {
		a.after(time.Duration(len(some))*fileTime, func() {
			switch {
			case len(some) == len(left):
				then()
			case a.plain || a.doomed || a.start.Reserving:
				next()
			default:
				a.check(next)
			}
		})
	})
}

func (a *agent) submit(written []keys.Key) {
	a.footprint.Writes = append(a.footprint.Writes, written...)
	commit := &pb.Commit{Fork: a.fork, Reads: a.served}
	if a.class == locking {
		entry := a.entryKey()
		commit.Reads = slices.DeleteFunc(slices.Clone(a.served), func(key keys.Key) bool { return key == entry })
	}
	commit.Mutations = a.mutations(&a.script, a.lockVersionAt(a.fork))
	a.call(&pb.Request{Call: &pb.Request_Submit{Submit: &pb.Submit{Commit: commit}}}, nil)
}

func (a *agent) lose(stale []*pb.Stale) {
	var conflicts []*api.Conflict
	for _, s := range stale {
		conflicts = append(conflicts, &api.Conflict{Path: strconv.FormatUint(s.Key, 36), Version: s.Version})
	}
	if a.start.Attempt == limits.Attempts {
		a.finish(&api.Receipt{Reason: api.ReasonConflict, Conflicts: conflicts})
		return
	}
	reads := slices.Concat(a.footprint.Reads, a.served)
	slices.Sort(reads)
	a.footprint.Reads = slices.Compact(reads)
	retry := &pb.Retry{Conflicts: conflicts, Footprint: &a.footprint, Repair: a.repair > 0}
	a.call(&pb.Request{Call: &pb.Request_Retry{Retry: retry}}, a.begin)
}

func (a *agent) finish(receipt *api.Receipt) {
	receipt.Outcome = api.Aborted
	a.call(&pb.Request{Call: &pb.Request_Finish{Finish: &pb.Finish{Receipt: receipt}}}, nil)
}
