package ledger

import (
	"time"
	"unique"

	"github.com/branchyard/branchyard/internal/workspace/cost"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// prefetchedKeys bounds the keys that are loaded ahead for one call.
const prefetchedKeys = 64

// A Call is a request, and all that can be worked out about it without the ledger.
type Call struct{ *call }

type call struct {
	request   *pb.Request
	reply     func(*pb.Response) // nil once answered
	work      uint64
	lane      string         // in the fair queue
	startsRun bool           // and so waits behind its tenant's other calls
	overdue   bool           // it has done so for too long
	round     int            // of the timers, when it came
	mutations []*pb.Mutation // of a small commit
	malformed error          // what would be wrong with its commit at any version
	touches   []keys.Key     // some of the keys that it reads or changes
	endedKey  uint64         // of its run
	idHash    uint64         // likewise
	due       time.Duration  // when it is answered WAITING
}

// NewCall takes over a request. Any thread may call it, and so spare the one that decides.
func NewCall(request *pb.Request, reply func(*pb.Response)) Call {
	c := &call{request: request, reply: reply, work: work(request)}
	if request.GetHeartbeat() == nil && request.GetKill() == nil {
		// The deciding thread has the one copy of the name in its cache.
		request.Tenant = unique.Make(request.Tenant).Value()
		c.lane = request.Tenant
	}
	id := request.Attempt.GetRun()
	switch kind := request.Call.(type) {
	case *pb.Request_Accept:
		id, c.startsRun = kind.Accept.GetRun(), !kind.Accept.GetRestart() && !kind.Accept.GetKilled()
	case *pb.Request_Check:
		c.touches = kind.Check.GetKeys()
	case *pb.Request_Submit:
		if c.malformed = checkSubmit(request.Attempt.GetSerial(), kind.Submit); c.malformed == nil && c.work < 4*cost.Unit {
			commit := kind.Submit.Commit
			c.mutations = commit.Mutations
			c.touches = appendChanged(append(make([]keys.Key, 0, prefetchedKeys), commit.Reads...), commit.Mutations)
		}
	}
	c.touches, c.endedKey, c.idHash = c.touches[:min(len(c.touches), prefetchedKeys)], xxhash.Sum64String(id), hashID(id)
	return Call{c}
}

// ReplyTo returns where the call's response goes, for a caller that has no leader to give it to.
func (c Call) ReplyTo() func(*pb.Response) { return c.reply }

// prefetch loads what a group of calls will need, and changes nothing.
//
// Deciding is mostly waiting for memory: for the ledger's tables, and for requests that another core decoded.
// Misses overlap only in loops as tight as these, where no load depends on the call before.
func (l *Leader) prefetch(calls []*call) {
	s := l.state
	var runs [groupCalls]*run
	var ids [groupCalls]uint64
	touched, sum := l.buffer(), uint64(0)
	for i, c := range calls {
		touched, ids[i] = append(touched, c.touches...), c.endedKey
	}
	for i, c := range calls {
		runs[i] = s.runs.bySerial(c.request.Attempt.GetSerial())
		if *s.runs.chain(c.idHash) != nil {
			sum++
		}
	}
	for i, c := range calls {
		submit := c.request.GetSubmit()
		sum += submit.GetCommit().GetFork() + submit.GetReceipt().GetVersion() + c.request.GetAccept().GetNonce()
		if r := runs[i]; r != nil {
			sum += r.Serial + uint64(r.aborts) + uint64(r.age) + r.Incarnation
		}
	}
	for i, c := range calls {
		for _, m := range c.mutations {
			sum += firstByte(m.Key) + firstByte(m.Body.GetSha256())
		}
		if sum += firstByte(c.request.Attempt.GetRun()) + firstByte(c.request.GetAccept().GetNode()); runs[i] != nil {
			sum += firstByte(runs[i].Run)
		}
	}
	s.ended.warm(ids[:len(calls)])
	s.changed.warm(touched)
	l.scratch, s.changed.warmed = touched, s.changed.warmed+sum
}

func firstByte[T string | []byte](text T) uint64 {
	if len(text) == 0 {
		return 0
	}
	return uint64(text[0])
}
