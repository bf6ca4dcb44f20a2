package gitrepo

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// parallelLoads is how many directories, or large files of one, are fetched at a time.
const parallelLoads = 8

// A directoryKey is a path, and the position of the last commit that changed anything under it.
type directoryKey struct {
	path     string
	position int
}

// A directory is one state of one. Its id is known without reading it.
type directory struct {
	directoryKey
	t    *trunk
	id   gitformat.ID
	tree func() (gitformat.Tree, error)
	// original is the tree that was imported, if the directory is still as it came.
	original func() (gitformat.Tree, error)
}

// madeUpID returns an id that is the hash of no object.
func madeUpID(parts ...any) gitformat.ID {
	return gitformat.Hash("branchyard", fmt.Appendln(nil, parts...))
}

// lastChange returns the position of the last commit, up to some position, that may have changed a directory.
func (t *trunk) lastChange(path string, position int) (last int) {
	for _, positions := range [][]int{t.changes[path], t.bulk} {
		if after, _ := slices.BinarySearch(positions, position+1); after > 0 {
			last = max(last, positions[after-1])
		}
	}
	return last
}

// directory returns a directory that the commit at a position has.
func (t *trunk) directory(path string, position int) (*directory, error) {
	key := directoryKey{path, t.lastChange(path, position)}
	t.mu.Lock()
	known := t.directories[key]
	t.mu.Unlock()
	if known != nil {
		return known, nil
	}
	d := &directory{directoryKey: key, t: t}
	d.tree = untilLoaded(d.load)
	if err := d.identify(); err != nil {
		return nil, err
	}
	t.mu.Lock()
	t.directories[key] = d // of two that are made at once, either will do
	t.mu.Unlock()
	return d, t.r.register(d.id, d, len(path)+2*pathBytes)
}

// untilLoaded is sync.OnceValues, except that it keeps no error.
func untilLoaded(load func() (gitformat.Tree, error)) func() (gitformat.Tree, error) {
	var mu sync.Mutex
	var loaded gitformat.Tree
	return func() (gitformat.Tree, error) {
		mu.Lock()
		defer mu.Unlock()
		if loaded != nil {
			return loaded, nil
		}
		tree, err := load()
		if err == nil {
			loaded = tree
		}
		return tree, err
	}
}

// identify gives the directory its true id if it is as it was imported, so that git can compare it with the commits
// before by ids alone.
func (d *directory) identify() error {
	changedBy := d.t.commits[d.position]
	if d.id = changedBy.importedTree; d.id != (gitformat.ID{}) && d.path != "" {
		dir, name := splitPath(d.path)
		parent, err := d.t.directory(dir, d.position)
		if err != nil {
			return err
		}
		siblings, err := parent.original()
		if err != nil {
			return err
		}
		_, d.id = siblings[name].Split()
	}
	imported := d.id
	d.original = sync.OnceValues(func() (gitformat.Tree, error) { return d.t.imported.tree(imported) })
	if label := d.t.label; imported == (gitformat.ID{}) && label != nil {
		d.id = madeUpID("tree", label.Name, label.Base, label.Versions[d.position], d.path)
	} else if imported == (gitformat.ID{}) {
		d.id = madeUpID("tree", d.t.name, d.t.base, changedBy.version, d.path)
	}
	return nil
}

func (d *directory) load() (gitformat.Tree, error) {
	t := d.t
	version := t.commits[d.position].version
	if version > t.head {
		return d.loadPending()
	} else if d.isLost() {
		return d.loadCopy()
	}
	if t.built.Load() && t.lastChange(d.path, len(t.commits)-1) == d.position {
		version = t.head // which is likelier to be in a cache
	}
	listing, err := t.r.at(version).List(t.r.ctx, d.path, false)
	if err != nil {
		return nil, err
	}
	rules, tree := t.r.Rules(), gitformat.Tree{}
	view := access.Rules{Tenant: &api.Tenant{ReadPrefixes: t.view}} // the tenant may have been given more since
	var blobs []*blob
	for _, entry := range listing {
		switch path := keys.Child(d.path, entry.Name); {
		case strings.EqualFold(entry.Name, ".git"): // git allows no such path
		case !view.CanSee(path):
		case entry.Kind == pb.Entry_DIRECTORY && rules.CanSee(path):
			if err := d.addChild(tree, entry.Name, !rules.CanRead(path) || !view.CanRead(path)); err != nil {
				return nil, err
			}
		case entry.Kind == pb.Entry_FILE && rules.CanRead(path):
			blobs = append(blobs, t.r.storedBlob(path, version, entry))
		}
	}
	return tree, errors.Join(t.r.addBlobs(d.path, tree, blobs), d.addSubmodules(tree, version))
}

// addChild adds a directory to a tree, unless it has nothing to show.
func (d *directory) addChild(tree gitformat.Tree, name string, mayBeEmpty bool) error {
	child, err := d.t.directory(keys.Child(d.path, name), d.position)
	if err != nil {
		return err
	}
	if mayBeEmpty {
		if nodes, err := child.tree(); len(nodes) == 0 || err != nil {
			return err
		}
	}
	tree[name] = gitformat.Node{Mode: gitformat.ModeTree, ID: child.id}
	return nil
}

// loadPending puts a check's own commit over the directory that has landed.
func (d *directory) loadPending() (gitformat.Tree, error) {
	landed, err := d.t.treeAt(d.path, d.position-1)
	if err != nil {
		return nil, err
	}
	tree := gitformat.Tree{}
	maps.Copy(tree, landed)
	var blobs []*blob
	for name := range d.t.pending[d.path] {
		delete(tree, name)
		path := keys.Child(d.path, name)
		if side := d.t.r.Checkout.Side(path); side.Mode != 0 {
			blobs = append(blobs, &blob{r: d.t.r, path: path, mode: side.Mode, size: side.Size, pending: true})
		} else if d.t.pending[path] != nil {
			if err := d.addChild(tree, name, true); err != nil {
				return nil, err
			}
		}
	}
	return tree, d.t.r.addBlobs(d.path, tree, blobs)
}

// treeAt returns what the commit at a position has in a directory, or nil if it has none there.
func (t *trunk) treeAt(path string, position int) (gitformat.Tree, error) {
	if path != "" {
		dir, name := splitPath(path)
		if parent, err := t.treeAt(dir, position); !parent[name].IsTree() || err != nil {
			return nil, err
		}
	}
	d, err := t.directory(path, position)
	if err != nil {
		return nil, err
	}
	return d.tree()
}

// tree is treeAt for the tip.
func (t *trunk) tree(path string) (gitformat.Tree, error) { return t.treeAt(path, len(t.commits)-1) }

// node returns what the tip has at a path.
func (t *trunk) node(path string) (gitformat.Node, error) {
	if path == "" {
		return gitformat.Node{Mode: gitformat.ModeTree, ID: t.tip().root.id}, nil
	}
	dir, name := splitPath(path)
	tree, err := t.tree(dir)
	return tree[name], err
}

// loadAll reads some of the tip's directories, several at a time.
func (t *trunk) loadAll(dirs cone) error {
	var loads errgroup.Group
	loads.SetLimit(parallelLoads)
	for dir := range dirs {
		loads.Go(func() error {
			_, err := t.tree(dir)
			return err
		})
	}
	return loads.Wait()
}

// addSubtree adds a directory of the tip to a cone, with all that are under it.
func (t *trunk) addSubtree(to cone, top string) error {
	for level := (cone{top: true}); len(level) > 0; {
		if err := t.loadAll(level); err != nil {
			return err
		}
		next := cone{}
		for dir := range level {
			to.add(dir)
			tree, _ := t.tree(dir) // it has been loaded
			for name, node := range tree {
				if node.IsTree() {
					next[keys.Child(dir, name)] = true
				}
			}
		}
		level = next
	}
	return nil
}

// loadReplaced reads a cone at each commit whose tree has been replaced. Git has copies of those trees, and so may ask
// for what is in them without asking for them first.
func (t *trunk) loadReplaced(dirs cone) error {
	for position, commit := range t.commits {
		if !t.r.has(replacements + "/" + commit.root.id.String()) {
			continue
		}
		for dir := range dirs {
			if _, err := t.treeAt(dir, position); err != nil && !errors.Is(err, storeclient.ErrCollected) {
				return err
			}
		}
	}
	return nil
}
