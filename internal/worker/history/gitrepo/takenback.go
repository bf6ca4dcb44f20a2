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

// takenFiles has what git has written in a check, and any program since git handed a file out.
type takenFiles struct {
	// mu is held while the mount waits.
	mu    sync.Mutex
	files map[string]*takenFile
}

type takenFile struct {
	// command is git's, while the state in which that left the file is yet to be judged. mayBeFormatted is true of the same.
	command        *string
	mayBeFormatted bool
	isTaken        bool
	// isOwn says that its state can be no copy, since git had handed nothing out, or has written it.
	isOwn bool
	// writer is the last program to change it.
	writer string
	// turns counts the programs that have added to it since it was replaced.
	turns int
	// own has the states in which other programs have left it. Git may bring those back, as from a stash.
	own []gitformat.Node
	// ownText has the lines and seams of those that git has written over.
	ownText outline
	// byCopier says that the writer only makes copies, and sizes are those of the files that it had open. wasRenamed says
	// that it was renaming, and isBegun that it had done more than make room.
	byCopier, wasRenamed, isBegun bool
	sizes                         []int64
}

// judgedTurns is enough for a shell, a copy and an edit. A log that many programs share is not hashed again for each.
const judgedTurns = 4

// noteCheckChange is NoteChange in a check.
func (r *Repository) noteCheckChange(by branch.FS, path string, replaces bool) error {
	if r.Checkout == nil || !r.Used() || path == "" {
		return nil
	}
	r.taken.mu.Lock()
	defer r.taken.mu.Unlock()
	var writer string
	if by.Program != nil {
		writer = by.Program()
	}
	f, byGit := r.taken.files[path], by.Words != nil && slices.Contains(writersOfHistory, writer)
	if f == nil && !byGit && !r.handed.hasAnything() || f != nil && !byGit && f.writer == writer && f.isBegun && !replaces {
		return nil
	}
	if f == nil {
		if err := r.take(len(path) + 2*pathBytes); err != nil {
			return err
		} else if r.taken.files == nil {
			r.taken.files = map[string]*takenFile{}
		}
		f = &takenFile{isOwn: true}
		r.taken.files[path] = f
	}
	var err error
	if f.turns++; replaces || byGit {
		f.turns = 0
	}
	if byGit && f.command == nil || !byGit && f.writer != writer && (f.turns <= judgedTurns || f.command != nil || f.isTaken) {
		err = r.judgeTaken(path)
	}
	if f.writer, f.isOwn = writer, false; !byGit {
		f.noteCopier(by, path, replaces)
		return err
	}
	if f.command == nil && !f.isTaken {
		const lineBytes = 64
		own, _, errOwn := r.ownOutline(path)
		f.ownText.learn(own)
		err = errors.Join(err, errOwn, r.take(lineBytes*len(own.seams)))
	}
	words := by.Words()
	command, _ := splitCommand(words)
	f.command, f.mayBeFormatted, f.byCopier = &command, mayFormat(writer, words), slices.Contains(unpackers, writer)
	return err
}

var writersOfHistory = append([]string{"git", gitcall.Program}, unpackers...)

// TakenBack returns the files that a check would land as it has taken them from another commit, in order.
func (r *Repository) TakenBack() (taken []string, err error) {
	if !r.Used() {
		return nil, nil
	}
	changed, err := r.Checkout.ChangedFiles()
	r.taken.mu.Lock()
	defer r.taken.mu.Unlock()
	var missing []string
	for i := 0; err == nil && i < len(changed); i++ {
		r.noteMovedIn(changed[i])
		f := r.taken.files[changed[i]]
		if f == nil {
			continue
		} else if err = r.judgeTaken(changed[i]); f.isTaken {
			taken = append(taken, changed[i])
		} else if mode, _, _ := r.Branch.OwnFile(changed[i]); mode == 0 {
			missing = append(missing, changed[i])
		}
	}
	if len(taken) > 0 || len(missing) == 0 || err != nil {
		return taken, err
	}
	return r.leftOutOfCopies(missing)
}

// judgeTaken judges the state in which the last writer has left a file.
func (r *Repository) judgeTaken(path string) error {
	f := r.taken.files[path]
	left, isChanged, err := r.leftAt(path)
	if f.command == nil && !f.isTaken {
		if !isChanged || err != nil || slices.Contains(f.own, left) {
			return err
		} else if !f.isOwn {
			f.isTaken, err = r.isCopiedBack(path, f, left)
		}
		if !f.isTaken {
			f.own = append(f.own, left)
		}
		return errors.Join(err, r.take(pathBytes/4))
	}
	t := r.current.Load().trunk
	runs, errRuns := r.nodeIn(t.tip().id, path)
	landed, errLanded := r.nodeIn(t.landed().id, path)
	err = errors.Join(err, errRuns, errLanded)
	if f.command == nil {
		f.isTaken = left != runs && !slices.Contains(f.own, left)
		return err
	}
	command, isNew := *f.command, runs.Mode == 0 && landed.Mode == 0
	f.command, f.isTaken, f.isOwn = nil, false, true
	switch {
	case err != nil || !isChanged || left == runs || slices.Contains(f.own, left) || command == "rm" || command == "mv":
	case left.Mode == 0:
		f.isTaken = true
	case isNew && (command == "show" || command == "cat-file" || left.ID == emptyBlob || slices.Contains(unpackers, f.writer)): // it is only output
	default:
		if f.isTaken, err = r.isInHistory(path, left.ID); !f.isTaken && err == nil {
			f.isTaken, err = r.isMergedBack(path, f, runs)
		}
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
		return slices.Contains(known.filePaths(), path), nil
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

// filePaths returns those at which an object is known to be a file.
func (o object) filePaths() (paths []string) {
	for _, at := range o.places {
		if !at.isTree {
			paths = append(paths, at.path)
		}
	}
	for _, source := range o.sources {
		if stored, isBlob := source.(*blob); isBlob {
			paths = append(paths, stored.path)
		}
	}
	return paths
}
