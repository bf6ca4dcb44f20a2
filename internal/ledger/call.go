package ledger

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/pb"
)

// prefetchedKeys bounds what is loaded ahead for one call, and prefetchedCalls for one Flush: what the processor's cache keeps.
const prefetchedKeys, prefetchedCalls = 64, 512

// A Call is a request, and all that can be worked out about it without the ledger.
type Call struct{ *call }

type call struct {
	request   *pb.Request
	reply     func(*pb.Response) // nil once answered
	work      uint64
	malformed error         // what would be wrong with its commit at any version
	touches   []keys.Key    // some of the keys that it reads or changes
	endedKey  uint64        // of its run
	idHash    uint64        // likewise
	due       time.Duration // when it is answered WAITING
}

// NewCall takes over a request. Any thread may call it, and so spare the one that decides.
func NewCall(request *pb.Request, reply func(*pb.Response)) Call {
	c := &call{request: request, reply: reply, work: work(request)}
	id := request.Attempt.GetRun()
	switch kind := request.Call.(type) {
	case *pb.Request_Accept:
		id = kind.Accept.GetRun()
	case *pb.Request_Check:
		c.touches = kind.Check.GetKeys()
	case *pb.Request_Submit:
		if c.malformed = checkSubmit(request.Attempt.GetSerial(), kind.Submit); c.malformed == nil && c.work < 4*unitWork {
			commit := kind.Submit.Commit
			c.touches = appendChanged(append(make([]keys.Key, 0, prefetchedKeys), commit.Reads...), commit.Mutations)
		}
	}
	c.touches, c.endedKey, c.idHash = c.touches[:min(len(c.touches), prefetchedKeys)], xxhash.Sum64String(id), hashID(id)
	return Call{c}
}

// ReplyTo returns where the call's response goes, for a caller that has no leader to give it to.
func (c Call) ReplyTo() func(*pb.Response) { return c.reply }

// prefetch loads what the calls that have just come will need, and changes nothing.
//
// Deciding is mostly waiting for memory: about 40 misses a run, one after another. Misses overlap only
// in loops as tight as these, where no load depends on the one before.
func (l *Leader) prefetch() {
	s, calls := l.state, l.arrived
	var runs [prefetchedCalls]*run
	touched, ids, sum := l.buffer(), make([]uint64, 0, prefetchedCalls), uint64(0)
	for _, c := range calls {
		touched, ids = append(touched, c.touches...), append(ids, c.endedKey)
	}
	for i, c := range calls {
		runs[i] = s.runs.bySerial(c.request.Attempt.GetSerial())
	}
	for _, c := range calls {
		if *s.runs.chain(c.idHash) != nil {
			sum++
		}
	}
	for _, r := range runs[:len(calls)] {
		if r != nil {
			sum += r.Serial + uint64(r.aborts) + uint64(r.age) + r.Incarnation
		}
	}
	for _, r := range runs[:len(calls)] {
		if r != nil {
			sum += uint64(r.Run[0])
		}
	}
	s.ended.warm(ids)
	s.changed.warm(touched)
	clear(calls)
	l.arrived, l.scratch, s.changed.warmed = calls[:0], touched, s.changed.warmed+sum
}
