package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/limits"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/reserve"
)

// keptConflicts is how many of one attempt's conflicts its receipt names.
const keptConflicts = 32

// decideForAttempt hears a call only from the logged attempt of a live run.
func (l *Leader) decideForAttempt(c *call) {
	request, attempt := c.request, c.request.Attempt
	r := l.state.runs.bySerial(attempt.GetSerial())
	switch {
	case attempt.GetSerial() == 0 || attempt.Serial >= l.state.runs.nextSerial || r != nil && r.Run != attempt.Run:
		l.answer(c, invalid(errors.New("no such run was accepted")))
	case r == nil:
		l.answer(c, &pb.Response{Status: pb.Response_ENDED})
	case r.Incarnation != attempt.Incarnation:
		l.answer(c, &pb.Response{Status: pb.Response_FENCED})
	case request.GetFinish() != nil:
		l.answer(c, l.finish(r, request.GetFinish()))
	case request.GetRetry() != nil && attempt.Number+1 == r.attempt() && !r.between():
		l.answer(c, started(r))
	case attempt.Number != r.attempt() || r.between() && request.GetRetry() == nil:
		l.answer(c, &pb.Response{Status: pb.Response_FENCED})
	case r.state == breached && request.GetRetry() == nil:
		l.answer(c, breach(r))
	case c.malformed != nil:
		l.answer(c, invalid(c.malformed))
	case request.GetCheck() != nil:
		l.keepMailboxes(r.Tenant, request.GetCheck().OwnMailboxes, inUse)
		l.answer(c, l.check(request.GetCheck()))
	case request.GetAddChunk() != nil:
		l.logged += request.GetAddChunk().SizeVT()
		l.answer(c, l.addChunk(r, request.GetAddChunk()))
	default:
		l.tryOrWait(r, c)
	}
}

func breach(r *run) *pb.Response {
	return conflict([]*pb.Stale{{Key: r.breached.Key, Version: r.breached.Version, Run: r.breached.ByRun}})
}

func (l *Leader) check(check *pb.Check) *pb.Response {
	if err := l.checkFork(check.Since); err != nil {
		return invalid(err)
	}
	if stale := l.state.appendStale(nil, check.Since, check.Keys...); len(stale) > 0 {
		return conflict(stale)
	}
	return &pb.Response{}
}

// extend adds to what a running attempt holds. It returns nil if the attempt must wait.
func (l *Leader) extend(r *run, call *pb.Reserve) *pb.Response {
	s, wanted := l.state, call.Wanted
	if err := errors.Join(l.checkFork(call.Since), checkFootprint(r, wanted)); err != nil {
		return invalid(err)
	}
	if request := s.missing(r, reserve.Extend, wanted); len(request.Shared)+len(request.Exclusive) > 0 {
		if !s.reservations.Acquire(r.reserver(), request) {
			return nil
		}
		l.hold(r, request, wanted.Names)
	}
	read := distinct(slices.Concat(wanted.GetReads(), wanted.GetWrites(), call.Served))
	return &pb.Response{Stale: s.appendStale(nil, call.Since, read...)}
}

// retry counts an abort, and starts the next attempt. It returns nil if that must wait.
func (l *Leader) retry(r *run, retry *pb.Retry) *pb.Response {
	s := l.state
	if err := checkFootprint(r, retry.Footprint); err != nil {
		return invalid(err)
	}
	if !r.between() && len(retry.Conflicts) > 0 {
		if r.attempt() >= limits.Attempts {
			return invalid(fmt.Errorf("a run has at most %d attempts", limits.Attempts))
		}
		abort := &pb.Aborted{Serial: r.Serial, Conflicts: numbered(retry.Conflicts, r.attempt())}
		l.log(&pb.Record{Kind: &pb.Record_Aborted{Aborted: abort}})
		l.noteAbort(r, retry.Conflicts)
	}
	began := &pb.Began{Serial: r.Serial, Attempt: r.aborts + 1, Repair: retry.Repair}
	switch {
	case r.between() && len(retry.Conflicts) == 0:
		return &pb.Response{Status: pb.Response_FENCED}
	case !r.between() && (r.began.GetReserving() || r.owner.Count() > 0):
		return started(r)
	case !r.between():
		began.Reserving = true
	case !r.PlainRetry:
		loser := reserve.Loser{
			Aborts: r.aborts, Keys: len(retry.Footprint.GetReads()), Writes: len(retry.Footprint.GetWrites()), Lost: len(retry.Conflicts),
			Reserved: r.began.GetReserving() || r.owner.Waits(),
			Hot:      s.wantsHotKey(r, retry.Footprint), Behind: l.behind(r.tenant),
		}
		began.Reserving, began.Token = l.policy.Decide(loser)
		began.Defers = !retry.Repair && !r.tenant.over && l.policy.Defers(loser)
	}
	if !began.Reserving {
		l.log(&pb.Record{Kind: &pb.Record_Began{Began: began}})
		return started(r)
	}
	footprint := retry.Footprint
	if began.Defers {
		footprint = nil
	}
	request := s.missing(r, reserve.Start, footprint)
	if began.Token {
		request.Exclusive = append(request.Exclusive, reserve.TokenKey)
	}
	if l.suspend(r, l.mustWaitToReserve(r)) || !s.reservations.Acquire(r.reserver(), request) {
		return nil
	}
	l.log(&pb.Record{Kind: &pb.Record_Began{Began: began}})
	l.hold(r, request, footprint.GetNames())
	l.noteReserving(r, retry.Footprint)
	response := started(r)
	response.Start.Files = l.handover(request.Exclusive)
	return response
}

func checkFootprint(r *run, footprint *pb.Footprint) error {
	return limits.Check("the number of keys reserved", int64(r.owner.Count()+footprintSize(footprint)), maxKeys)
}

// missing returns the keys of a footprint that the run does not hold yet, each once and in the way it needs them.
func (s *State) missing(r *run, purpose reserve.Purpose, footprint *pb.Footprint) reserve.Request {
	needless := func(key keys.Key) bool {
		return key == reserve.TokenKey || r.owner.Count() > 0 && s.reservations.Holds(r.owner, key)
	}
	written := distinct(slices.Concat(footprint.GetWrites(), footprint.GetBlindWrites()))
	request := reserve.Request{Purpose: purpose, Exclusive: slices.Clone(footprint.GetWrites())}
	for _, key := range distinct(slices.Clone(footprint.GetReads())) {
		if _, found := slices.BinarySearch(written, key); found {
			request.Exclusive = append(request.Exclusive, key)
		} else {
			request.Shared = append(request.Shared, key)
		}
	}
	request.Shared = slices.DeleteFunc(request.Shared, needless)
	request.Exclusive = slices.DeleteFunc(distinct(request.Exclusive), needless)
	return request
}

func (l *Leader) hold(r *run, request reserve.Request, names []string) {
	names = names[:min(len(names), shownNames-len(r.heldNames))]
	held := &pb.Held{Serial: r.Serial, Shared: request.Shared, Exclusive: request.Exclusive, Names: names}
	l.log(&pb.Record{Kind: &pb.Record_Held{Held: held}})
}

// numbered returns the first few of an attempt's conflicts, leaving out any that name an earlier attempt.
func numbered(conflicts []*api.Conflict, attempt uint32) (kept []*api.Conflict) {
	for _, c := range conflicts {
		if c != nil && (c.Attempt == 0 || c.Attempt == attempt) && len(kept) < keptConflicts {
			kept = append(kept, &api.Conflict{Path: c.Path, Version: c.Version, Run: c.Run, Attempt: attempt})
		}
	}
	return kept
}

// wantsHotKey reports whether a run has rivals for one key, and has not just been unlucky.
//
// One run in ten that reads ten files and loses twice loses the same one. Those are slow runs that were stopped before
// they wrote anything, and they would hold popular files for long. So they need a line at some key, or a third loss.
func (s *State) wantsHotKey(r *run, footprint *pb.Footprint) bool {
	hasLine, writes := s.reservations.HasLine, footprint.GetWrites()
	return slices.ContainsFunc(writes, hasLine) || lostSamePath(r, 3) ||
		lostSamePath(r, 2) && (len(writes) > 0 || slices.ContainsFunc(footprint.GetReads(), hasLine))
}

// lostSamePath reports whether the run's last few attempts all conflicted on one path.
func lostSamePath(r *run, attempts uint32) bool {
	return r.aborts >= attempts && slices.ContainsFunc(r.conflicts, func(last *api.Conflict) bool {
		for attempt := r.aborts - attempts + 1; attempt <= r.aborts; attempt++ {
			if !slices.ContainsFunc(r.conflicts, func(c *api.Conflict) bool { return c.Attempt == attempt && c.Path == last.Path }) {
				return false
			}
		}
		return true
	})
}
