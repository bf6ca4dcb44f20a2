package ledger

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/cost"
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// effects is what applying a commit's mutations needs, apart from directories and edits.
type effects struct {
	changed     []keys.Key
	storedBytes uint64
	// plain says that they neither edit a file nor change a directory's names, and so are logged as they were submitted.
	plain bool
}

// effectsOf appends the changed keys to room.
func effectsOf(mutations []*pb.Mutation, room []keys.Key) effects {
	e := effects{changed: appendChanged(room, mutations), plain: true}
	for _, m := range mutations {
		e.storedBytes += cost.StoredBytes(m)
		e.plain = e.plain && m.Op != pb.Mutation_EDIT_FILE && childGain(m) == 0
	}
	return e
}

// A prepared commit has all that its leader can work out without the ledger, and so on another thread.
type prepared struct {
	effects
	implied     []keys.Key
	content     hashchain.Content
	loggedBytes int
	cost        uint32
	staged      bool // some body is
}

func prepare(commit *pb.Commit) prepared {
	p := prepared{effects: effectsOf(commit.Mutations, make([]keys.Key, 0, 8*len(commit.Mutations))), content: hashchain.ContentOf(commit), cost: cost.Of(commit)}
	p.implied, p.loggedBytes = appendImplied(p.changed[len(p.changed):], commit.Mutations), searchBytes(commit)+8*len(commit.Reads)+len(commit.GetPolicy())
	if len(commit.Reads) <= keysAhead { // nearly all are listed
		p.implied = slices.DeleteFunc(p.implied, func(key keys.Key) bool { return slices.Contains(commit.Reads, key) })
	}
	p.changed = p.changed[:len(p.changed):len(p.changed)]
	for _, m := range commit.Mutations {
		p.loggedBytes += len(m.Key) + len(m.Value) + len(m.Body.GetInline()) + len(m.Body.GetDelta()) + m.Edit.SizeVT()
		p.staged = p.staged || m.Body.GetSerial() != 0
	}
	return p
}
