package gitrepo

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

const packDir = gitcall.History + "/pack"

// A servedFile is a loose object, a pack or a pack's index.
type servedFile interface {
	Size() int64
	Fill(p []byte, offset int64) (int, error)
}

// opened is an object's file.
type opened struct {
	id gitformat.ID
	*gitformat.Loose
}

// fanOut returns the byte that the ids in a directory of loose objects start with.
func fanOut(path string) (first byte, isFanOut bool) {
	dir, name := splitPath(path)
	decoded, err := hex.DecodeString(name)
	if err != nil || len(decoded) != 1 || dir != gitcall.Files && dir != gitcall.History {
		return 0, false
	}
	return decoded[0], true
}

// Stat implements branch.Repository.
func (r *Repository) Stat(path string) (agent.Info, error) {
	if r.current.Load() == nil {
		return agent.Info{}, syscall.ENOENT
	}
	_, isFanOut := fanOut(path)
	if isFanOut || slices.Contains([]string{gitcall.Served, gitcall.Files, gitcall.History, packDir}, path) {
		return agent.Info{Mode: agent.ModeDir | 0o555}, nil
	}
	file, err := r.open(path)
	if err != nil {
		return agent.Info{}, err
	}
	return agent.Info{Mode: agent.ModeFile | 0o444, Size: file.Size()}, nil
}

// List implements branch.Repository. Only the directories that hold files list anything, so no walk reads them all.
func (r *Repository) List(dir string) ([]branch.Entry, error) {
	imported := r.objects.importedHistory()
	var names []string
	if first, isFanOut := fanOut(dir); isFanOut {
		ids, err := imported.ids(first)
		if err != nil {
			return nil, err
		}
		for _, id := range append(ids, r.objects.show(first)...) {
			names = append(names, id.String()[2:])
		}
	} else if dir == packDir {
		names = slices.Collect(maps.Keys(imported.files))
	}
	slices.Sort(names)
	var entries []branch.Entry
	for _, name := range slices.Compact(names) {
		entries = append(entries, branch.Entry{Name: name, Type: agent.ModeFile})
	}
	return entries, nil
}

// ReadAt implements branch.Repository.
func (r *Repository) ReadAt(path string, p []byte, offset int64) (int, error) {
	file, err := r.open(path)
	if object, isLoose := file.(*opened); isLoose {
		err = r.noteRead(object.id, object.Kind(), access.Within(path, gitcall.Files))
	}
	if err != nil {
		return 0, err
	}
	return file.Fill(p, offset)
}

// noteRead records what reading an object is a read of. A check's own commit is never history.
func (r *Repository) noteRead(id gitformat.ID, kind string, recorded bool) error {
	switch source := r.objects.source(id).(type) {
	case *blob:
		recorded = recorded || source.pending
	case nil, commitContent:
		if current := r.current.Load(); current == nil || id != current.trunk.tip().id && id != current.trunk.landed().id {
			r.ReadHistory()
		}
	}
	if !recorded {
		return nil
	}
	if kind == gitformat.KindCommit {
		return r.placeRoot(id)
	}
	return r.serve(id)
}

// PendingMode implements branch.Repository.
func (r *Repository) PendingMode(path string) uint32 {
	if r.Checkout == nil {
		return 0
	}
	return r.Checkout.Side(path).Mode
}

func (r *Repository) open(path string) (servedFile, error) {
	dir, name := splitPath(path)
	if file, found := r.objects.importedHistory().files[name]; found && dir == packDir {
		return file, nil
	}
	first, isFanOut := fanOut(dir)
	id, isID := gitformat.ParseID(fmt.Sprintf("%02x%s", first, name))
	if !isFanOut || !isID {
		return nil, syscall.ENOENT
	}
	if last := r.objects.lastOpened.Load(); last != nil && last.id == id {
		return last, nil
	}
	file, err := r.openObject(id)
	if errors.Is(err, errNoObject) {
		r.objects.show(first)
		return nil, syscall.ENOENT
	}
	if err != nil {
		return nil, err
	}
	last := &opened{id, file}
	r.objects.lastOpened.Store(last)
	return last, nil
}

func (r *Repository) openObject(id gitformat.ID) (*gitformat.Loose, error) {
	read := r.readObject
	switch source := r.objects.source(id).(type) {
	case *blob:
		return gitformat.NewLoose(gitformat.KindBlob, source.size, source), nil
	case nil:
		read = r.objects.importedHistory().read
	}
	kind, content, err := read(id)
	return gitformat.NewLoose(kind, int64(len(content)), bytes.NewReader(content)), err
}

// show returns the ids that start with a byte, and notes that the kernel now takes those for all.
func (t *table) show(first byte) []gitformat.ID {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.shown[first] = true
	return slices.Collect(maps.Keys(t.byFirst[first]))
}

// takeOutdated returns the directories that have objects which the kernel takes to be missing.
func (t *table) takeOutdated() (dirs []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for first, outdated := range t.outdated {
		if outdated {
			name := fmt.Sprintf("%02x", first)
			dirs = append(dirs, keys.Child(gitcall.Files, name), keys.Child(gitcall.History, name))
			t.outdated[first], t.shown[first] = false, false
		}
	}
	return dirs
}
