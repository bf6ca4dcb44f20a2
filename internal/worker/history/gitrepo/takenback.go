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
// another program makes of it, until git writes it again.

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
	if by.Program == nil || by.Words == nil || !slices.Contains(writersOfHistory, by.Program()) {
		return r.judgeTaken(path)
	}
	if r.taken.files == nil {
		r.taken.files = map[string]*takenFile{}
	}
	f := cmp.Or(r.taken.files[path], &takenFile{})
	isOwn := f.command == nil && !f.isTaken
	command, _ := splitCommand(by.Words())
	r.taken.files[path], f.command = f, &command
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
	if f == nil || f.command == nil {
		return nil
	}
	command, t := *f.command, r.current.Load().trunk
	f.command, f.isTaken = nil, false
	left, isChanged, errLeft := r.leftAt(path)
	runs, errRuns := r.nodeIn(t.tip().id, path)
	landed, errLanded := r.nodeIn(t.landed().id, path)
	isNew := runs.Mode == 0 && landed.Mode == 0
	err := errors.Join(errLeft, errRuns, errLanded)
	switch {
	case err != nil || !isChanged || left == runs || slices.Contains(f.own, left) || command == "rm" || command == "mv":
	case left.Mode == 0:
		f.isTaken = true
	case isNew && (command == "show" || command == "cat-file" || left.ID == emptyBlob): // it is only git's output
	default:
		f.isTaken, err = r.isInHistory(left.ID)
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

// isInHistory reports whether a file's content is in some commit that the check has not made.
func (r *Repository) isInHistory(id gitformat.ID) (bool, error) {
	if r.objects.source(id) != nil {
		return true, nil
	}
	_, _, err := r.objects.importedHistory().read(id)
	if errors.Is(err, errNoObject) {
		return false, nil
	} else if errors.Is(err, gitformat.ErrTooLarge) {
		return true, nil
	}
	return true, err
}
