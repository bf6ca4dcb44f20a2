package gitrepo

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// A check may look at another commit, as a size gate does, and its writes land. So what git writes there is judged.
// A file is taken back once git has left it as the history has it, and not as the run does. It stays so whatever
// another program makes of it, until it is as the run has it, or git writes it again.

// takenFiles has what git has written in a check.
type takenFiles struct {
	// mu is held while the mount waits.
	mu    sync.Mutex
	files map[string]*takenFile
}

type takenFile struct {
	// command is git's, while the state in which that left the file is yet to be judged.
	command *string
	isTaken bool
	// writer is the last program to change it.
	writer string
	// own has the states in which other programs have left it. Git may bring those back, as from a stash.
	own []gitformat.Node
}

// noteCheckChange is NoteChange in a check.
func (r *Repository) noteCheckChange(by branch.FS, path string) error {
	if r.Checkout == nil || !r.Used() || path == "" {
		return nil
	}
	r.taken.mu.Lock()
	defer r.taken.mu.Unlock()
	var writer string
	if by.Program != nil {
		writer = by.Program()
	}
	if f := r.taken.files[path]; by.Words == nil || !slices.Contains(writersOfHistory, writer) {
		if f == nil || f.writer == writer {
			return nil
		}
		err := r.judgeTaken(path)
		f.writer = writer
		return err
	}
	if r.taken.files == nil {
		r.taken.files = map[string]*takenFile{}
	}
	f := cmp.Or(r.taken.files[path], &takenFile{})
	isOwn := f.command == nil && !f.isTaken
	command, _ := splitCommand(by.Words())
	r.taken.files[path], f.command, f.writer = f, &command, writer
	if !isOwn {
		return nil
	}
	left, isChanged, err := r.leftAt(path)
	if isChanged {
		f.own = append(f.own, left)
	}
	return errors.Join(err, r.take(len(path)+pathBytes))
}

var writersOfHistory = append([]string{"git", gitcall.Program}, unpackers...)

// TakenBack returns the files that a check would land as git has taken them from another commit, in order.
func (r *Repository) TakenBack() ([]string, error) {
	if !r.Used() {
		return nil, nil
	}
	changed, err := r.Checkout.ChangedFiles()
	r.taken.mu.Lock()
	defer r.taken.mu.Unlock()
	for i := 0; err == nil && i < len(changed); i++ {
		err = r.judgeTaken(changed[i])
	}
	return slices.DeleteFunc(changed, func(path string) bool { return r.taken.files[path] == nil || !r.taken.files[path].isTaken }), err
}

func (r *Repository) judgeTaken(path string) error {
	f := r.taken.files[path]
	if f == nil || f.command == nil && !f.isTaken {
		return nil
	}
	t := r.current.Load().trunk
	left, isChanged, errLeft := r.leftAt(path)
	runs, errRuns := r.nodeIn(t.tip().id, path)
	landed, errLanded := r.nodeIn(t.landed().id, path)
	err := errors.Join(errLeft, errRuns, errLanded)
	if f.command == nil {
		f.isTaken = left != runs && !slices.Contains(f.own, left)
		return err
	}
	command, isNew := *f.command, runs.Mode == 0 && landed.Mode == 0
	f.command, f.isTaken = nil, false
	switch {
	case err != nil || !isChanged || left == runs || slices.Contains(f.own, left) || command == "rm" || command == "mv":
	case left.Mode == 0:
		f.isTaken = true
	case isNew && (command == "show" || command == "cat-file" || left.ID == emptyBlob || slices.Contains(unpackers, f.writer)): // it is only output
	default:
		f.isTaken, err = r.isInHistory(path, left.ID)
	}
	return err
}

var emptyBlob = gitformat.Hash(gitformat.KindBlob, nil)

// leftAt returns what the branch has put at a path, if anything.
func (r *Repository) leftAt(path string) (left gitformat.Node, isChanged bool, err error) {
	mode, content, isChanged := r.Branch.OwnFile(path)
	if mode != 0 {
		left.Mode = gitformat.ModeOf(mode)
		left.ID, err = gitformat.HashFrom(gitformat.KindBlob, content.Size(), content)
	}
	return left, isChanged, err
}

// isInHistory reports whether a commit that the check has not made has some content at a path. Where git has not been
// shown which paths an imported one has it at, any counts.
func (r *Repository) isInHistory(path string, id gitformat.ID) (bool, error) {
	if known := r.objects.known(id); len(known.sources)+len(known.places) > 0 {
		return slices.ContainsFunc(known.places, func(at place) bool { return at.path == path }) ||
			slices.ContainsFunc(known.sources, func(source any) bool {
				stored, isBlob := source.(*blob)
				return isBlob && stored.path == path
			}), nil
	}
	_, _, err := r.objects.importedHistory().read(id)
	if errors.Is(err, errNoObject) {
		return false, nil
	} else if errors.Is(err, gitformat.ErrTooLarge) {
		return true, nil
	}
	return true, err
}

// known returns what the table has of an object, which may be nothing.
func (t *table) known(id gitformat.ID) object {
	t.mu.Lock()
	defer t.mu.Unlock()
	return *cmp.Or(t.byFirst[id[0]][id], &object{})
}
