package gitrepo

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// A check can also take a file from another commit by way of a second work tree, a temporary file or the shell. Bytes alone
// cannot tell that from a formatter which undoes a change of spacing. So it counts if git has handed those bytes out.

// handedOut has the objects that git has opened in a check, other than to compare them.
type handedOut struct {
	mu  sync.Mutex
	ids map[gitformat.ID]bool
}

// onlyCompares are commands that give no program a whole file, besides those that begin with "diff".
var onlyCompares = []string{"log", "status", "blame", "grep", "add", "commit", "stash", "apply"}

func (r *Repository) noteHandedOut(by branch.FS, id gitformat.ID) error {
	if r.Checkout == nil || by.Words == nil {
		return nil
	}
	if command, _ := splitCommand(by.Words()); strings.HasPrefix(command, "diff") || slices.Contains(onlyCompares, command) {
		return nil
	}
	r.handed.mu.Lock()
	defer r.handed.mu.Unlock()
	if r.handed.ids[id] {
		return nil
	} else if r.handed.ids == nil {
		r.handed.ids = map[gitformat.ID]bool{}
	}
	r.handed.ids[id] = true
	return r.take(pathBytes)
}

// CopiedBack returns a file that a check would land as another commit has it, though git never wrote it there, or "".
func (r *Repository) CopiedBack() (string, error) {
	if !r.Used() {
		return "", nil
	}
	changed, err := r.Checkout.ChangedFiles()
	for i := 0; err == nil && i < len(changed); i++ {
		var isCopied bool
		if isCopied, err = r.isCopiedBack(changed[i]); isCopied {
			return changed[i], err
		}
	}
	return "", err
}

func (r *Repository) isCopiedBack(path string) (bool, error) {
	left, _, errLeft := r.leftAt(path)
	runs, errRuns := r.nodeIn(r.current.Load().trunk.tip().id, path)
	r.taken.mu.Lock()
	byGit := r.taken.files[path] != nil
	r.taken.mu.Unlock()
	r.handed.mu.Lock()
	wasHandedOut := r.handed.ids[left.ID]
	r.handed.mu.Unlock()
	if err := errors.Join(errLeft, errRuns); err != nil || byGit || !wasHandedOut || left.ID == runs.ID {
		return false, err
	}
	return r.isInHistory(path, left.ID)
}
