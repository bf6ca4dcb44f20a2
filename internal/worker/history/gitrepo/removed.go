package gitrepo

import (
	"sync"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// The files of an older commit are still those once the agent has removed .git. So before any program but git takes
// anything from there, the repository notes where HEAD is.

// A Past is where a HEAD is that lacks the trunk's commits, unasked.
type Past struct {
	// Bases are the commits of the trunk or its imported history that it rests on. Another project's has none.
	Bases []gitformat.ID
	// IsOrphan says that the agent has started a history of its own.
	IsOrphan bool
}

// lastHead is what was noted.
type lastHead struct {
	// mu is held while the mount waits.
	mu sync.Mutex
	// isCurrent says that no program has added anything but objects to .git since. Git does that for every move of HEAD.
	isCurrent bool
	past      *Past
}

// NoteOwnChange implements branch.Repository.
func (r *Repository) NoteOwnChange(by branch.FS, removes bool) (err error) {
	last := &r.lastHead
	last.mu.Lock()
	defer last.mu.Unlock()
	if !removes || last.isCurrent {
		last.isCurrent = removes
		return nil
	}
	if name := by.Program(); name == "git" || name == gitcall.Program || r.FindPast == nil || !r.Used() || !r.has(readyPath) {
		return nil
	}
	last.past, err = r.FindPast(r)
	last.isCurrent = err == nil
	return err
}

// PastAtRemoval returns where HEAD was when the agent removed the repository, if that was in the past, and the trunk's tip.
func (p *Peek) PastAtRemoval() (*Past, gitformat.ID) {
	if p.from == nil || p.from.Checkout != nil {
		return nil, gitformat.ID{}
	}
	p.from.lastHead.mu.Lock()
	defer p.from.lastHead.mu.Unlock()
	return p.from.lastHead.past, p.from.current.Load().trunk.tip().id
}
