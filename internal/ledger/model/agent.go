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
)

const (
	checkPeriod = time.Second
	// fileTime is how long it takes to read and rewrite one file.
	fileTime = 250 * time.Microsecond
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
	a.start, a.fork, a.served, a.held = response.Start, response.Head, nil, nil
	a.attempt = &pb.Attempt{Run: a.id, Serial: a.start.Serial, Number: a.start.Attempt, Incarnation: incarnation}
	if a.start.Reserving {
		a.held = map[keys.Key]bool{}
		for _, key := range a.footprint.Reads {
			a.held[key] = true
		}
	}
	think := a.think
	if a.repairs() {
		think = time.Duration(a.repair * float64(think))
	} else if a.start.Attempt > 1 {
		a.redrawPaths(&a.script)
	}
	a.serve(a.earlyKeys(&a.script), nil, func() {
		a.thought = a.now + think
		a.ponder()
	})
}

// serve gives the agent keys, which a reserving attempt must hold first.
func (a *agent) serve(read, written []keys.Key, then func()) {
	a.footprint.Writes = append(a.footprint.Writes, written...)
	if a.served == nil {
		a.served = read
	} else {
		a.served = append(a.served, read...)
	}
	a.served = append(a.served, written...)
	if !a.start.Reserving {
		then()
		return
	}
	isHeld := func(key keys.Key) bool { return a.held[key] }
	a.reserve(slices.DeleteFunc(slices.Clone(read), isHeld), slices.DeleteFunc(slices.Clone(written), isHeld), then)
}

func (a *agent) reserve(read, written []keys.Key, then func()) {
	wanted := &pb.Footprint{Reads: read, Writes: written}
	switch {
	case len(read)+len(written) == 0:
		then()
		return
	case a.oneAtATime && len(read) > 0:
		wanted.Reads, wanted.Writes = read[:1], nil
	case a.oneAtATime:
		wanted.Writes = written[:1]
	}
	a.call(&pb.Request{Call: &pb.Request_Reserve{Reserve: &pb.Reserve{Wanted: wanted, Since: a.fork}}}, func(response *pb.Response) {
		a.fork = response.Head
		a.reserve(read[len(wanted.Reads):], written[len(wanted.Writes):], then)
	})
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
	a.serve(read, written, func() { a.after(time.Duration(len(a.rewrites))*fileTime, a.submit) })
}

func (a *agent) submit() {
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
