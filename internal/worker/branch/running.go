package branch

import (
	"fmt"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Whoever has a file open is given its new content when the branch moves, so that no old byte counts as a current read.
// A program that is running from that file would go on with a mix of two versions, so its agent must start again.

// running has what is known of such programs.
type running struct {
	// replaced has the executable files that the latest change took from other runs, with the version of each.
	replaced map[string]uint64
	// torn is one of them that was in use.
	torn     string
	tornFrom uint64
}

// noteReplaced comes before an entry is given another run's change. An open branch cannot start again, and a run from
// a snapshot would come to the same change.
func (r *rebase) noteReplaced(e *entry, c *change) {
	if r.options.Open || r.options.Resumes || r.beganStale || !e.wasFile() || e.base.Mode&0o111 == 0 {
		return
	}
	if r.running.replaced == nil {
		r.running.replaced = map[string]uint64{}
	}
	r.running.replaced[e.path] = c.at - 1
}

// NoteInUse says that a program has kept a file open or mapped through the latest change to it.
func (f FS) NoteInUse(path string) {
	b := f.Branch
	b.mu.Lock()
	defer b.mu.Unlock()
	if version, found := b.running.replaced[path]; found {
		b.running.torn, b.running.tornFrom = path, version
	}
}

// Torn returns ErrCannotRepair if a move has replaced a program that was running.
func (b *Branch) Torn() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.running.torn == "" {
		return nil
	}
	return cannotRepair(fmt.Sprintf("another run changed the program %q while it was in use", b.running.torn))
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
