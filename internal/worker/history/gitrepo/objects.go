package gitrepo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

const (
	// freeBytes is the memory that a repository may hold before its tenant's share is charged.
	freeBytes = 4 << 20
	// maxObjectSize bounds the objects that the worker inflates.
	maxObjectSize = 64 << 20
)

// A table has the objects of the trunk whose ids git may have seen. It holds only what the tenant may read, so an id
// opens nothing else.
type table struct {
	mu      sync.Mutex
	byFirst [256]map[gitformat.ID]*object
	// shown has the first bytes of the ids that git has listed or missed, and outdated those that have more ids since.
	shown, outdated [256]bool
	bytes, taken    int64
	closed          bool
	imported        *imported

	lastFetched atomic.Pointer[fetched]
	lastOpened  atomic.Pointer[opened]
}

// An object may have several sources, since equal files, and equal imported directories, have one id.
// A source is a commitContent, a *directory or a *blob. An object of an imported history has places instead.
type object struct {
	sources []any
	places  []place
	// served says that it has been read under gitcall.Files. The kernel may then answer for it unseen.
	served bool
}

type commitContent []byte

// take charges memory that is held until the repository ends.
func (r *Repository) take(bytes int) error {
	t := &r.objects
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.bytes += int64(bytes); t.bytes <= freeBytes+t.taken || t.closed {
		return nil
	}
	const step = 1 << 20
	more := max(step, int64(bytes))
	err := r.Memory.Take(more)
	if err == nil {
		if t.taken == 0 {
			context.AfterFunc(r.ctx, r.giveBack)
		}
		t.taken += more
	}
	return err
}

// afford checks that the tenant has room for a file that one call reads and parses.
func (r *Repository) afford(size int64) error {
	const parsedRatio = 4
	need := max(0, size*parsedRatio-freeBytes)
	err := r.Memory.Take(need)
	if err == nil {
		r.Memory.Give(need)
	}
	return err
}

func (r *Repository) giveBack() {
	t := &r.objects
	t.mu.Lock()
	defer t.mu.Unlock()
	r.Memory.Give(t.taken)
	t.taken, t.closed = 0, true
}

// update changes an object, which it adds if need be, and returns it as it was before.
func (t *table) update(id gitformat.ID, change func(*object)) (before object) {
	t.mu.Lock()
	defer t.mu.Unlock()
	first := id[0]
	if t.byFirst[first] == nil {
		t.byFirst[first] = map[gitformat.ID]*object{}
	}
	known := t.byFirst[first][id]
	if known == nil {
		known = &object{}
		t.byFirst[first][id], t.outdated[first] = known, t.shown[first]
	}
	before = *known
	change(known)
	return before
}

// source returns an object's newest source, or nil.
func (t *table) source(id gitformat.ID) any {
	t.mu.Lock()
	defer t.mu.Unlock()
	known := t.byFirst[id[0]][id]
	if known == nil || len(known.sources) == 0 {
		return nil
	}
	return known.sources[len(known.sources)-1]
}

func (t *table) importedHistory() *imported {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.imported
}

// register adds a source of an object.
func (r *Repository) register(id gitformat.ID, source any, bytes int) error {
	if err := r.take(bytes); err != nil {
		return err
	}
	before := r.objects.update(id, func(o *object) { o.sources = append(o.sources, source) })
	if !before.served {
		return nil
	}
	err := r.noteServed(source)
	if _, isTree := source.(*directory); isTree && errors.Is(err, storeclient.ErrCollected) {
		return nil // nor can git be given anything in it
	}
	return err
}

// serve comes before git is given an object's content under gitcall.Files.
func (r *Repository) serve(id gitformat.ID) error {
	before := r.objects.update(id, func(o *object) { o.served = true })
	for _, source := range slices.Backward(before.sources) {
		if err := r.noteServed(source); err != nil {
			return err
		}
	}
	for _, at := range before.places {
		if err := r.notePlace(id, at); err != nil {
			return err
		}
	}
	return nil
}

// noteServed records the read of a file. Of a directory, it makes known what git may ask for next.
func (r *Repository) noteServed(source any) (err error) {
	switch source := source.(type) {
	case *blob:
		err = r.dependOn(source.path)
	case *directory:
		_, err = source.tree()
	}
	return err
}

var errNoObject = errors.New("the worker has no such object")

func loosePath(id gitformat.ID) string {
	return fmt.Sprintf("%s/%x/%x", gitcall.OwnObjects, id[:1], id[1:])
}

// readObject returns a commit or tree of the trunk, or any object that git has written or that was imported.
func (r *Repository) readObject(id gitformat.ID) (kind string, content []byte, err error) {
	switch source := r.objects.source(id).(type) {
	case commitContent:
		return gitformat.KindCommit, source, nil
	case *directory:
		tree, err := source.tree()
		return gitformat.KindTree, tree.Encode(), err
	}
	file, err := r.read(loosePath(id))
	switch {
	case err != nil:
		return "", nil, err
	case file != nil:
		return gitformat.ParseLoose(file, maxObjectSize)
	}
	if kind, content, err = r.objects.importedHistory().read(id); errors.Is(err, errNoObject) {
		return r.readFetched(id)
	}
	return kind, content, err
}

// readBlob returns a file that is small enough to merge.
func (r *Repository) readBlob(id gitformat.ID) (content []byte, err error) {
	source, isStored := r.objects.source(id).(*blob)
	switch {
	case !isStored:
		_, content, err = r.readObject(id)
	case source.size > hashedSize:
		return nil, gitformat.ErrTooLarge
	default:
		content = make([]byte, source.size)
		_, err = source.ReadAt(content, 0)
	}
	return content, errors.Join(err, r.afford(int64(len(content))))
}

// treeOf returns the tree of a commit, and any other id as it is.
func (r *Repository) treeOf(id gitformat.ID) gitformat.ID {
	if object, err := r.readCommit(id); err == nil {
		return object.Tree
	}
	return id
}

// isCommit inflates no file.
func (r *Repository) isCommit(id gitformat.ID) bool {
	if r.has(loosePath(id)) {
		kind, _ := r.kindAt(loosePath(id)) // one that cannot be read is none
		return kind == gitformat.KindCommit
	}
	_, err := r.readCommit(id)
	return err == nil
}

func (r *Repository) readCommit(id gitformat.ID) (gitformat.Commit, error) {
	_, content, err := r.readObject(id)
	if err != nil {
		return gitformat.Commit{}, err
	}
	return gitformat.ParseCommit(content)
}

// readTree returns nothing for the zero id.
func (r *Repository) readTree(id gitformat.ID) (gitformat.Tree, error) {
	if id == (gitformat.ID{}) || id == emptyTree {
		return nil, nil
	}
	if source, known := r.objects.source(id).(*directory); known {
		return source.tree()
	}
	_, content, err := r.readObject(id)
	if err != nil {
		return nil, err
	}
	return gitformat.ParseTree(content)
}

// emptyTree is in every repository, without being stored.
var emptyTree = gitformat.Hash(gitformat.KindTree, nil)

// addObject adds the file of a loose object to those that are to be written.
func addObject(to files, kind string, content []byte) gitformat.ID {
	id := gitformat.Hash(kind, content)
	to[loosePath(id)] = gitformat.EncodeLoose(kind, content)
	return id
}

// replaceTree adds the files that have git read a tree of the trunk under its true id, if they are needed.
func (r *Repository) replaceTree(id gitformat.ID, to files) error {
	ref := replacements + "/" + id.String()
	source, known := r.objects.source(id).(*directory)
	if !known || r.has(ref) {
		return nil
	}
	tree, err := source.tree()
	if content := tree.Encode(); err == nil && gitformat.Hash(gitformat.KindTree, content) != id {
		to[ref] = line(addObject(to, gitformat.KindTree, content))
	}
	return err
}
