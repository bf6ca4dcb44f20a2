package ledger

import (
	"cmp"
	"iter"
	"slices"

	"github.com/branchyard/branchyard/internal/base/prefetch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Loading ahead
//
// Left alone, deciding is mostly waiting for memory: for the ledger's tables, and for requests that another core decoded.
// So while one call is decided, what the next few need is on its way. Each step of loadAhead reads only what the one before
// it asked for. Nothing here changes a verdict.

const (
	callsPerStep = 4
	callsAhead   = 4 * callsPerStep
	// keysAhead and mutationsAhead bound what is loaded for one call.
	keysAhead, mutationsAhead = 64, 8
	// recordsAhead is how many a follower loads for at once.
	recordsAhead = 32
	// runsAhead is how many a pass over the runs that wait loads at once.
	runsAhead = 64
)

// loadFirst is called before a group is decided.
func (l *Leader) loadFirst(calls []*call) {
	for next := -callsAhead; next < 0; next++ {
		l.loadAhead(calls, next)
	}
}

// loadChains is called before a long batch is decided, which would miss the cache on nearly every line of them.
func (l *Leader) loadChains() {
	l.lines = prefetch.Add(l.lines[:0], &l.state.changed.chains)
	l.lines.Load()
}

// loadAhead is called before calls[next] is decided.
func (l *Leader) loadAhead(calls []*call, next int) {
	s, lines := l.state, l.lines[:0]
	after := func(steps int) *call {
		if i := next + steps*callsPerStep; i >= 0 && i < len(calls) {
			return calls[i]
		}
		return nil
	}
	lines = prefetch.Add(lines, after(4))
	if c := after(3); c != nil {
		lines = prefetch.AddSlice(prefetch.AddSlice(lines, c.lines), c.reserved)
		lines = prefetch.AddSlice(lines, firstFew(c.asks.keys, keysAhead))
		lines = prefetch.Add(lines, s.runs.place(c.serial))
		if c.newRun != nil || c.commit != nil || c.namesRun {
			lines = prefetch.Add(lines, s.runs.chain(c.idHash))
		}
	}
	if c := after(2); c != nil {
		c.lines.Load()
		lines = prefetch.Add(lines, s.runs.bySerial(c.serial))
		lines = s.reservations.Lines(lines, c.reserved)
		if c.newRun != nil {
			lines = s.ended.line(lines, c.asks.keys[0])
			lines = prefetch.Add(lines, s.leases.slot(c.lease))
		}
		if c.newRun != nil || c.commit != nil || c.namesRun {
			lines = prefetch.Add(lines, *s.runs.chain(c.idHash))
		}
	}
	if c := after(1); c != nil {
		if r := s.runs.bySerial(c.serial); r != nil {
			lines = prefetch.Add(prefetch.Add(prefetch.Add(lines, r.Accepted), r.owner), r.began)
			lines = s.ended.line(lines, r.endedKey)
		}
		if c.namesRun && *s.runs.chain(c.idHash) != nil {
			lines = prefetch.Add(lines, (*s.runs.chain(c.idHash)).Accepted)
		}
		lines = s.reservations.LockLines(lines, c.reserved)
	}
	lines.Load()
	l.lines = lines
}

// loadSteps loads ahead what applying some records needs.
func (s *State) loadSteps(steps []step) {
	lines := s.lines[:0]
	for i := range steps {
		next := &steps[i]
		lines = prefetch.Add(prefetch.Add(lines, next.newRun), next.end)
		lines = prefetch.AddSlice(lines, firstFew(next.effects.changed, keysAhead))
		lines = prefetch.Add(lines, s.runs.bySerial(next.serial))
	}
	lines.Load()
	lines = lines[:0]
	for i := range steps {
		next := &steps[i]
		if r := cmp.Or(next.newRun, s.runs.bySerial(next.serial)); r != nil {
			lines = prefetch.Add(prefetch.Add(prefetch.Add(lines, r.Accepted), r.owner), s.runs.chain(r.idHash))
		}
		if next.end != nil {
			lines = prefetch.Add(prefetch.Add(lines, next.end.Commit), next.end.Receipt)
		}
	}
	lines.Load()
	s.lines = lines
}

// linesOf lists the parts of a request that deciding it reads.
func linesOf(c *call) prefetch.List {
	request := c.request
	var room [64]uintptr
	lines := prefetch.Add(prefetch.Add(room[:0], request), request.Attempt)
	switch kind := request.Call.(type) {
	case *pb.Request_Accept:
		lines = prefetch.Add(prefetch.Add(lines, kind), kind.Accept)
		lines = prefetch.Add(prefetch.Add(lines, c.newRun), c.newRun.Accepted)
	case *pb.Request_GetRun:
		lines = prefetch.AddString(prefetch.Add(prefetch.Add(lines, kind), kind.GetRun), kind.GetRun.GetRun())
	case *pb.Request_AwaitLoss:
		lines = prefetch.AddString(prefetch.Add(prefetch.Add(lines, kind), kind.AwaitLoss), kind.AwaitLoss.GetRun())
	case *pb.Request_Check:
		lines = prefetch.Add(prefetch.Add(lines, kind), kind.Check)
	case *pb.Request_Reserve:
		lines = prefetch.Add(prefetch.Add(prefetch.Add(lines, kind), kind.Reserve), kind.Reserve.GetWanted())
	case *pb.Request_Retry:
		lines = prefetch.Add(prefetch.Add(prefetch.Add(lines, kind), kind.Retry), kind.Retry.GetFootprint())
		for _, conflict := range firstFew(kind.Retry.GetConflicts(), mutationsAhead) {
			lines = prefetch.Add(lines, conflict)
		}
	case *pb.Request_Submit:
		submit, commit := kind.Submit, kind.Submit.GetCommit()
		lines = prefetch.Add(prefetch.Add(prefetch.Add(lines, kind), submit), commit)
		lines = prefetch.Add(prefetch.Add(lines, submit.GetReceipt()), submit.GetOutput())
		if p := c.commit; p != nil {
			lines = prefetch.AddSlice(prefetch.Add(lines, p), firstFew(p.implied.keys, keysAhead))
			if p.plain && !p.staged {
				break
			}
		}
		mutations := firstFew(commit.GetMutations(), mutationsAhead)
		lines = prefetch.AddSlice(lines, mutations)
		for _, m := range mutations {
			lines = prefetch.AddString(prefetch.Add(prefetch.Add(prefetch.Add(lines, m), m.GetBody()), m.GetEdit()), m.GetKey())
		}
	case *pb.Request_Heartbeat:
		lines = prefetch.Add(prefetch.Add(prefetch.Add(lines, kind), kind.Heartbeat), kind.Heartbeat.GetNode())
		for _, demand := range firstFew(kind.Heartbeat.GetDemands(), keysAhead) {
			lines = prefetch.Add(lines, demand)
		}
		for _, use := range firstFew(kind.Heartbeat.GetUse(), keysAhead) {
			lines = prefetch.Add(lines, use)
		}
	}
	return append(prefetch.List(nil), lines...)
}

func firstFew[T any](list []T, few int) []T { return list[:min(len(list), few)] }

// loadedRuns yields some runs that wait, having loaded ahead what a look at each reads. The caller may end any wait.
func (sc *scheduler) loadedRuns(waiting []*run) iter.Seq[*run] {
	return func(yield func(*run) bool) {
		for group := range slices.Chunk(waiting, runsAhead) {
			sc.load(group, prefetch.Add)
			sc.load(group, func(lines prefetch.List, r *run) prefetch.List {
				return prefetch.Add(prefetch.Add(prefetch.Add(lines, r.wait), r.owner), &r.UnixNs)
			})
			sc.load(group, func(lines prefetch.List, r *run) prefetch.List { return r.owner.Lines(lines) })
			sc.load(group, func(lines prefetch.List, r *run) prefetch.List {
				blocker, _ := r.owner.Blocker()
				return prefetch.Add(lines, blocker)
			})
			sc.load(group, func(lines prefetch.List, r *run) prefetch.List {
				if blocker, _ := r.owner.Blocker(); blocker != nil {
					return prefetch.Add(lines, sc.state.runs.bySerial(blocker.Serial))
				}
				return lines
			})
			for _, r := range group {
				if !yield(r) {
					return
				}
			}
		}
	}
}

func (sc *scheduler) load(runs []*run, add func(prefetch.List, *run) prefetch.List) {
	sc.lines = sc.lines[:0]
	for _, r := range runs {
		sc.lines = add(sc.lines, r)
	}
	sc.lines.Load()
}
