package gitrepo

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// A foreign program opens the repository by itself, so nothing says what it does with a tree. Each tree that it looks
// up is therefore a read of all that the tree tells: the names in its directory, and the mode and content of each file.
//
// A tree does not say which directory it is. That is known for the trunk's, and for the others it is learned from the
// commit or the tree that names them. A tree of the run's own that nothing names stands for every directory.

// foreignReads is what is known of the trees that foreign programs may open.
type foreignReads struct {
	// mu is held while the mount waits.
	mu sync.Mutex
	// places has the directories that a tree has been, beside its sources. True says that placeOwn has been there.
	places map[gitformat.ID]map[string]bool
	// opened has the trees that a program may still have in its memory, and so need not open at another place.
	opened map[gitformat.ID]bool
	// These say which directories have been recorded, and when.
	recorded    map[string]bool
	recordedAll bool
	recordedAt  moment
	// surveyed has the run's own objects that placeOwnTrees has seen. ownPlaced says that there are no more.
	surveyed  map[gitformat.ID]bool
	ownPlaced atomic.Bool
	// replaced has the tree of the trunk's that each of its copies stands for.
	replaced map[gitformat.ID]gitformat.ID
	// pastRoots says of the trees of the commits that a program has opened whether each is of the past.
	pastRoots map[openedBy]bool
	// openedRoots has true once the tree of an older commit has been opened, and false once one of the present has.
	openedRoots map[bool]bool
}

type openedBy struct {
	program string
	tree    gitformat.ID
}

// A moment changes whenever the branch may have forgotten a read.
type moment struct {
	trunk  *trunk
	origin uint64
}

// noteForeignLookup comes before a program other than gitcall.Program may open the file of an object.
func (r *Repository) noteForeignLookup(program string, id gitformat.ID, path string) error {
	return r.walkForeign(func(w *foreignWalk) error {
		switch kind, err := r.kindAt(path); kind {
		case gitformat.KindCommit:
			commit, _ := r.readCommit(id) // git says what is wrong with it
			_, w.pastRoots[openedBy{program, commit.Tree}], err = r.agesForMount().pastOf(id)
			return errors.Join(err, w.place(commit.Tree, ""))
		case gitformat.KindTree:
			return w.openTree(program, id, !r.fs.IsServed(path))
		default:
			return err
		}
	})
}

// NoteIndexRead implements branch.Repository. The full index tells as much as all the trees do.
func (r *Repository) NoteIndexRead() error { return r.walkForeign((*foreignWalk).recordAll) }

// walkForeign does nothing if the repository is not the worker's.
func (r *Repository) walkForeign(body func(*foreignWalk) error) error {
	current := r.current.Load()
	if current == nil || !r.has(readyPath) {
		return nil
	}
	f := &r.foreign
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.places == nil {
		f.places, f.opened, f.surveyed = map[gitformat.ID]map[string]bool{}, map[gitformat.ID]bool{}, map[gitformat.ID]bool{}
		f.replaced, f.pastRoots, f.openedRoots = map[gitformat.ID]gitformat.ID{}, map[openedBy]bool{}, map[bool]bool{}
	}
	if now := (moment{current.trunk, r.Branch.Origin()}); now != f.recordedAt {
		f.recorded, f.recordedAll, f.recordedAt = map[string]bool{}, false, now
	}
	return body(&foreignWalk{walk{Repository: r}, f})
}

// looseID undoes loosePath.
func looseID(path string) (gitformat.ID, bool) {
	dir, rest := splitPath(path)
	_, first := splitPath(dir)
	return gitformat.ParseID(first + rest)
}

// kindAt returns the kind of the object in a file, or "" if it holds none.
func (r *Repository) kindAt(path string) (string, error) {
	if r.fs.IsServed(path) {
		file, err := r.open(path)
		if object, isLoose := file.(*opened); isLoose {
			return object.Kind(), nil
		}
		return "", err
	}
	start := make([]byte, gitformat.KindBytes)
	n, err := r.fs.ReadAt(path, start, 0)
	return gitformat.KindOfLoose(start[:n]), err
}

// A foreignWalk answers one of the mount's requests.
type foreignWalk struct {
	walk
	*foreignReads
}

func (w *foreignWalk) recordAll() (err error) {
	if !w.recordedAll {
		err = w.dependOnSubtree("")
	}
	w.recordedAll = err == nil
	return err
}

func (w *foreignWalk) placesOf(id gitformat.ID) []string {
	return slices.AppendSeq(w.objects.directoriesOf(id), maps.Keys(w.places[id]))
}

// openTree records no directory for an imported tree that has no place. Only an old commit can have led to it.
func (w *foreignWalk) openTree(program string, id gitformat.ID, isOwn bool) error {
	if w.Checkout == nil {
		w.ReadHistory() // it has the ids of directories
	}
	if w.recordedAll {
		return nil
	}
	if isOwn && (!w.ownPlaced.Swap(true) || len(w.placesOf(id)) == 0) {
		if err := w.placeOwnTrees(); err != nil {
			w.ownPlaced.Store(false)
			return err
		}
	}
	places := w.placesOf(id)
	if isOwn && len(places) == 0 {
		return w.recordAll()
	}
	if slices.Contains(places, "") {
		w.openedRoots[w.isPastRoot(program, id, isOwn)] = true
	}
	if len(w.openedRoots) > 1 { // equal ids in them say that all under a directory is as it was
		return w.recordAll()
	}
	for _, dir := range places {
		if err := w.showTree(id, dir); err != nil {
			return err
		}
	}
	if w.opened[id] {
		return nil
	}
	w.opened[id] = true
	return w.take(pathBytes / 4)
}

func (w *foreignWalk) isPastRoot(program string, id gitformat.ID, isOwn bool) bool {
	if isOwn {
		return w.pastRoots[openedBy{program, id}] || w.pastRoots[openedBy{program, w.replaced[id]}]
	}
	t := w.recordedAt.trunk
	return id != t.tip().root.id && id != t.landed().root.id
}

// showTree records a tree as one directory, and places the trees that it names.
func (w *foreignWalk) showTree(id gitformat.ID, dir string) error {
	if !w.recorded[dir] {
		if err := w.dependOnDirectory(dir); err != nil {
			return err
		}
		w.recorded[dir] = true
	}
	return w.eachSubtree(id, dir, w.place)
}

// eachSubtree passes over a tree that cannot be read. What it names then has no place.
func (w *foreignWalk) eachSubtree(id gitformat.ID, dir string, visit func(gitformat.ID, string) error) error {
	tree, _ := w.readTree(id)
	err := w.step(len(tree))
	for name, node := range tree {
		if path := keys.Child(dir, name); err == nil && node.IsTree() && !isNoPath(path) {
			err = visit(node.ID, path)
		}
	}
	return err
}

// place notes that a tree is some commit's directory.
func (w *foreignWalk) place(id gitformat.ID, dir string) error {
	if _, known := w.places[id][dir]; known {
		return nil
	}
	if err := w.take(len(dir) + 2*pathBytes); err != nil {
		return err
	}
	if w.places[id] == nil {
		w.places[id] = map[string]bool{}
	}
	w.places[id][dir] = false
	if !w.opened[id] {
		return nil
	}
	err := w.showTree(id, dir)
	if err != nil {
		delete(w.places[id], dir) // so that the next lookup tries again
	}
	return err
}

// placeOwnTrees places those of the run's own commits, and those that replace the trunk's.
func (w *foreignWalk) placeOwnTrees() error {
	refs, errRefs := w.filesUnder(replacements)
	objects, errObjects := w.filesUnder(gitcall.OwnObjects)
	err := errors.Join(errRefs, errObjects)
	for _, ref := range refs {
		replaced, _ := gitformat.ParseID(strings.TrimPrefix(ref, replacements+"/"))
		content, _ := w.read(ref) // git may be changing it
		id, _ := gitformat.ParseID(strings.TrimSpace(string(content)))
		if w.replaced[id] != w.recordedAt.trunk.tip().root.id { // two versions may have the same files
			w.replaced[id] = replaced
		}
		for _, dir := range w.placesOf(replaced) {
			err = cmp.Or(err, w.placeOwn(id, dir))
		}
	}
	for i := 0; err == nil && i < len(objects); i++ {
		id, isID := looseID(objects[i])
		if !isID || w.surveyed[id] {
			continue
		}
		if kind, _ := w.kindAt(objects[i]); kind == gitformat.KindCommit {
			commit, _ := w.readCommit(id)
			err = w.placeOwn(commit.Tree, "")
		}
		err = cmp.Or(err, w.take(pathBytes/4))
		w.surveyed[id] = err == nil
	}
	return err
}

// placeOwn places a tree that the run has made, and those that it has made under it.
func (w *foreignWalk) placeOwn(id gitformat.ID, dir string) error {
	if w.places[id][dir] || !w.has(loosePath(id)) {
		return nil
	}
	if err := w.place(id, dir); err != nil {
		return err
	}
	err := w.eachSubtree(id, dir, w.placeOwn)
	w.places[id][dir] = err == nil
	return err
}
