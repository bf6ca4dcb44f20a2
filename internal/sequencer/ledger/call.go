package ledger

import (
	"time"
	"unique"

	"github.com/branchyard/branchyard/internal/workspace/cost"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/base/prefetch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Call is a request, and all that can be worked out about it without the ledger.
type Call struct{ *call }

type call struct {
	request          *pb.Request
	reply            func(*pb.Response) // nil once answered
	work             uint64
	lane             string        // in the fair queue
	startsRun        bool          // and so waits behind its tenant's other calls
	overdue          bool          // it has done so for too long
	round            int           // of the timers, when it came
	malformed        error         // what would be wrong with its commit at any version
	serial           uint64        // of its run
	lines            prefetch.List // of the request
	touches          []keys.Key    // some of the keys that it reads, and then of those that it changes
	reads            int           // of those
	endedKey, idHash uint64        // of its run's id, if it starts or ends the run
	due              time.Duration // when it is answered WAITING
}

// NewCall takes over a request. Any thread may call it, and so spare the one that decides.
func NewCall(request *pb.Request, reply func(*pb.Response)) Call {
	c := &call{request: request, reply: reply, work: work(request)}
	if request.GetHeartbeat() == nil && request.GetKill() == nil {
		// The deciding thread has the one copy of the name in its cache.
		request.Tenant = unique.Make(request.Tenant).Value()
		c.lane = request.Tenant
	}
	id, read := "", []keys.Key(nil)
	switch kind := request.Call.(type) {
	case *pb.Request_Accept:
		id, c.startsRun = kind.Accept.GetRun(), !kind.Accept.GetRestart() && !kind.Accept.GetKilled()
	case *pb.Request_Check:
		read = kind.Check.GetKeys()
		c.touches = read
	case *pb.Request_Reserve:
		read = kind.Reserve.GetWanted().GetReads()
		c.touches = read
	case *pb.Request_Submit:
		id = request.Attempt.GetRun()
		if c.malformed = checkSubmit(request.Attempt.GetSerial(), kind.Submit); c.malformed == nil && c.work < 4*cost.Unit {
			read = kind.Submit.Commit.Reads
			c.touches = appendChanged(append(make([]keys.Key, 0, keysAhead), read...), kind.Submit.Commit.Mutations)
		}
	}
	if id != "" {
		c.endedKey, c.idHash = xxhash.Sum64String(id), hashID(id)
	}
	c.serial, c.lines, c.touches, c.reads = request.Attempt.GetSerial(), linesOf(request), firstFew(c.touches, keysAhead), min(len(read), keysAhead)
	return Call{c}
}

// ReplyTo returns where the call's response goes, for a caller that has no leader to give it to.
func (c Call) ReplyTo() func(*pb.Response) { return c.reply }
