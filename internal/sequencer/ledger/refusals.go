package ledger

import (
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A refusal is final
//
// A call that was sent twice may arrive in either order. Once its caller has heard a refusal, nobody would execute
// a run that the other copy started. The same goes for a caller that was told that its lease had run out, which may be mended.
// So a leader remembers what it refused. Refusals are not logged, and a call
// that is old enough for an earlier leader to have refused it is sent back once: only a caller that still waits repeats it.
// So is one that is old enough for this leader to have forgotten its refusal.

// keptRefusals is how many refusals a leader remembers at least.
const keptRefusals = 1 << 16

type refusals struct {
	newer, older map[acceptance]*pb.Refusal // nil for FENCED
	firstIndex   uint64                     // of the log, at the last refusal that may have been forgotten
	olderIndex   uint64                     // likewise, at the last of the older ones
	challenge    uint64                     // changes whenever any are forgotten
}

// An acceptance is the same in every copy of one call.
type acceptance struct {
	run   string
	nonce uint64
}

func (r *refusals) add(accept *pb.Accept, refusal *pb.Refusal, index uint64) {
	if r.newer == nil || len(r.newer) == keptRefusals {
		if r.older != nil {
			r.firstIndex, r.challenge = r.olderIndex, r.challenge+1
		}
		r.newer, r.older, r.olderIndex = map[acceptance]*pb.Refusal{}, r.newer, index
	}
	r.newer[acceptance{accept.Run, accept.Nonce}] = refusal
}

// doubt returns the answer to a call of which a copy may have been refused, or nil.
func (r *refusals) doubt(accept *pb.Accept) *pb.Response {
	key := acceptance{accept.Run, accept.Nonce}
	for _, refused := range []map[acceptance]*pb.Refusal{r.newer, r.older} {
		if refusal, found := refused[key]; refusal != nil {
			return &pb.Response{Status: pb.Response_REFUSED, Refusal: refusal}
		} else if found {
			return &pb.Response{Status: pb.Response_FENCED}
		}
	}
	if accept.AbsentAtIndex <= r.firstIndex && accept.Challenge != 0 && accept.Challenge != r.challenge {
		return &pb.Response{Status: pb.Response_WAITING, Challenge: r.challenge}
	}
	return nil
}
