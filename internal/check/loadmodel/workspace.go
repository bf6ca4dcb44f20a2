package main

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const tableSlots = 1 << 20

// A workspace knows when each key changed, and who has read it. It keeps no content.
type workspace struct {
	header *trace.Header
	head   uint64
	// changes has the last change that fell in each slot. Only recent ones matter.
	changes []change
	readers [][]reader
	// edits has the versions of each file under a rule.
	edits   map[string][]uint64
	created map[string]bool
	// rewrites stands for the number in each file. It is kept from the first search on.
	rewrites map[string]int
}

type change struct {
	key     keys.Key
	version uint64
}

type reader struct {
	key keys.Key
	*watcher
}

// A watcher is emptied when its attempt is over, so that the slots that still name it keep nothing else in memory.
type watcher struct{ attempt *attempt }

func newWorkspace(header *trace.Header) *workspace {
	w := &workspace{header: header, changes: make([]change, tableSlots), readers: make([][]reader, tableSlots), edits: map[string][]uint64{}, created: map[string]bool{}}
	for _, file := range header.Files {
		w.created[file.Path] = true
	}
	return w
}

// skeleton returns enough of the initial files to make every directory.
func (w *workspace) skeleton() (paths []string) {
	for _, tree := range w.header.Trees {
		for i := int64(0); i < tree.Count; i += tree.PerDir {
			paths = append(paths, tree.Path(i))
		}
	}
	for _, file := range w.header.Files {
		paths = append(paths, file.Path)
	}
	return paths
}

func (w *workspace) tree(path string) *trace.Tree {
	for i := range w.header.Trees {
		if rest, under := strings.CutPrefix(path, w.header.Trees[i].Root); under && strings.HasPrefix(rest, "/") {
			return &w.header.Trees[i]
		}
	}
	return nil
}

func lastNumber(path string) (int64, bool) {
	number, err := strconv.ParseInt(strings.TrimSuffix(path[strings.LastIndexByte(path, '/')+1:], ".txt"), 10, 64)
	return number, err == nil
}

func (w *workspace) exists(path string) bool {
	_, numbered := lastNumber(path)
	return numbered && w.tree(path) != nil || w.created[path]
}

// filesIn returns the initial files directly in a tree's directory.
func (w *workspace) filesIn(dir string) (paths []string) {
	tree := w.tree(dir)
	if number, ok := lastNumber(dir); ok && tree != nil && tree.Dir(number*tree.PerDir) == dir {
		for i := number * tree.PerDir; i < min((number+1)*tree.PerDir, tree.Count); i++ {
			paths = append(paths, tree.Path(i))
		}
	}
	return paths
}

func (w *workspace) rule(path string) string {
	for _, merge := range w.header.Merge {
		if path == merge.Path || strings.HasSuffix(merge.Path, "/") && strings.HasPrefix(path, merge.Path) {
			return merge.Rule
		}
	}
	return ""
}

// changedAt returns the version at which a key last changed, or 0 if that was long ago.
func (w *workspace) changedAt(key keys.Key) uint64 {
	if c := w.changes[key%tableSlots]; c.key == key {
		return c.version
	}
	return 0
}

// editedAt returns the version of a file under a rule in a snapshot.
func (w *workspace) editedAt(path string, fork uint64) uint64 {
	if after, _ := slices.BinarySearch(w.edits[path], fork+1); after > 0 {
		return w.edits[path][after-1]
	}
	return 1
}

func over(r reader) bool { return r.attempt == nil }

func (w *workspace) watch(key keys.Key, a *attempt) {
	slot := &w.readers[key%tableSlots]
	if len(*slot) == cap(*slot) {
		*slot = slices.DeleteFunc(*slot, over)
		*slot = slices.Grow(*slot, len(*slot)/2)
	}
	*slot = append(*slot, reader{key, a.watcher})
}

func (w *workspace) apply(commit *pb.Commit) {
	w.head = commit.Version
	for _, m := range commit.Mutations {
		if m.Creates {
			w.created[m.Key] = true
		}
		if m.Op <= pb.Mutation_EDIT_FILE && w.rule(m.Key) != "" {
			w.edits[m.Key] = append(w.edits[m.Key], w.head)
		}
		keys.Changed(m, func(key keys.Key, _ bool) { w.change(key) })
		if m.Op == pb.Mutation_PUT_FILE && w.rewrites != nil {
			w.changeSearches(m.Key)
		}
	}
}

func (w *workspace) change(key keys.Key) {
	w.changes[key%tableSlots] = change{key, w.head}
	slot := &w.readers[key%tableSlots]
	*slot = slices.DeleteFunc(*slot, func(r reader) bool {
		if r.key == key && !over(r) {
			r.attempt.noteStale(key, w.head)
		}
		return r.key == key || over(r)
	})
}

// search returns the key of a search's result.
func (w *workspace) search(dir, text string) keys.Key {
	if w.rewrites == nil {
		w.rewrites = map[string]int{}
	}
	return keys.Search(dir + "\x00" + text)
}

// changeSearches takes a rewrite to add one to a file's number, which changes the searches for the old and the new one.
func (w *workspace) changeSearches(path string) {
	old := w.rewrites[path]
	w.rewrites[path]++
	for dir := keys.Parent(path); dir != ""; dir = keys.Parent(dir) {
		w.change(w.search(dir, strconv.Itoa(old)))
		w.change(w.search(dir, strconv.Itoa(old+1)))
	}
}

// place stands for where a key's line is in its file.
func place(key string) int64 { return int64(xxhash.Sum64String(key) % fileLines) }
