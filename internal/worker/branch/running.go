package branch

import (
	"fmt"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Whoever has a file open is given its new content when the branch moves, so that no old byte counts as a current read.
// A program that is running from that file would go on with a mix of two versions, and one that writes to it at an offset
// would overwrite another run's bytes. So their agent must start again.

// running has what is known of such programs.
type running struct {
	// replaced has the files that the latest change took from other runs.
	replaced map[string]replacement
	// torn is one of them that such a program was using.
	torn     string
	tornFrom uint64
}

type replacement struct {
	version    uint64 // of the other run's change
	executable bool
}

// noteReplaced comes before an entry is given the head's file in place of its own.
func (r *rebase) noteReplaced(e *entry, changedAt uint64) {
	if r.running.replaced == nil {
		r.running.replaced = map[string]replacement{}
	}
	r.running.replaced[e.path] = replacement{changedAt - 1, e.wasFile() && e.base.Mode&0o111 != 0}
}

// NoteInUse says that a program has kept a file open or mapped through the latest change to it, and whether it may
// write at an offset. It reports whether that change was a move to other runs' commits.
func (f FS) NoteInUse(path string, atOffset bool) (moved bool) {
	b := f.Branch
	b.mu.Lock()
	defer b.mu.Unlock()
	replaced, moved := b.running.replaced[path]
	// An open branch cannot start again, and a run from a snapshot would come to the same change.
	if moved && (replaced.executable || atOffset) && !b.options.Open && !b.options.Resumes && !b.beganStale {
		b.running.torn, b.running.tornFrom = path, replaced.version
	}
	return moved
}

// Torn returns ErrCannotRepair if a move has replaced a file that a program was running, or writing at an offset.
func (b *Branch) Torn() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.running.torn == "" {
		return nil
	}
	return cannotRepair(fmt.Sprintf("another run changed %q while a program was using it", b.running.torn))
}

// tornConflict is Torn for a move that no abort has counted.
func (b *Branch) tornConflict() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.running.torn == "" {
		return nil
	}
	return &Conflict{[]*pb.Stale{{Key: keys.File(b.running.torn), Version: b.running.tornFrom}}}
}
